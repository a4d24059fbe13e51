package roost.scan;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.apache.commons.math3.stat.regression.SimpleRegression;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import roost.scan.BinaryFiles.Marker;
import roost.scan.DosageFiles.Cell;
import roost.scan.DosageFiles.Snp;
import roost.scan.MemoryJob.Plan;
import roost.scan.joined.Form;
import roost.scan.stats.HardyWeinberg;

/**
 * As {@link CohortSpellingsTest}, for X, Y, MT and dosages: random batches, formats and ways to
 * write a man give the rows that a plain count gives, under each filter. Set roost.seeds for more.
 */
class CohortPloidyTest extends ScanFixture {
  private enum Kind {
    VCF,
    BCF,
    BGEN,
    PGEN,
    BED
  }

  /** In the order of the rows. */
  private enum Part {
    AUTOSOME(1000, "1 chr1"),
    PSEUDOAUTOSOMAL(200_000, "X chrX 23 XY"),
    X(50_000_000, "X chrX 23"),
    NAMED_XY(90_000_000, "XY 25"),
    Y(7_000_000, "Y chrY 24"),
    MT(100, "MT chrM 26");

    final int start;
    final String names;

    Part(int start, String names) {
      this.start = start;
      this.names = names;
    }

    boolean isHalved() {
      return this == Y || this == MT;
    }
  }

  /** One person at one variant, as written. */
  private record Seen(int person, Cell cell, Kind kind, boolean besideHaploids) {}

  private record Site(Part part, int position, double frequency, boolean inbred, List<Seen> seen) {}

  private static final int PEOPLE = 150;
  private static final int MAC = 12;
  private static final double HWE = 1e-5;

