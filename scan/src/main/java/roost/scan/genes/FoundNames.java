package roost.scan.genes;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import roost.api.BadInputException;
import roost.scan.text.Names;

/** The names in one set that match a variant. */
final class FoundNames {
  private final Set<Long> all = new HashSet<>();
  private final Set<Long> inPlace = new HashSet<>();
  private final SortedSet<String> misplaced = new TreeSet<>();

  void add(Member member) {
    List<Long> elsewhere = member.misplaced().stream().map(Names::hash).toList();
    all.addAll(member.listedAs());
    member.listedAs().stream().filter(name -> !elsewhere.contains(name)).forEach(inPlace::add);
    misplaced.addAll(member.misplaced());
  }

  int count() {
    return all.size();
  }

  void refuseAmbiguous(String set) throws BadInputException {
    for (String name : misplaced) {
      if (inPlace.contains(Names.hash(name))) {
        throw new BadInputException(
            "Set %s lists %s, which is the place of one variant and the ID of another, as after a liftover. List the one that you mean by its other name."
                .formatted(set, Names.shown(name)));
      }
    }
  }
}
