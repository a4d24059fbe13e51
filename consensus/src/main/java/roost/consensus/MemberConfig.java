package roost.consensus;

import java.nio.file.Path;
import java.util.SortedMap;

/**
 * How one member starts.
 *
 * @param addressesByName every member of the group, this one included
 */
public record MemberConfig(String name, Path folder, SortedMap<String, String> addressesByName) {
  public MemberConfig {
    if (!addressesByName.containsKey(name)) {
      throw new IllegalArgumentException(
          "The metadata node '%s' is not one of the members %s. Add it, or correct its name."
              .formatted(name, addressesByName.keySet()));
    }
  }
}
