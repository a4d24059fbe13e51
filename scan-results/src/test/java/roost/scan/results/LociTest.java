package roost.scan.results;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import roost.scan.support.StoredFile;
import roost.scan.text.Place;

class LociTest {
  private static final Query HITS = new Query(Query.ALL.spans(), 5e-8);
  private static final String HEADER = "#CHROM\tPOS\tID\tREF\tALT\tA1\tOBS_CT\tBETA\tSE\tT_STAT\tP";

  private record Hit(Place place, double score) {}

  @Test
  void lociAreThoseOfTakingTheBestHitAgainAndAgain() {
    Random random = new Random(1);
    for (int trial = 0; trial < 500; trial++) {
      int window = random.nextInt(30);
      List<Hit> hits = new ArrayList<>();
      for (int i = random.nextInt(80); i > 0; i--) {
        hits.add(
            new Hit(
                new Place(1 + random.nextInt(2), "", 1 + random.nextInt(300)), random.nextInt(20)));
      }
      hits.sort(Comparator.comparing(Hit::place));
      Clumper clumper = new Clumper(window);
      hits.forEach(hit -> clumper.add(hit.place, hit.score, ""));

      List<Clumper.Locus> loci = new ArrayList<>();
      hits.sort(Comparator.comparingDouble(each -> -each.score));
      while (!hits.isEmpty()) {
        Hit lead = hits.getFirst();
        List<Hit> taken =
            hits.stream()
                .filter(hit -> hit.place.sharesContig(lead.place))
                .filter(hit -> Math.abs(lead.place.position() - hit.place.position()) <= window)
                .toList();
        var span = taken.stream().mapToLong(hit -> hit.place.position()).summaryStatistics();
        loci.add(new Clumper.Locus(lead.place, lead.score, "", span.getMin(), span.getMax()));
        hits.removeAll(taken);
      }
      loci.sort(Comparator.comparing(Clumper.Locus::lead));
      assertThat(clumper.finish()).isEqualTo(loci);
    }
  }

  @Test
  void changesTellASignalThatWentFromOneThatWasNotScanned() throws IOException {
    Loci before =
        lociOf(
            1,
            "",
            Map.of(
                "A", "1:1000:1e-9 2:1000:1e-400 3:1000:1e-9 4:1000:1e-9",
                "DROPPED", "1:5:1e-20"));
    Map<String, String> later =
        Map.of(
            "A", "1:1000:0.001 1:1400:1e-8 1:1450:5e-8 2:1000:5.1e-08 4:1000:NA 5:7:5e-08",
            "ADDED", "1:5:1e-20");

    assertThat(changes(lociOf(1, "\tN", later), before))
        .containsExactly(
            "PHENO CHROM POS P PROVISIONAL_REF CHANGE",
            "A 1 1400 1e-8 N kept",
            "A 2 1000 1e-400 NA gone",
            "A 3 1000 1e-9 NA unscanned",
            "A 4 1000 1e-9 NA unscanned",
            "A 5 7 5e-08 N new",
            "ADDED 1 5 1e-20 N new",
            "DROPPED 1 5 1e-20 NA unscanned");
    assertThat(changes(lociOf(0.01, "\tN", later), before))
        .contains("A 3 1000 1e-9 NA gone", "DROPPED 1 5 1e-20 NA unscanned");
  }

  @Test
  void eachUnplacedProbeIsALocus() throws IOException {
    assertThat(lociOf(1, "", Map.of("A", "1:0:1e-20 1:0:1e-9 1:5:1e-9")).of("A")).hasSize(3);
  }

  @Test
  void aLocusThatAStricterLimitWouldHideHasNotChanged() throws IOException {
    Loci whole = lociOf(1, "", Map.of("A", "1:5:1e-20 2:5:1e-9 3:5:1e-11"));
    Loci cut = lociOf(1e-11, "", Map.of("A", "1:5:1e-20"));

    assertThat(changes(cut, whole))
        .endsWith("A 1 5 1e-20 kept", "A 2 5 1e-9 unknown", "A 3 5 1e-11 gone");
    assertThat(changes(whole, cut))
        .endsWith("A 1 5 1e-20 kept", "A 2 5 1e-9 unknown", "A 3 5 1e-11 new");
  }

  private static List<String> changes(Loci now, Loci before) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    LociChanges.print(now, before, out);
    return out.toString(UTF_8)
        .lines()
        .map(
            line -> line.replaceFirst("^((?:[^\t]*\t){3})(?:[^\t]*\t){8}", "$1").replace('\t', ' '))
        .toList();
  }

  /** Each row is CONTIG:POSITION:P. */
  private static Loci lociOf(double limit, String refCell, Map<String, String> rows)
      throws IOException {
    Map<String, List<StoredFile>> tables = new HashMap<>();
    rows.forEach(
        (phenotype, list) -> {
          String text =
              HEADER
                  + (refCell.isEmpty() ? "\n" : "\tPROVISIONAL_REF\n")
                  + list.replaceAll(
                      "(\\w+):(\\d+):(\\S+) ?",
                      "$1\t$2\t.\tA\tC\tC\t9\t1\t1\t1\t$3" + refCell + "\n");
          tables.put(phenotype, List.of(Stored.file(text.getBytes(UTF_8), new AtomicLong())));
        });
    ScanResult result = new TextResult(tables);
    return Loci.find(result, result.phenotypes(), HITS, 500, limit);
  }
}
