package roost.scan.joined;

import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import roost.scan.joined.People.Listed;
import roost.scan.text.SampleName;

/**
 * Judges from the genotype files alone where FIDs tell people apart. A FID may be a family, a
 * clinic that numbers its own people, a plate, or a filler. Immutable.
 */
final class Families {
  record Sighting(SampleName name, String path) {
    @Override
    public String toString() {
      return "'%s' in %s".formatted(name.shown(), path);
    }
  }

  /** They have one IID, and unlike FIDs. */
  record Namesakes(Sighting one, Sighting other) {}

  /** What the namesakes of two lists are. */
  private enum Kind {
    SAME_PEOPLE,
    OTHER_PEOPLE,
    UNSURE
  }

  private record Place(int list, SampleName name) {}

  private final List<Listed> lists;

  /** The FIDs that some other IID has. Family 3 may have a member 3. */
  private final Set<String> real = new HashSet<>();

  /** The IIDs of several people. */
  private final Set<String> shared = new HashSet<>();

  /** Those of them for which one file shows it. */
  private final Set<String> surelyShared = new HashSet<>();

  private final Map<String, Namesakes> unsure = new LinkedHashMap<>();

  Families(List<Listed> lists) {
    this.lists = lists;
    List<Set<String>> numbering = new ArrayList<>();
    for (int list = 0; list < lists.size(); list++) {
      Set<String> ids = new HashSet<>();
      Set<String> repeated = new HashSet<>();
      for (SampleName name : lists.get(list).names()) {
        if (!ids.add(name.id())) {
          repeated.add(name.id());
        }
        if (!SampleName.isFiller(name.family(), name.id())) {
          real.add(name.family());
        }
      }
      int size = lists.get(list).names().size();
      surelyShared.addAll(repeated);
      boolean numbered = SampleName.areNumberedInFamilies(size - ids.size(), size);
      numbering.add(numbered ? fidsOf(repeated, lists.get(list)) : Set.of());
    }
    findNamesakes(numbering);
    shared.addAll(surelyShared);
    unsure.keySet().removeAll(shared);
  }

  private static Set<String> fidsOf(Set<String> iids, Listed list) {
    return list.names().stream()
        .filter(name -> iids.contains(name.id()))
        .map(Families::fidOf)
        .collect(toSet());
  }

  private static String fidOf(SampleName name) {
    return Objects.requireNonNullElse(name.family(), "0");
  }

  /** Takes each list's FIDs that number their members. A plate in the same list does not. */
  private void findNamesakes(List<Set<String>> numbering) {
    Map<String, Place> firsts = new HashMap<>();
    for (int list = 0; list < lists.size(); list++) {
      Map<Integer, Kind> kinds = new HashMap<>();
      Listed own = lists.get(list);
      for (SampleName name : own.names()) {
        Place first = isReal(name) ? firsts.putIfAbsent(name.id(), new Place(list, name)) : null;
        if (first == null || first.name().equals(name) || surelyShared.contains(name.id())) {
          continue;
        }
        if (numbering.get(list).contains(fidOf(name))
            || numbering.get(first.list()).contains(fidOf(first.name()))) {
          surelyShared.add(name.id());
          continue;
        }
        switch (kinds.computeIfAbsent(first.list(), other -> compare(own, lists.get(other)))) {
          case SAME_PEOPLE -> {}
          case OTHER_PEOPLE -> shared.add(name.id());
          case UNSURE ->
              unsure.putIfAbsent(
                  name.id(),
                  new Namesakes(
                      new Sighting(first.name(), lists.get(first.list()).path()),
                      new Sighting(name, own.path())));
        }
      }
    }
  }

  /** A batch's files agree on most people. A few namesakes of two batches may be controls. */
  private Kind compare(Listed one, Listed other) {
    Map<String, SampleName> byIid =
        one.names().stream().collect(toMap(SampleName::id, name -> name, (first, _) -> first));
    int agreeing = 0;
    int differing = 0;
    for (SampleName name : other.names()) {
      SampleName same = byIid.get(name.id());
      if (same != null && isReal(name) && isReal(same) && !same.equals(name)) {
        differing++;
      } else if (same != null) {
        agreeing++;
      }
    }
    int fewer = Math.min(one.names().size(), other.names().size());
    return agreeing > differing
        ? Kind.SAME_PEOPLE
        : SampleName.areNumberedInFamilies(differing, fewer) ? Kind.OTHER_PEOPLE : Kind.UNSURE;
  }

  /** Whether it has a FID that is no filler. */
  boolean isReal(SampleName name) {
    return real.contains(name.family());
  }

  /** Whether several people have this IID. */
  boolean share(String iid) {
    return shared.contains(iid);
  }

  boolean tellApart(SampleName name) {
    return name.family() != null && share(name.id());
  }

  boolean surelyTellApart(SampleName name) {
    return surelyShared.contains(name.id()) && !Objects.equals(name.family(), "0");
  }

  /** By IID. */
  Map<String, Namesakes> unsure() {
    return unsure;
  }
}
