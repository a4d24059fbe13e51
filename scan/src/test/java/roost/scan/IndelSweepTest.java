package roost.scan;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.scan.MemoryJob.Plan;

/**
 * A repeat's insertion and deletion in three batches, under every kind of ID and order of alleles.
 * Each row must be one true variant in some of the batches, whose sizes tell which.
 */
class IndelSweepTest extends ScanFixture {
  private enum Ids {
    SPELT,
    SORTED,
    ONE_RSID,
    TWO_RSIDS
  }

  /** What one batch has of the insertion, which is variant 0, or of the deletion. */
  private record Truth(int variant, int batch, long called, long longer) {}

  /**
   * @param whole whether each variant must have one row, with all its batches
   */
  private record Site(String label, boolean whole, List<Truth> truths) {}

  private static final int[] SIZES = {500, 1000, 2000};
  private static final List<String> ALLELES = List.of("C CA", "CA C");
  private static final List<String> CALLS = List.of("0/0", "0/1", "1/1");
  private static final int MISSING = -1;

  private final Random random = new Random(1);
  private final List<Site> sites = new ArrayList<>();
  private final List<List<String>> records =
      List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
  private String writers = "";

  /** A batch knows REF (v), or only keeps it (k), has it last (g), or takes the commoner (b). */
  @ParameterizedTest
  @ValueSource(strings = {"vkk", "vgg", "vbb", "kkk", "bbb", "bgk", "bbv", "gvk"})
  void everyRowIsOneVariant(String writers) throws IOException {
    this.writers = writers;
    for (Ids ids : Ids.values()) {
      addLoneIndels(ids);
      addRepeats(ids);
    }
    write();

    Map<Integer, List<List<String>>> rows =
        Scans.rows(run(Plan.SIMPLE).table("")).stream()
            .collect(groupingBy(row -> Integer.parseInt(row.get(1)) - 1));
    assertThat(IntStream.range(0, sites.size()))
        .filteredOn(i -> !areRight(rows.getOrDefault(i, List.of()), sites.get(i)))
        .extracting(i -> sites.get(i).label())
        .isEmpty();
  }

  private void addLoneIndels(Ids ids) {
    for (String listed : List.of("0,0,0", "1,1,1")) {
      for (double[] shares :
          new double[][] {
            {.01, .01, .01}, {.5, .5, .5}, {.45, .55, 0}, {.45, .95, 0}, {.05, .55, 1}, {1, .6, .1}
          }) {
        double[] none = new double[3];
        boolean inserted = listed.startsWith("0");
        boolean whole = shares[0] == shares[2];
        add(ids, listed, inserted ? shares : none, inserted ? none : shares, false, whole);
      }
    }
    double[] ancestries = {.05, .3, .15};
    boolean whole = !writers.equals("bgk");
    add(ids, "0,0,0", ancestries, new double[3], false, whole);
  }

  private void addRepeats(Ids ids) {
    for (double[] shares :
        new double[][] {{.005, .004}, {.1, .05}, {.2, .15}, {.3, .2}, {.4, .35}}) {
      double[] insertion = {shares[0], shares[0], shares[0]};
      double[] deletion = {shares[1], shares[1], shares[1]};
      for (boolean exclusive : List.of(false, true)) {
        add(ids, "0,01,01", insertion, deletion, exclusive, false);
        add(ids, "1,01,", insertion, deletion, exclusive, false);
        add(ids, "01,01,01", insertion, deletion, exclusive, true);
      }
      // Otherwise these are the bytes of one indel in two populations.
      if (shares[0] + shares[1] < 0.5) {
        add(ids, "0,1,", insertion, deletion, false, false);
      }
    }
  }

