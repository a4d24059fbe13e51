package roost.scan.rows;

import static roost.scan.vcf.Variant.NO_END;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import roost.api.Bytes;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.output.Format;
import roost.scan.output.RowOutput;
import roost.scan.results.InOrder;
import roost.scan.sums.Calls;
import roost.scan.table.Table;
import roost.scan.table.TableRoom;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Runs a cohort's variants through reducers, as pieces in any order, some of them flipped. */
final class Reduction {
  /** A line of a table. NA is NaN. */
  record Row(
      int variant,
      int samples,
      double beta,
      double error,
      double statistic,
      double log10P,
      double frequency,
      double minorCount,
      String note) {
    static Row parse(String line) {
      String[] cells = line.split("\t", -1);

      return new Row(
          Integer.parseInt(cells[1]),
          Integer.parseInt(cells[6]),
          number(cells[7]),
          number(cells[8]),
          number(cells[9]),
          log10(cells[10]),
          number(cells[11]),
          number(cells[12]),
          cells[13]);
    }

    /** From a gene's row, which has no Z. */
    static Row ofBurden(String[] cells) {
      return new Row(
          Integer.parseInt(cells[1]),
          Integer.parseInt(cells[5]),
          number(cells[9]),
          number(cells[10]),
          Double.NaN,
          log10(cells[11]),
          Double.NaN,
          number(cells[7]),
          cells[15]);
    }

    private static double log10(String cell) {
      String[] parts = (cell + "e0").split("e", -1);
      return Math.log10(number(parts[0])) + number(parts[1]);
    }

    private static double number(String cell) {
      return cell.equals("NA") ? Double.NaN : Double.parseDouble(cell);
    }
  }

  List<String> phenotypes;
  RowFilters filters = RowFilters.NONE;
  long memory = 1L << 30;
  int slots = 2;
  int reducers = 1;
  long seed;
  boolean halved;

  /** Whether small levels are allowed for, as in a scan. The plain model's oracles don't. */
  boolean conditional = true;

  /** Whether reducers test their last blocks at the same time. */
  boolean sideBySide;

  RowOutput.Opener format = Format.TSV;
  Runnable progress = () -> {};

  private final Cohort cohort;
  private final Path folder;
  private MemoryTask task;
  private RowTally tally;
  private List<int[]> lists;
  private Table table;
  private Study study;

  Reduction(Cohort cohort, Path folder) {
    this.cohort = cohort;
    this.folder = folder;
    phenotypes = cohort.phenotypes;
  }

  Reduction run() throws IOException {
    Random random = new Random(seed);
    lists = new ArrayList<>(cohort.batchesOf.stream().flatMap(List::stream).distinct().toList());
    Collections.shuffle(lists, random);
    task = new MemoryTask(folder, progress);
    Budget budget = new Budget(memory, slots * memory);
    table = cohort.table(folder, phenotypes, new TableRoom(1 << 30, budget.machine()));
    new Account(table, lists, budget).checkCovariates();
    study =
        conditional
            ? Study.build(table, lists, budget, task.context(0))
            : Study.unconditional(table, lists, budget, task.context(0));
    tally = new RowTally(phenotypes.size());
    int count = cohort.variants.size();
    InOrder<ByteWriter> ends = new InOrder<>(reducers, this::addNote);
    for (int reducer = 0; reducer < reducers; reducer++) {
      RowWriter writer = new RowWriter(study, filters, format, task.context(reducer));
      for (int i = count * reducer / reducers; i < count * (reducer + 1) / reducers; i++) {
        addPieces(i, random, writer::add);
        writer.endVariant(Bytes.of("1\t" + i + "\t.\tA\tC\tC"), NO_END, halved);
      }
      if (sideBySide) {
        ends.add(() -> finish(writer));
      } else {
        addNote(finish(writer));
      }
    }
    ends.drain();
    return this;
  }

  private static ByteWriter finish(RowWriter writer) throws IOException {
    ByteWriter note = new ByteWriter();
    writer.finish(note);
    return note;
  }

  private void addNote(ByteWriter note) {
    tally.add(new ByteReader().open(note.view()));
  }

  Study study() {
    return study;
  }

  /** A column of the cohort, by slot. */
  double[] bySlot(double[] column) {
    return Arrays.stream(new Slots(table, lists).rows()).mapToDouble(row -> column[row]).toArray();
  }

  List<Calls> calls() {
    return IntStream.range(0, cohort.variants.size()).mapToObj(this::callsOf).toList();
  }

  private Calls callsOf(int variant) {
    CallsBuilder builder = new CallsBuilder(study, null);
    addPieces(variant, new Random(seed), builder::add);
    return builder.build(false);
  }

  private interface PieceReader {
    void add(int list, ByteReader piece, boolean flipped);
  }

  private void addPieces(int variant, Random random, PieceReader writer) {
    double[] g = cohort.variants.get(variant);
    List<Integer> order =
        new ArrayList<>(cohort.batchesOf.get(variant).stream().map(lists::indexOf).toList());
    Collections.shuffle(order, random);
    for (int list : order) {
      boolean flipped = random.nextInt(8) == 0;
      double[] copies =
          Arrays.stream(lists.get(list)).mapToDouble(r -> flipped ? 2 - g[r] : g[r]).toArray();
      if (!Arrays.stream(copies).allMatch(Double::isNaN)) {
        writer.add(list, encode(copies), flipped);
      }
    }
  }

  private static ByteReader encode(double[] copies) {
    Genotypes genotypes = new Genotypes();
    genotypes.reset(copies.length);
    for (int column = 0; column < copies.length; column++) {
      if (Double.isNaN(copies[column])) {
        genotypes.setMissing(column);
      } else if (copies[column] == (int) copies[column]) {
        genotypes.setCopies(column, (int) copies[column]);
      } else {
        genotypes.setDosages(copies);
      }
    }
    ByteWriter piece = new ByteWriter();
    new GenotypeEncoder().encode(genotypes, piece);
    return new ByteReader().open(piece.view());
  }

  String text(String phenotype) {
    return task.text(phenotype);
  }

  List<Row> rows(String phenotype) {
    return text(phenotype).lines().skip(1).map(Row::parse).toList();
  }

  PathCosts paths() {
    return task.paths();
  }

  RowTally tally() {
    return tally;
  }

  Map<String, Long> counts(String phenotype) {
    return tally.counts(phenotypes.indexOf(phenotype));
  }
}
