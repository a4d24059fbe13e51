package roost.scan.results;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import roost.scan.results.Clumper.Locus;
import roost.scan.text.Place;

/** Prints which loci have come, stayed and gone between two results. */
public final class LociChanges {
  private record Line(Place lead, String text) {}

  private LociChanges() {}

  public static void print(Loci now, Loci before, OutputStream out) throws IOException {
    List<String> headers =
        Stream.concat(now.headers().stream(), before.headers().stream()).toList();
    if (headers.stream().map(PrintedRows::isOfGenes).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "One result holds gene tests and the other single variants. Compare two of a kind.");
    }
    boolean ofGenes = PrintedRows.isOfGenes(headers.getFirst());
    JointTable joint = new JointTable(headers);
    JointTable.writeLine(joint.header() + "\tCHANGE", out);
    for (String phenotype :
        Stream.concat(now.phenotypes().stream(), before.phenotypes().stream())
            .distinct()
            .toList()) {
      List<Line> lines = new ArrayList<>();
      for (Locus locus : now.of(phenotype)) {
        boolean hidden = before.phenotypes().contains(phenotype) && before.wouldLack(locus);
        String change = isIn(before, phenotype, locus) ? "\tkept" : hidden ? "\tunknown" : "\tnew";
        lines.add(new Line(locus.lead(), now.line(joint, phenotype, locus) + change));
      }
      List<Locus> lost =
          before.of(phenotype).stream().filter(locus -> !isIn(now, phenotype, locus)).toList();
      boolean scanned = now.phenotypes().contains(phenotype);
      Set<Place> tested =
          scanned && !now.isCut() ? testedLeads(now.result, phenotype, lost, ofGenes) : Set.of();
      for (Locus locus : lost) {
        String change = tested.contains(locus.lead()) ? "\tgone" : "\tunscanned";
        if (scanned && now.isCut()) {
          change = now.wouldLack(locus) ? "\tunknown" : "\tgone";
        }
        lines.add(new Line(locus.lead(), before.line(joint, phenotype, locus) + change));
      }
      lines.sort(Comparator.comparing(Line::lead));
      for (Line line : lines) {
        JointTable.writeLine(line.text, out);
      }
    }
  }

  private static boolean isIn(Loci loci, String phenotype, Locus locus) {
    return loci.of(phenotype).stream().anyMatch(other -> other.isWithin(loci.window, locus));
  }

  private static Set<Place> testedLeads(
      ScanResult result, String phenotype, List<Locus> loci, boolean ofGenes) throws IOException {
    Set<Place> tested = new HashSet<>();
    result.read(
        List.of(phenotype),
        new Query(loci.stream().map(each -> new Place.Span(each.lead(), each.lead())).toList(), 1),
        (_, row) -> {
          if (!Double.isNaN(PrintedRows.minusLog10P(row, ofGenes))) {
            tested.add(PrintedRows.place(row));
          }
        });
    return tested;
  }
}
