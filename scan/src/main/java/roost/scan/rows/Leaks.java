package roost.scan.rows;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import roost.api.TaskContext;
import roost.scan.added.Leak;
import roost.scan.exact.DiseaseFitter;
import roost.scan.exact.Odds;
import roost.scan.stats.Result;
import roost.scan.stats.Trait;
import roost.scan.sums.Calls;
import roost.scan.support.DoubleStore;
import roost.scan.support.Indexes;
import roost.scan.table.EffectScales;
import roost.scan.table.Phenotype;

/** One line's {@link Leak} for each phenotype that has added covariates. Thread-safe. */
final class Leaks {
  /** They may take this share of the models' room. */
  private static final int SHARE = 8;

  private final Study study;
  private final int line;
  private final DoubleStore store;
  private final long heapBytes;
  private final Map<Integer, Leak> byPhenotype = new ConcurrentHashMap<>();

  Leaks(Study study, int line, long roomBytes, TaskContext context) throws IOException {
    this.study = study;
    this.line = line;
    long count =
        IntStream.range(0, study.traits().size()).filter(i -> !study.added(i).isEmpty()).count();
    heapBytes = Math.min(roomBytes / SHARE, count * Leak.bytes(study.design().slots()));
    store = new DoubleStore(context.workFolder(), heapBytes);
  }

  long heapBytes() {
    return heapBytes;
  }

  long bytes() {
    return store.bytes();
  }

  /**
   * Gives a phenotype's predictions, by row of the table, as far as they are to be its offsets.
   * Call it before any of its rows.
   */
  double[] offsets(int index, TaskContext context) {
    double[] byRow = requireNonNull(phenotype(index).predictions()).line(line, context);
    if (study.added(index).isEmpty()) {
      return byRow;
    }
    Leak.Plain plain = plainFit(study.traits().get(index), context::progress);
    double[] own =
        Arrays.stream(plain.slots()).mapToDouble(slot -> byRow[study.rowOfSlot()[slot]]).toArray();
    try {
      double shrinkage = EffectScales.of(phenotype(index)).onContig(line);
      Leak leak = Leak.of(study.covariates(), study.added(index), plain, own, shrinkage, store);
      byPhenotype.put(index, leak);
      return leak.offsetsOf(byRow);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Phenotype phenotype(int index) {
    return study.table().phenotypes().get(index);
  }

  private Leak.Plain plainFit(Trait trait, Runnable progress) {
    double[] values = study.values(trait.index());
    int[] slots = Indexes.below(values.length, slot -> !Double.isNaN(values[slot]));
    if (trait.linear()) {
      return Leak.Plain.ofResiduals(
          slots, NullModel.of(study, trait.index()).left(study, progress));
    }
    float[] odds =
        new DiseaseFitter(study.diseaseSamples().tiles(), values, _ -> 0, trait.rank(), progress)
            .fit()
            .odds();
    return new Leak.Plain(
        slots,
        Arrays.stream(slots).mapToDouble(slot -> Odds.weight(odds[slot])).toArray(),
        Arrays.stream(slots).mapToDouble(slot -> Odds.residual(odds[slot])).toArray());
  }

  /** Takes a row that was tested. */
  void correct(Trait trait, Calls calls, Result result, Leak.Reader reader) {
    Leak leak = byPhenotype.isEmpty() ? null : byPhenotype.get(trait.index());
    if (leak != null) {
      reader.mend(leak, calls, study.lists(), result);
    }
  }
}