  /**
   * @param listed each batch's variants
   * @param exclusive whether a record has no call for the other's carriers
   */
  private void add(
      Ids ids,
      String listed,
      double[] insertion,
      double[] deletion,
      boolean exclusive,
      boolean whole) {
    int position = sites.size() + 1;
    List<Truth> truths = new ArrayList<>();
    for (int batch = 0; batch < SIZES.length; batch++) {
      int[][] copies = draw(SIZES[batch], insertion[batch], deletion[batch]);
      for (int variant : listed.split(",", -1)[batch].chars().map(c -> c - '0').toArray()) {
        int[] calls = new int[SIZES[batch]];
        Arrays.setAll(
            calls, i -> exclusive && copies[1 - variant][i] > 0 ? MISSING : copies[variant][i]);
        var called = Arrays.stream(calls).filter(g -> g != MISSING).summaryStatistics();
        long longer = variant == 0 ? called.getSum() : 2 * called.getCount() - called.getSum();
        truths.add(new Truth(variant, batch, called.getCount(), longer));
        char writer = writers.charAt(batch);
        boolean turned = writer == 'g' || (writer == 'b' && called.getAverage() > 1);
        String record =
            "1 %d %s %s . . %s GT %s"
                .formatted(
                    position,
                    id(ids, position, variant),
                    ALLELES.get(turned ? 1 - variant : variant),
                    writer == 'v' ? "." : "PR",
                    spelt(calls, turned));
        records.get(batch).add(record);
      }
    }
    String label = ids + " " + listed + Arrays.toString(insertion) + Arrays.toString(deletion);
    sites.add(new Site(label, whole, truths));
  }

  private int[][] draw(int samples, double insertion, double deletion) {
    int[][] copies = new int[2][samples];
    for (int copy = 0; copy < 2 * samples; copy++) {
      double drawn = random.nextDouble();
      if (drawn < insertion + deletion) {
        copies[drawn < insertion ? 0 : 1][copy / 2]++;
      }
    }
    return copies;
  }

  private static String spelt(int[] calls, boolean turned) {
    return Arrays.stream(calls)
        .mapToObj(g -> g == MISSING ? "./." : CALLS.get(turned ? 2 - g : g))
        .collect(joining(" "));
  }

  private static String id(Ids ids, int position, int variant) {
    return switch (ids) {
      case SPELT -> "1:" + position + ":" + ALLELES.get(variant).replace(' ', ':');
      case SORTED -> "1:" + position + ":C:CA";
      case ONE_RSID -> "rs" + 2 * position;
      case TWO_RSIDS -> "rs" + (2 * position + variant);
    };
  }

  private void write() {
    StringBuilder text = new StringBuilder("IID Y\n");
    for (int batch = 0; batch < SIZES.length; batch++) {
      List<String> samples =
          IntStream.range(SIZES[batch], 2 * SIZES[batch]).mapToObj(i -> "S" + i).toList();
      samples.forEach(id -> text.append(id + " " + random.nextGaussian() + "\n"));
      file(
          batch + ".vcf",
          vcf(String.join(" ", samples), records.get(batch).toArray(String[]::new)));
    }
    table = text.toString();
  }

  private static boolean areRight(List<List<String>> rows, Site site) {
    long called = rows.stream().mapToLong(row -> Long.parseLong(row.get(Scans.OBS_CT))).sum();
    boolean whole =
        rows.size() == site.truths().stream().map(Truth::variant).distinct().count()
            && called == site.truths().stream().mapToLong(Truth::called).sum();
    return (whole || !site.whole()) && rows.stream().allMatch(row -> isOneVariant(row, site));
  }

  private static boolean isOneVariant(List<String> row, Site site) {
    double alt = Double.parseDouble(row.get(Scans.A1_FREQ));
    double share = row.get(4).equals("CA") ? alt : 1 - alt;
    for (int variant = 0; variant < 2; variant++) {
      for (int batches = 1; batches < 1 << SIZES.length; batches++) {
        long called = 0;
        long longer = 0;
        for (Truth truth : site.truths()) {
          if (truth.variant() == variant && (batches & (1 << truth.batch())) != 0) {
            called += truth.called();
            longer += truth.longer();
          }
        }
        if (called == Long.parseLong(row.get(Scans.OBS_CT))
            && Math.abs(longer / (2.0 * called) - share) < 2e-6) {
          return true;
        }
      }
    }
    return false;
  }
}
