package roost.scan.selection;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import roost.scan.shuffle.MisplacedIds;
import roost.scan.shuffle.SpeltPlace;

/**
 * The regions that hold every variant with one of some names, if the cohort has no {@link
 * MisplacedIds}.
 */
public final class Neighbourhoods {
  private static final Pattern PLAIN_CONTIG = Pattern.compile("[\\w.-]+");
  private static final int MOST_REGIONS = 20_000;

  private final Set<String> regions = new TreeSet<>();
  private boolean everywhere;

  /** Takes a name as a user gave it. */
  public void add(String name) {
    if (everywhere) {
      return;
    }
    SpeltPlace place = SpeltPlace.in(VariantNames.usual(name));
    if (place == null
        || !PLAIN_CONTIG.matcher(place.contig()).matches()
        || regions.size() == MOST_REGIONS) {
      everywhere = true;
      return;
    }
    long start = place.position() / MisplacedIds.NEAR * MisplacedIds.NEAR;
    regions.add(
        place.contig()
            + ":"
            + Math.max(0, start - MisplacedIds.NEAR)
            + "-"
            + (start + 2 * MisplacedIds.NEAR));
  }

  /** As --region takes them. There are none if those variants may be anywhere. */
  public List<String> regions() {
    return everywhere ? List.of() : List.copyOf(regions);
  }
}
