package roost.scan;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import roost.scan.fit.Binary;
import roost.scan.table.EffectScales;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;

/**
 * What the summary says of a phenotype before its rows. A later stage gets it without the table.
 *
 * @param counts of its samples, by label
 */
record PhenotypeFacts(
    String name, boolean linear, List<String> notes, Map<String, Integer> counts) {
  static List<PhenotypeFacts> of(MatchedTable matched) {
    return matched.table().phenotypes().parallelStream()
        .map(phenotype -> of(phenotype, matched.lists(), matched.table().studentP()))
        .toList();
  }

  private static PhenotypeFacts of(Phenotype phenotype, SampleLists lists, boolean studentP) {
    boolean linear = phenotype.kind() == Phenotype.Kind.LINEAR;
    List<String> notes = new ArrayList<>(phenotype.notes());
    phenotype.skewAmong(lists.genotyped(), studentP).ifPresent(notes::add);

    EffectScales.of(phenotype).note().ifPresent(notes::add);
    Optional.ofNullable(phenotype.predictions())
        .flatMap(Predictions::noteOnAdded)
        .ifPresent(notes::add);
    Map<String, Integer> counts = new LinkedHashMap<>();
    int used = lists.genotypedAmong(phenotype.usable());
    counts.put("Samples used", used);
    if (!linear) {
      BitSet cases = phenotype.cases();
      cases.and(phenotype.usable());
      counts.put("Cases", lists.genotypedAmong(cases));
    }
    int present = lists.genotypedAmong(phenotype.present());
    int complete = lists.genotypedAmong(phenotype.complete());
    counts.put(
        "Samples left out for a missing phenotype", lists.genotyped().cardinality() - present);
    counts.put("Samples left out for a missing covariate", present - complete);
    if (phenotype.predictions() != null) {
      counts.put("Samples left out for a missing prediction", complete - used);
    }
    return new PhenotypeFacts(phenotype.name(), linear, notes, counts);
  }

  static void write(List<PhenotypeFacts> all, DataOutput out) throws IOException {
    Binary.writeTexts(all.stream().map(PhenotypeFacts::name).toList(), out);
    for (PhenotypeFacts facts : all) {
      out.writeBoolean(facts.linear);
      Binary.writeTexts(facts.notes, out);
      Binary.writeTexts(List.copyOf(facts.counts.keySet()), out);
      for (int count : facts.counts.values()) {
        out.writeInt(count);
      }
    }
  }

  static List<PhenotypeFacts> read(DataInput in) throws IOException {
    List<PhenotypeFacts> all = new ArrayList<>();
    for (String name : Binary.readTexts(in)) {
      all.add(
          new PhenotypeFacts(name, in.readBoolean(), Binary.readTexts(in), new LinkedHashMap<>()));
      for (String label : Binary.readTexts(in)) {
        all.getLast().counts.put(label, in.readInt());
      }
    }
    return all;
  }
}
