package roost.scan.selection;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.scan.shuffle.MisplacedIds;

/**
 * The regions that hold every variant with one of some names, if the cohort has no {@link
 * MisplacedIds}.
 */
public final class Neighbourhoods {
  private static final Pattern PLACE = Pattern.compile("([\\w.-]+):([0-9]+):[A-Z]+:.*");
  private static final int MOST_REGIONS = 20_000;

  private final Set<String> regions = new TreeSet<>();
  private boolean everywhere;

  /** Takes a name as a user gave it. */
  public void add(String name) {
    if (everywhere) {
      return;
    }
    Matcher place = PLACE.matcher(String.valueOf(VariantNames.placeIn(name)));
    everywhere = !place.matches() || regions.size() == MOST_REGIONS;
    if (!everywhere) {
      long start = Long.parseLong(place.group(2)) / MisplacedIds.NEAR * MisplacedIds.NEAR;
      regions.add(
          place.group(1)
              + ":"
              + Math.max(0, start - MisplacedIds.NEAR)
              + "-"
              + (start + 2 * MisplacedIds.NEAR));
    }
  }

  /** As --region takes them. There are none if those variants may be anywhere. */
  public List<String> regions() {
    return everywhere ? List.of() : List.copyOf(regions);
  }
}
