package roost.scan.join;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;

/** Finds which is which where a batch lists both an insertion and its deletion provisionally. */
final class IndelPairs {
  private record Naming(String name, boolean insertion) {}

  private record Pair(Indel insertion, Indel deletion, double gap) {
    static Pair of(Indel insertion, Indel deletion) {
      double gap =
          deletion.frequencyBeside(insertion).share() - insertion.frequencyBeside(deletion).share();
      return new Pair(insertion, deletion, Double.isNaN(gap) ? 0 : gap);
    }

    Pair turnRound() {
      insertion.turnRound();
      deletion.turnRound();
      return new Pair(/* insertion= */ deletion, /* deletion= */ insertion, -gap);
    }

    List<Indel> both() {
      return List.of(insertion, deletion);
    }
  }

  /** The choice must not depend on the order of the records. */
  private static final Comparator<Pair> CLARITY =
      Comparator.comparingDouble(Pair::gap)
          .thenComparing(pair -> pair.insertion().id)
          .thenComparing(pair -> pair.deletion().id);

  private IndelPairs() {}

  /** The calls decide. IDs overrule them unless they are far apart. */
  static void direct(List<Indel> records) {
    List<Pair> pairs = new ArrayList<>();
    for (List<Indel> own : records.stream().collect(groupingBy(Indel::batch)).values()) {
      if (own.size() == 2
          && own.stream().noneMatch(Indel::isCertain)
          && !own.getFirst().written().equals(own.getLast().written())) {
        List<Indel> ordered = own.getFirst().written().isInsertion() ? own : own.reversed();
        Pair written = Pair.of(ordered.getFirst(), ordered.getLast());
        pairs.add(written.gap() < 0 ? written.turnRound() : written);
        own.forEach(record -> record.paired = true);
      }
    }
    Pair clearest = pairs.stream().max(CLARITY).orElse(null);
    if (clearest == null) {
      return;
    }
    List<Indel> certain = records.stream().filter(Indel::isCertain).toList();
    Set<Naming> known = namings(certain.isEmpty() ? clearest.both() : certain);
    for (Pair pair : pairs) {
      Set<Naming> own = namings(pair.both());
      if (pair.gap() <= Frequency.FAR
          && own.stream().noneMatch(known::contains)
          && own.stream().anyMatch(as -> known.contains(new Naming(as.name(), !as.insertion())))) {
        var _ = pair.turnRound();
      }
    }
  }

  private static Set<Naming> namings(List<Indel> records) {
    return records.stream()
        .flatMap(each -> each.names().stream().map(n -> new Naming(n, each.taken.isInsertion())))
        .collect(toSet());
  }
}
