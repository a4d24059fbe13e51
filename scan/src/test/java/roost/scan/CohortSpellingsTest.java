package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.api.BadInputException;
import roost.scan.BinaryFiles.Marker;
import roost.scan.MemoryJob.Plan;
import roost.scan.joined.Form;
import roost.scan.text.SampleName;

/**
 * One cohort gives the same rows in any batches, formats, orders of alleles and spellings of ids.
 * All these files are ordinary, so a refusal fails the test too. Set roost.seeds for more.
 */
class CohortSpellingsTest extends ScanFixture {
  private enum Kind {
    VCF,
    BED,
    PGEN,
    BGEN
  }

  private static final int PEOPLE = 60;
  private static final List<String> ALLELES =
      List.of("A C", "G A", "T C", "C G", "T A", "C CA", "GT G");

  private final List<SampleName> people = new ArrayList<>();
  private final List<Marker> markers = new ArrayList<>();
  private final Random random = new Random();
  private boolean numberedInFamilies;
  private boolean tableHasFids;

  /** Whether a person may have unlike FIDs, or a FID that only her FID_IID shows. */
  private boolean needsTable;

  static IntStream seeds() {
    return IntStream.concat(
            IntStream.range(0, Integer.getInteger("roost.seeds", 30)), IntStream.of(102, 117, 160))
        .distinct();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everySelectionGivesThePlainCohortsRows(int seed) throws IOException {
    random.setSeed(new SplittableRandom(seed).nextLong());
    makeCohort();
    writeVcf("all", markers, people.stream().map(this::vcfId).toList(), false);
    List<String> expected = selections(Marker::id, Plan.SIMPLE);
    Map<String, byte[]> plainFiles = Map.copyOf(files);
    List<String> ids = Files.readAllLines(folder.resolve("list"));
    int[] batchOf = writeBatches();
    List<String> found = selections(this::anyName, new Plan(700, 3, 2));
    assertEqualButForLastDigits(found.removeLast(), expected.removeLast());
    assertThat(found).isEqualTo(expected);
    assertGenotypesHasTheScansPeople(expected.getFirst());

    // Otherwise the gene would be adjusted for the batches, and the plain one not.
    Iterator<String> cells =
        Stream.concat(
                Stream.of("BATCH"),
                IntStream.range(0, PEOPLE)
                    .filter(CohortSpellingsTest::isInTable)
                    .mapToObj(i -> "b" + batchOf[i]))
            .iterator();
    table = table.lines().map(line -> line + " " + cells.next() + "\n").collect(joining());
    String gene = geneOf(Files.readAllLines(folder.resolve("list")), new Plan(700, 3, 2));
    files.clear();
    files.putAll(plainFiles);
    assertThat(countsOf(gene)).isEqualTo(countsOf(geneOf(ids, Plan.SIMPLE)));
    // A gene's missing calls stand for the mean of their batch.
    files.clear();
    for (int first : IntStream.of(batchOf).distinct().toArray()) {
      writePlain(
          "b" + first, IntStream.range(0, PEOPLE).filter(i -> batchOf[i] == first).toArray());
    }
    assertEqualButForLastDigits(gene, geneOf(ids, Plan.SIMPLE));

    needsTable = false;
    var _ = writeBatches();
    assertGenotypesHasTheScansPeople(expected.getFirst());
  }

  /** Returns each person's batch. */
  private int[] writeBatches() {
    List<Integer> order = new ArrayList<>(IntStream.range(0, PEOPLE).boxed().toList());
    int[] batchOf = new int[PEOPLE];
    files.clear();
    Collections.shuffle(order, random);
    for (int from = 0, to; from < PEOPLE; from = to) {
      to = Math.min(PEOPLE, from + random.nextInt(1, 30));
      for (int person : order.subList(from, to)) {
        batchOf[person] = from;
      }
      for (String contig : List.of("1", "2")) {
        List<Integer> batch = new ArrayList<>(order.subList(from, to));
        Collections.shuffle(batch, random);
        // The first batch knows the true alleles, and the rsIDs.
        write("b" + from + "/chr" + contig, contig, batch, from == 0);
      }
    }
    return batchOf;
  }

  private static List<List<String>> countsOf(String genes) {
    return Scans.rows(genes).stream().map(row -> row.subList(0, 9)).toList();
  }

  private void writePlain(String stem, int[] batch) {
    List<Marker> own = new ArrayList<>();
    for (Marker m : markers) {
      String calls = IntStream.of(batch).mapToObj(i -> "" + m.call(i)).collect(joining());
      own.add(new Marker(m.contig(), m.position(), m.id(), m.ref(), m.alt(), calls));
    }
    writeVcf(stem, own, IntStream.of(batch).mapToObj(people::get).map(this::vcfId).toList(), false);
  }

  /** Without the table, some spellings can't be told from other people, and may be refused. */
  private void assertGenotypesHasTheScansPeople(String rowsAfterRemoval) throws IOException {
    flags = "--pheno-name Y --dosage DS --remove gone";
    for (Form form : Form.values()) {
      try {
        assertThat(scanOfWritten(form, new Plan(700, 3, 2), "--pheno-name Y --dosage DS"))
            .isEqualTo(rowsAfterRemoval);
        assertThat(genotypes(form, Plan.SIMPLE).summary())
            .containsPattern("Samples written +" + (PEOPLE - 5) + "\n");
      } catch (BadInputException refusal) {
        assertThat(needsTable).as(refusal.getMessage()).isTrue();
        assertThat(refusal).hasMessageMatching(".*(one person or two|may mean sample).*");
      }
    }
  }

  private static boolean isInTable(int person) {
    return person % 17 > 0;
  }

  private String geneOf(List<String> names, Plan plan) throws IOException {
    Files.writeString(folder.resolve("sets.txt"), "G 1 1 " + String.join(",", names));
    Files.write(folder.resolve("anno.txt"), names.stream().map(name -> name + " G LoF").toList());
    Files.writeString(folder.resolve("masks.txt"), "M LoF");
    flags = "--pheno-name Y --dosage DS --covar-name BATCH --sets sets.txt --aaf-bins 0.4";
    return run(plan).table("");
  }

  /** With a covariate, another order of the samples may round a sixth digit the other way. */
  private static void assertEqualButForLastDigits(String found, String expected) {
    String[] cells = found.split("\\s", -1);
    String[] wanted = expected.split("\\s", -1);
    assertThat(cells).hasSameSizeAs(wanted);
    for (int i = 0; i < cells.length; i++) {
      if (!cells[i].equals(wanted[i])) {
        double value = Double.parseDouble(wanted[i]);
        double unit = Math.pow(10, Math.floor(Math.log10(Math.abs(value))) - 5);
        assertThat(Double.parseDouble(cells[i])).isCloseTo(value, within(1.01 * unit));
      }
    }
  }

  private void makeCohort() {
    numberedInFamilies = random.nextInt(3) == 0;
    tableHasFids = numberedInFamilies || random.nextBoolean();
    needsTable = !numberedInFamilies;
    StringBuilder text = new StringBuilder(tableHasFids ? "FID IID Y\n" : "IID Y\n");
    for (int i = 0; i < PEOPLE; i++) {
      SampleName person =
          new SampleName("F" + i / 3, numberedInFamilies ? "" + (1 + i % 3) : "S_" + i);
      people.add(person);
      if (isInTable(i)) {
        text.append(
            "%s%s %s\n"
                .formatted(
                    tableHasFids ? person.family() + " " : "", person.id(), random.nextGaussian()));
      }
    }
    table = text.toString();
    for (int i = 0; i < 16; i++) {
      String[] alleles = any(ALLELES).split(" ", -1);
      String calls =
          Stream.generate(() -> "" + "0000000000011123".charAt(random.nextInt(16)))
              .limit(PEOPLE)
              .collect(joining());
      markers.add(
          new Marker(
              "" + (1 + i / 8), 100 + 10 * i, "rs" + (1 + i), alleles[0], alleles[1], calls));
    }
  }

  private List<String> selections(Function<Marker, String> naming, Plan plan) throws IOException {
    List<String> names = markers.subList(2, 8).stream().map(naming).toList();
    Files.write(folder.resolve("list"), names);
    Files.write(folder.resolve("gone"), people.subList(1, 6).stream().map(this::listed).toList());
    List<String> tables = new ArrayList<>();
    for (String choice :
        List.of(
            "--remove gone",
            "--extract list",
            "--region 2",
            "--condition " + naming.apply(markers.getLast()))) {
      flags = "--pheno-name Y --dosage DS " + choice;
      tables.add(run(plan).table(""));
    }
    return tables;
  }

  private void write(String stem, String contig, List<Integer> batch, boolean certain) {
    List<Marker> own =
        markers.stream()
            .filter(m -> m.contig().equals(contig))
            .map(m -> respelt(m, batch, certain))
            .toList();
    List<String> ids = batch.stream().map(people::get).map(this::vcfId).toList();
    List<String> pairs = batch.stream().map(people::get).map(this::pair).toList();
    switch (any(certain ? List.of(Kind.VCF, Kind.PGEN) : List.of(Kind.values()))) {
      case VCF -> writeVcf(stem, own, ids, !certain);
      case BED -> {
        files.put(stem + ".bed", BinaryFiles.bed(own));
        writeSideFiles(stem, own, pairs, true);
      }
      case PGEN -> {
        files.put(stem + ".pgen", BinaryFiles.pgen(own, !certain));
        writeSideFiles(stem, own, pairs, random.nextBoolean());
      }
      case BGEN -> {
        int sources = random.nextInt(3);
        files.put(stem + ".bgen", BinaryFiles.bgen(own, sources == 0 ? List.of() : ids));
        if (sources < 2) {
          file(stem + ".sample", "ID_1 ID_2\n0 0\n" + String.join("\n", pairs));
        }
      }
    }
  }

  private void writeSideFiles(String stem, List<Marker> own, List<String> pairs, boolean old) {
    file(
        stem + (old ? ".bim" : ".pvar"),
        (old ? "" : "#CHROM ID CM POS ALT REF\n") + BinaryFiles.bim(own));
    file(
        stem + (old ? ".fam" : ".psam"),
        old
            ? pairs.stream().map(pair -> pair + " 0 0 0 -9\n").collect(joining())
            : "#FID IID\n" + String.join("\n", pairs));
  }

  private void writeVcf(String stem, List<Marker> own, List<String> ids, boolean provisional) {
    List<String> spellings = List.of("0/0", "0/1", "1/1", "./.");
    String[] records = new String[own.size()];
    for (int i = 0; i < records.length; i++) {
      Marker m = own.get(i);
      String calls =
          IntStream.range(0, ids.size())
              .map(m::call)
              .mapToObj(spellings::get)
              .collect(joining(" "));
      records[i] =
          "%s %d %s %s %s . . %s GT %s"
              .formatted(
                  m.contig(),
                  m.position(),
                  m.id(),
                  m.ref(),
                  m.alt(),
                  provisional ? "PR" : ".",
                  calls);
    }
    file(stem + ".vcf", vcf(String.join(" ", ids), records));
  }

  private Marker respelt(Marker m, List<Integer> batch, boolean certain) {
    String calls = batch.stream().map(person -> "" + m.call(person)).collect(joining());
    String id = certain ? m.id() : any(List.of(".", "probe" + m.position(), anyName(m)));
    Marker own =
        new Marker(
            any(List.of("", "chr", "0")) + m.contig(), m.position(), id, m.ref(), m.alt(), calls);
    return certain || random.nextBoolean() ? own : own.turnedRound();
  }

  private String anyName(Marker m) {
    String place = String.join(":", m.contig(), "" + m.position(), m.ref(), m.alt());
    return any(List.of(m.id(), place, "chr" + place));
  }

  private String vcfId(SampleName person) {
    if (!needsTable && !tableHasFids) {
      return any(List.of("", "0_", person.id() + "_")) + person.id();
    }
    return numberedInFamilies || (needsTable && tableHasFids && random.nextBoolean())
        ? person.joined()
        : person.id();
  }

  private String listed(SampleName person) {
    return (numberedInFamilies || random.nextBoolean() ? person.family() + " " : "") + person.id();
  }

  private String pair(SampleName person) {
    return (numberedInFamilies || random.nextBoolean()
            ? person.family()
            : any(List.of("0", needsTable ? "plate" : "0", person.id())))
        + " "
        + person.id();
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
