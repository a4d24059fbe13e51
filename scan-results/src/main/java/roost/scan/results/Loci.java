package roost.scan.results;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.OutputStream;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import roost.scan.results.Clumper.Locus;

/** The lead rows of some of a result's phenotypes. */
public final class Loci {
  /** One phenotype's, in order, and the header of their rows. */
  record Table(String header, List<Locus> loci) {}

  final ScanResult result;
  final long window;

  /** Below 1, a scan's --max-p has cut the result there. NaN stands for an unknown limit. */
  private final double completeUpTo;

  private final double maxP;
  final SequencedMap<String, Table> tables = new LinkedHashMap<>();

  private Loci(ScanResult result, long window, double maxP, double completeUpTo) {
    this.maxP = maxP;
    this.completeUpTo = completeUpTo;
    this.result = result;
    this.window = window;
  }

  /** The query's rows are the hits. */
  public static Loci find(
      ScanResult result, List<String> phenotypes, Query query, long window, double completeUpTo)
      throws IOException {
    Loci found = new Loci(result, window, query.maxP(), completeUpTo);
    if (phenotypes.isEmpty()) {
      return found;
    }
    List<String> headers = JointTable.headersOf(result, phenotypes);
    boolean ofGenes = PrintedRows.isOfGenes(headers.getFirst());
    List<Clumper> clumpers = phenotypes.stream().map(_ -> new Clumper(window)).toList();
    result.read(
        phenotypes,
        query,
        (phenotype, row) -> {
          double score = PrintedRows.minusLog10P(row, ofGenes);
          if (!Double.isNaN(score)) {
            clumpers.get(phenotype).add(PrintedRows.place(row), score, row);
          }
        });
    for (int i = 0; i < phenotypes.size(); i++) {
      found.tables.put(phenotypes.get(i), new Table(headers.get(i), clumpers.get(i).finish()));
    }
    return found;
  }

  public Set<String> phenotypes() {
    return tables.keySet();
  }

  /** Whether it lacks rows of variants that were tested. */
  boolean isCut() {
    return completeUpTo != 1;
  }

  /** Whether some of those rows are hits. */
  public boolean lacksHits() {
    return completeUpTo < maxP;
  }

  /** Whether another result's locus would be missing here even if nothing had changed. */
  boolean wouldLack(Locus locus) {
    return lacksHits() && !Query.isAtMost(locus.score(), completeUpTo);
  }

  List<String> headers() {
    return tables.values().stream().map(Table::header).toList();
  }

  /** None for a phenotype that it lacks. */
  List<Locus> of(String phenotype) {
    Table table = tables.get(phenotype);
    return table == null ? List.of() : table.loci;
  }

  String line(JointTable joint, String phenotype, Locus locus) {
    return joint
        .layoutOf(phenotype, requireNonNull(tables.get(phenotype)).header)
        .apply(locus.row());
  }

  public void print(OutputStream out) throws IOException {
    JointTable joint = new JointTable(headers());
    JointTable.writeLine(joint.header(), out);
    for (String phenotype : phenotypes()) {
      for (Locus locus : of(phenotype)) {
        JointTable.writeLine(line(joint, phenotype, locus), out);
      }
    }
  }
}
