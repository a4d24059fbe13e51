package roost.scan.cells;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.List;
import java.util.Set;
import roost.scan.shuffle.VariantId;

/**
 * Chooses rows by their ID.
 *
 * @param names with a character for each byte. None stands for all
 */
public record IdChoice(Set<String> names) {
  public static final IdChoice ANY = new IdChoice(Set.of());

  public static IdChoice of(List<String> names) {
    return new IdChoice(
        names.stream()
            .map(name -> new String(name.strip().getBytes(UTF_8), ISO_8859_1))
            .collect(toUnmodifiableSet()));
  }

  public boolean isAny() {
    return names.isEmpty();
  }

  /** An ID may list several names, as for --extract. */
  public boolean admits(String id) {
    return isAny()
        || names.contains(id)
        || (VariantId.isList(id) && VariantId.names(id).stream().anyMatch(names::contains));
  }
}