  private final Random random = new Random();
  private final boolean[] male = new boolean[PEOPLE];
  private final boolean[] marked = new boolean[PEOPLE];
  private final double[] y = new double[PEOPLE];
  private final List<Site> sites = new ArrayList<>();
  private boolean dosages;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("roost.seeds", 20));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachFilterKeepsTheRowsThatAPlainCountKeeps(int seed) throws IOException {
    random.setSeed(new SplittableRandom(seed).nextLong());
    makeCohort();
    List<Integer> order = new ArrayList<>(IntStream.range(0, PEOPLE).boxed().toList());
    Collections.shuffle(order, random);
    for (int from = 0, to; from < PEOPLE; from = to) {
      to = Math.min(PEOPLE, from + random.nextInt(1, 140));
      for (Part part : Part.values()) {
        List<Integer> batch = new ArrayList<>(order.subList(from, to));
        Collections.shuffle(batch, random);
        write("b" + from + "/" + part, part, batch, from == 0);
      }
    }
    Map<String, Predicate<Site>> filters =
        Map.of(
            "",
            _ -> true,
            "--min-mac 12.03",
            site -> minorCount(site) >= 12.03,
            "--max-missing 0.1501",
            site -> missingShare(site) <= 0.1501,
            "--min-info 0.7",
            site -> !(information(site) < 0.7),
            "--hwe " + HWE,
            site -> hardyWeinberg(site) >= HWE);
    for (Map.Entry<String, Predicate<Site>> filter : filters.entrySet()) {
      flags = "--pheno-name Y --student-p --dosage DS " + filter.getKey();
      List<List<String>> rows = Scans.rows(run(new Plan(900, 3, 2)).table(""));
      List<Site> kept = sites.stream().filter(filter.getValue()).toList();
      assertThat(rows.stream().map(row -> Integer.parseInt(row.get(1))).toList())
          .as(flags)
          .isEqualTo(kept.stream().map(Site::position).toList());
      IntStream.range(0, rows.size()).forEach(i -> assertRow(rows.get(i), kept.get(i)));
    }
    flags = "--pheno-name Y --student-p --dosage DS";
    for (Form form : Form.values()) {
      List<List<String>> rows = Scans.rows(scanOfWritten(form, new Plan(900, 3, 2), flags));
      assertThat(rows).hasSameSizeAs(sites);
      for (int i = 0; i < rows.size(); i++) {
        // A .pgen has no place amid X where men have two copies.
        if (form == Form.VCF || sites.get(i).part() != Part.NAMED_XY) {
          assertRow(rows.get(i), sites.get(i));
        }
      }
    }
  }

  private void assertRow(List<String> row, Site site) {
    SimpleRegression fit = new SimpleRegression();
    tested(site).forEach(s -> fit.addData(g(s) / (site.part().isHalved() ? 2 : 1), y[s.person()]));
    assertThat(Scans.number(row, Scans.OBS_CT)).as("%s", row).isEqualTo((double) fit.getN());
    assertThat(Scans.number(row, MAC)).as("%s", row).isCloseTo(minorCount(site), within(0.01));
    if (!row.get(Scans.BETA).equals("NA")) {
      assertThat(Scans.number(row, Scans.BETA))
          .as("%s", row)
          .isCloseTo(
              fit.getSlope(), within(1e-3 * (Math.abs(fit.getSlope()) + fit.getSlopeStdErr())));
    }
  }

  private void makeCohort() {
    dosages = random.nextBoolean();
    StringBuilder text = new StringBuilder("IID Y\n");
    for (int person = 0; person < PEOPLE; person++) {
      male[person] = random.nextBoolean();
      y[person] = person % 13 == 0 ? Double.NaN : random.nextGaussian();
      text.append("S%d %s\n".formatted(person, y[person]));
    }
    table = text.toString();
    for (Part part : Part.values()) {
      for (int i = 0; i < 6; i++) {
        double frequency = any(List.of(0.03, 0.1, 0.4, 0.5, 0.93));
        sites.add(new Site(part, part.start + i, frequency, i == 3, new ArrayList<>()));
      }
    }
  }

  private void write(String stem, Part part, List<Integer> batch, boolean first) {
    // The first batch knows the true REF.
    Kind kind =
        any(
            first
                ? List.of(Kind.VCF, Kind.BCF, Kind.PGEN)
                : List.of(Kind.values()).subList(0, dosages ? 4 : 5));
    boolean writesHaploids = kind != Kind.PGEN && kind != Kind.BED && random.nextBoolean();
    boolean givesSexes = kind != Kind.VCF && kind != Kind.BCF && random.nextInt(4) == 0;
    String contig = any(List.of(part.names.split(" ", -1)));
    List<Snp> snps = new ArrayList<>();
    for (Site site : sites) {
      if (site.part() == part && (first || site.position() > part.start)) {
        double vague = dosages ? any(List.of(0.0, 0.1, 0.9)) : 0;
        List<Cell> cells = batch.stream().map(p -> draw(site, p, writesHaploids, vague)).toList();
        snps.add(new Snp(contig, site.position(), cells));
        boolean showsMen =
            20 * cells.stream().filter(Cell::haploid).count()
                    >= cells.stream().filter(cell -> !cell.isMissing()).count()
                && cells.stream().anyMatch(Cell::haploid);
        for (int i = 0; i < cells.size(); i++) {
          site.seen().add(new Seen(batch.get(i), cells.get(i), kind, showsMen));
        }
      }
    }
    batch.forEach(person -> marked[person] |= givesSexes);
    String people =
        batch.stream()
            .map(p -> "0 S%d 0 0 %d -9\n".formatted(p, givesSexes ? (male[p] ? 1 : 2) : 0))
            .collect(joining());
    List<Marker> markers = snps.stream().map(CohortPloidyTest::marker).toList();
    switch (kind) {
      case VCF -> file(stem + ".vcf", text(batch, snps));
      case BCF -> files.put(stem + ".bcf", BcfFiles.of(text(batch, snps)));
      case BGEN -> {
        files.put(stem + ".bgen", DosageFiles.bgen(snps));
        file(stem + ".sample", "ID_1 ID_2 father mother sex y\n0 0 D D D P\n" + people);
      }
      case PGEN, BED -> {
        files.put(
            stem + (kind == Kind.BED ? ".bed" : ".pgen"),
            kind == Kind.BED ? BinaryFiles.bed(markers) : DosageFiles.pgen(snps));
        file(stem + ".bim", BinaryFiles.bim(markers));
        file(stem + ".fam", people);
      }
    }
  }

  /** A few women have stray calls on Y. */
  private Cell draw(Site site, int person, boolean writesHaploids, double vague) {
    boolean single = site.part().isHalved() || (site.part() == Part.X && male[person]);
    if (random.nextDouble() < (site.part() == Part.Y && !male[person] ? 0.9 : 0.04)) {
      return new Cell(3, 0, false);
    }
    int first = random.nextDouble() < site.frequency() ? 1 : 0;
    int second = single || site.inbred() ? first : random.nextDouble() < site.frequency() ? 1 : 0;
    int call = first + second;
    double doubt = random.nextDouble() < vague ? 0.2 * random.nextInt(1, 3) : 0;
    return new Cell(call, call == 2 ? call - doubt : call + doubt, single && writesHaploids);
  }

  private static Marker marker(Snp snp) {
    String calls = snp.cells().stream().map(cell -> "" + cell.call()).collect(joining());
    return new Marker(snp.contig(), snp.position(), ".", "A", "C", calls);
  }

  private String text(List<Integer> batch, List<Snp> snps) {
    return vcf(
        batch.stream().map(person -> "S" + person).collect(joining(" ")),
        snps.stream()
            .map(
                snp ->
                    "%s %d . A C . . . %s %s"
                        .formatted(
                            snp.contig(),
                            snp.position(),
                            dosages ? "GT:DS" : "GT",
                            snp.cells().stream().map(this::spelt).collect(joining(" "))))
            .toArray(String[]::new));
  }

  private String spelt(Cell cell) {
    String call =
        cell.haploid()
            ? "" + cell.call() / 2
            : List.of("0/0", "0/1", "1/1", "./.").get(cell.call());
    String dosage =
        cell.isMissing() ? "." : "" + (float) (cell.dosage() / (cell.haploid() ? 2 : 1));
    return dosages ? call + ":" + dosage : call;
  }

  private boolean lacksContig(Site site, int person) {
    return site.part() == Part.Y && marked[person] && !male[person];
  }

  private List<Seen> called(Site site) {
    return site.seen().stream()
        .filter(seen -> !seen.cell().isMissing() && !lacksContig(site, seen.person()))
        .toList();
  }

  private List<Seen> tested(Site site) {
    return called(site).stream().filter(seen -> !Double.isNaN(y[seen.person()])).toList();
  }

  private int copies(Site site, Seen seen) {
    boolean markedMan = marked[seen.person()] && male[seen.person()];
    return site.part().isHalved() || seen.cell().haploid() || (site.part() == Part.X && markedMan)
        ? 1
        : 2;
  }

  private static double g(Seen seen) {
    return seen.cell().dosage();
  }

  private static double sum(List<Seen> all, ToDoubleFunction<Seen> term) {
    return all.stream().mapToDouble(term).sum();
  }

  private double minorCount(Site site) {
    double alt = sum(tested(site), seen -> g(seen) / 2 * copies(site, seen));
    return Math.min(alt, sum(tested(site), seen -> copies(site, seen)) - alt);
  }

  private double missingShare(Site site) {
    long expected =
        IntStream.range(0, PEOPLE)
            .filter(p -> !Double.isNaN(y[p]) && !lacksContig(site, p))
            .count();
    return 1 - (double) tested(site).size() / expected;
  }

  private double information(Site site) {
    List<Seen> all = called(site);
    double p = sum(all, seen -> g(seen)) / all.size() / 2;
    return sum(all, seen -> Math.pow(g(seen) - 2 * p, 2))
        / sum(all, seen -> 4 * p * (1 - p) / copies(site, seen));
  }

  private double hardyWeinberg(Site site) {
    List<Seen> diploid =
        called(site).stream()
            .filter(seen -> copies(site, seen) == 2)
            .filter(seen -> site.part() != Part.X || marked[seen.person()] || seen.besideHaploids())
            .toList();
    boolean lacksCalls =
        diploid.stream()
            .anyMatch(seen -> seen.kind() == Kind.BGEN && g(seen) != seen.cell().call());
    int[] counts = new int[3];
    diploid.stream()
        .filter(seen -> !lacksCalls || seen.kind() != Kind.BGEN)
        .forEach(seen -> counts[seen.cell().call()]++);
    return HardyWeinberg.p(counts[0], counts[1], counts[2]);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
