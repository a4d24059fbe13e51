package roost.scan.genes;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import roost.api.JobHeap;
import roost.scan.fit.Binary;
import roost.scan.rows.Budget;
import roost.scan.stats.Basis;
import roost.scan.stats.RawCovariates;
import roost.scan.sums.Design;
import roost.scan.sums.SampleLists;
import roost.scan.table.EffectScales;
import roost.scan.table.Phenotype;
import roost.scan.table.Predictions;

/** All that the second stage needs of the table, which a machine's reducers share. Immutable. */
public final class GeneStudy {
  /**
   * A phenotype.
   *
   * @param number its place in the table
   * @param boundToBatch whether the batch nearly determines it, so that it is not adjusted
   * @param usable the place of its samples among the {@link #usables}
   */
  record Trait(
      String name,
      int number,
      boolean boundToBatch,
      boolean linear,
      int usable,
      EffectScales scales) {}

  /** The covariates are held raw, in each frame's design, and in a fit's copy. */
  private static final int COPIES_OF_FILE = 5;

  private static final int MODEL_BYTES_PER_SLOT = 16;
  private static final int TASK_BYTES_PER_SLOT = 64;
  private static final long LEAST_TASK_ROOM = 4 << 20;

  private final Budget budget;
  private final JobHeap heap;
  private final int[] lines;
  private final Batches batches;
  private final CalledMeans calledMeans;
  private final Frame plain;
  private final Frame batched;
  private final List<Usable> usables = new ArrayList<>();
  private final List<Trait> traits = new ArrayList<>();

  static void write(
      List<Phenotype> phenotypes,
      BitSet tested,
      BitSet bound,
      int[] rowOfSlot,
      RawCovariates covariates,
      int[] lines,
      DataOutput out)
      throws IOException {
    Binary.writeInts(lines, out);
    writeCovariates(covariates, out);
    out.writeInt(covariates.lists().size());
    for (int list = 0; list < covariates.lists().size(); list++) {
      Binary.writeInts(covariates.lists().slotOfColumn(list), out);
    }

    Map<BitSet, Integer> distinct = new LinkedHashMap<>();
    Binary.writeTexts(tested.stream().mapToObj(phenotypes::get).map(Phenotype::name).toList(), out);
    for (int number : tested.stream().toArray()) {
      Phenotype phenotype = phenotypes.get(number);
      out.writeInt(number);
      out.writeBoolean(bound.get(number));
      out.writeBoolean(phenotype.kind() == Phenotype.Kind.LINEAR);
      out.writeInt(distinct.computeIfAbsent(phenotype.usable(), _ -> distinct.size()));
      EffectScales.of(phenotype).write(out);
    }
    out.writeInt(distinct.size());
    for (BitSet rows : distinct.keySet()) {
      BitSet slots = new BitSet(rowOfSlot.length);
      IntStream.range(0, rowOfSlot.length)
          .filter(slot -> rows.get(rowOfSlot[slot]))
          .forEach(slots::set);
      Binary.writeBytes(slots.toByteArray(), out);
    }
  }

  /** The table's values, since the design's rounding would pass for a covariate in a set's fit. */
  private static void writeCovariates(RawCovariates covariates, DataOutput out) throws IOException {
    int[] all = IntStream.range(0, covariates.design().slots()).toArray();
    Binary.writeInts(Arrays.stream(all).map(covariates.design()::level).toArray(), out);
    out.writeInt(covariates.columns());
    for (int column = 0; column < covariates.columns(); column++) {
      Binary.writeDoubles(covariates.column(column).of(all), out);
    }
  }

  /** Reads what {@link ModelFitter#writeStudy} wrote. */
  public GeneStudy(DataInput in, Budget budget, JobHeap heap, Runnable progress)
      throws IOException {
    this.heap = heap;
    this.budget = budget;
    lines = Binary.readInts(in);
    Basis basis = new Basis(readLevels(in));
    List<RawCovariates.Column> columns = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      double[] values = Binary.readDoubles(in);
      columns.add(slots -> Arrays.stream(slots).mapToDouble(slot -> values[slot]).toArray());
      basis.add(values.clone());
    }
    Design design = basis.design();
    List<int[]> lists = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      lists.add(Binary.readInts(in));
    }
    RawCovariates covariates =
        new RawCovariates(
            design,
            new SampleLists(design.slots(), lists),
            columns,
            budget.design(),
            budget.ranks());
    batches = new Batches(covariates.lists());
    calledMeans = new CalledMeans(covariates, batches);
    plain = new Frame(covariates, budget);
    batched = plain.with(batches.strata(), progress);
    for (String name : Binary.readTexts(in)) {
      traits.add(
          new Trait(
              name,
              in.readInt(),
              in.readBoolean(),
              in.readBoolean(),
              in.readInt(),
              EffectScales.read(in)));
    }
    for (int left = in.readInt(); left > 0; left--) {
      usables.add(new Usable(BitSet.valueOf(Binary.readBytes(in)), lists()));
    }
  }

  private static char[] readLevels(DataInput in) throws IOException {
    int[] numbers = Binary.readInts(in);
    char[] levels = new char[numbers.length];
    for (int slot = 0; slot < levels.length; slot++) {
      levels[slot] = (char) numbers[slot];
    }
    return levels;
  }

  boolean isPredicted() {
    return lines[0] > 0;
  }

  /** How many models each phenotype has. */
  int models() {
    return lines.length;
  }

  /** Which of them serves a contig. */
  int modelOf(int contig) {
    return isPredicted() ? Arrays.binarySearch(lines, Predictions.lineOf(contig)) : 0;
  }

  List<Trait> traits() {
    return traits;
  }

  Budget budget() {
    return budget;
  }

  /** About the heap that one takes which is read from so many bytes. */
  public static long bytesFor(long fileBytes) {
    return COPIES_OF_FILE * fileBytes;
  }

  /** With its models, and the least for a reducer in every slot. */
  public long reservation(long fileBytes) {
    long perTask = LEAST_TASK_ROOM + (long) TASK_BYTES_PER_SLOT * lists().slots();
    long models = (long) MODEL_BYTES_PER_SLOT * lists().slots() * traits.size() * models();
    return bytesFor(fileBytes) + Math.min(models, budget.phenotypes()) + budget.slots() * perTask;
  }

  /** What a reducer's buffers are shares of: a slot's heap, or less if the heap is short. */
  long taskRoom() {
    return Math.min(budget.task(), LEAST_TASK_ROOM + heap.spare() / budget.slots());
  }

  /** That of a phenotype's models. */
  Frame frameOf(int phenotype) {
    return traits.get(phenotype).boundToBatch() ? plain : batched;
  }

  boolean isUsual(Frame frame) {
    return frame.equals(plain) || frame.equals(batched);
  }

  /** By the study's slots. */
  RawCovariates covariates() {
    return plain.covariates;
  }

  SampleLists lists() {
    return plain.covariates.lists();
  }

  /** The distinct sets of the phenotypes' samples. */
  List<Usable> usables() {
    return usables;
  }

  CalledMeans calledMeans() {
    return calledMeans;
  }

  Batches batches() {
    return batches;
  }
}
