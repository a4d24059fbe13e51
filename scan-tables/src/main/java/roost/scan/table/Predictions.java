package roost.scan.table;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntToDoubleFunction;
import java.util.regex.Pattern;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.support.Indexes;
import roost.scan.text.Contigs;

/**
 * One phenotype's predictions from the other contigs, matched with the table. A contig's are
 * fetched when they are needed. Immutable.
 */
public final class Predictions {
  /** Those for one contig, by row of the table. */
  public static final class Line {
    private final Values values;

    private Line(Values values) {
      this.values = values;
    }

    /** A new array with those of some rows. */
    public double[] of(int[] rows) {
      return values.get(rows);
    }

    /** The same, read one at a time. */
    public IntToDoubleFunction byPlaceIn(int[] rows) {
      return place -> values.get(rows[place]);
    }
  }

  /** Holds lines: on the heap while there is room, and then in a mapped file. Thread-safe. */
  public static final class Lines implements Closeable {
    private final ValueStore store;

    public Lines(Path folder, long heapBytes) {
      store = new ValueStore(folder, heapBytes);
    }

    /** Raises {@link UncheckedIOException} if the file fails. */
    public Line add(double[] byRow) {
      return new Line(Values.of(store, byRow));
    }

    public long bytes() {
      return store.bytes();
    }

    /** They stay readable. */
    @Override
    public void close() throws IOException {
      store.close();
    }
  }

  /** Some samples' predictions, and the table's row for each. */
  private record Part(PredictionFile file, Matched samples) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Matched(int[] rowOfColumn, BitSet rows) {}

  /** Opens the files of one list. Those with the same samples are matched once. */
  static final class Opener {
    private final PredictionList list;
    private final SampleIds ids;
    private final TaskContext context;
    private final List<String> modelsSamples;
    private final Map<Long, List<Matched>> byDigest = new HashMap<>();

    Opener(PredictionList list, SampleIds ids, TaskContext context, List<String> modelsSamples) {
      this.list = list;
      this.ids = ids;
      this.context = context;
      this.modelsSamples = modelsSamples;
    }

    /** Spares the leader a request for each file, from every worker. */
    void lookUp(List<String> phenotypes) throws IOException {
      context.lookUp(
          list.isModel() ? phenotypes.stream().map(this::modelsFile).toList() : List.of(),
          phenotypes.stream().map(list.phenotypes()::indexOf).map(PredictionFile::nameOf).toList());
    }

    private String modelsFile(String phenotype) {
      return list.beside(PredictionList.binaryName(phenotype));
    }

    Predictions open(String phenotype) throws IOException {
      int place = list.phenotypes().indexOf(phenotype);
      String path = list.files().get(place);
      PredictionFile file = PredictionFile.temporary(place, context);
      List<Matched> matched = match(path, file);
      List<Part> parts = new ArrayList<>(List.of(new Part(file, matched.getFirst())));
      if (file.addsToModel()) {
        parts.add(
            new Part(PredictionFile.ofModel(modelsFile(phenotype), context), matched.getLast()));
      }
      Predictions predictions = new Predictions(path, parts, ids.size());
      if (predictions.predicted.isEmpty()) {
        throw new BadInputException(
            "%s: it has predictions for none of the table's samples, such as '%s'. Its header must name them FID_IID."
                .formatted(path, ids.shown(0)));
      }
      return predictions;
    }

    /** The file's samples, and then those of the model that it adds to. Names compete for rows. */
    private synchronized List<Matched> match(String path, PredictionFile file) throws IOException {
      List<Matched> matched = byDigest.get(file.digest());
      if (matched == null) {
        List<String> names = new ArrayList<>(file.addsToModel() ? modelsSamples : List.of());
        int models = names.size();
        names.addAll(file.samples(context));
        int[] rows = PredictedSamples.rows(ids, names, list.isModel(), path);
        matched = List.of(matched(rows, models, rows.length), matched(rows, 0, models));
        byDigest.put(file.digest(), matched);
      }
      return matched;
    }

    private static Matched matched(int[] rows, int from, int to) {
      Matched matched = new Matched(Arrays.copyOfRange(rows, from, to), new BitSet());
      Arrays.stream(rows, from, to).filter(row -> row != Table.NO_ROW).forEach(matched.rows::set);
      return matched;
    }
  }

  /** The alternate loci and patches of GRCh37 and GRCh38, as GenBank and Ensembl name them. */
  private static final Pattern ALTERNATE_LOCUS =
      Pattern.compile(
          "GL000209\\.2|(?!KI270(880|881|913))" // Those three are on X.
              + "(GL00025[0-8]|KI270(75[89]|7[6-9]\\d|8\\d\\d|9[0-3]\\d)|KV5752(4[3-9]|[56]\\d)"
              + "|(GL(3394|3835|5829|8778|9497)|JH(1591|5911|6360|7204|806[56])|KB(0216|6636)"
              + "|KE332[45]|KN(1964|5383)|KQ(0313|0900|4583|7597|9832)|KV(7661|8807)"
              + "|KZ(2089|5591)|ML1433|MU2733)\\d\\d)(\\.\\d+)?"
              + "|(CHR_)?(HSCHR\\d.*|HG\\d.*_PATCH)");

  /**
   * Chromosomes 1 to 22 spelt out, and as RefSeq and GenBank number them in GRCh37, GRCh38 and T2T.
   */
  private static final Pattern AUTOSOME =
      Pattern.compile(
          "(?i)(c|ch|chr|chrom|chromosome|hs|hsa)?[ _.-]?0*([1-9]|1\\d|2[0-2])"
              + "|(.*\\||chr)?(NC_0000(0[1-9]|1\\d|2[0-2])|CM000(66[3-9]|67\\d|68[0-4])"
              + "|NC_0609(2[5-9]|3\\d|4[0-6])|CP0682(5[6-9]|6\\d|7[0-7]))([.|].*)?");

  private final String path;
  private final List<Part> parts;
  private final int rows;
  private final BitSet predicted = new BitSet();

  /** The first part is the scan's own. */
  private Predictions(String path, List<Part> parts, int rows) {
    this.path = path;
    this.parts = parts;
    this.rows = rows;
    for (Part part : parts) {
      predicted.or(part.samples.rows);
      part.file.lacking().stream()
          .map(column -> part.samples.rowOfColumn[column])
          .filter(row -> row != Table.NO_ROW)
          .forEach(predicted::clear);
    }
  }

  /** The number of the line for a contig's {@link Contigs code}. The last serves all others. */
  public static int lineOf(int contig) {
    return Math.min(contig, Contigs.X);
  }

  /** The last line would hold the effects of such a contig's own variants. */
  public static void refuseIfAutosome(String otherContig) throws BadInputException {
    if (ALTERNATE_LOCUS.matcher(otherContig).matches()) {
      throw new BadInputException(
          "The contig %s is an alternate locus or a patch, and needs its chromosome's predictions. Name it as UCSC does, such as chr6_GL000251v2_alt, in any file of sets and in the genotypes, as with bcftools annotate --rename-chrs. Or leave it out with --region."
              .formatted(otherContig));
    }
    if (AUTOSOME.matcher(otherContig).matches()) {
      throw new BadInputException(
          "The contig %s is one of the chromosomes 1 to 22, and predictions know those only as 1 or chr1 and so on. Rename it in any file of sets, and in the genotypes, as with bcftools annotate --rename-chrs."
              .formatted(otherContig));
    }
  }

  /** Finds the files for a line of all phenotypes, and refuses the first that lacks it. */
  public static void prepareLine(List<Phenotype> phenotypes, int number, TaskContext context)
      throws IOException {
    List<PredictionFile> files = new ArrayList<>();
    for (Phenotype phenotype : phenotypes) {
      Predictions own = phenotype.predictions();
      if (own != null) {
        own.require(number);
        own.parts.forEach(part -> files.add(part.file));
      }
    }
    PredictionFile.lookUp(files, context);
  }

  private void require(int number) throws BadInputException {
    if (!parts.getFirst().file.hasLine(number)) {
      throw new BadInputException(
          "%s: it has no line %d, which the scan's variants need. Add it, or give --region."
              .formatted(path, number));
    }
  }

  /** Fetches a line for some rows of the table. Fails as {@link #line} does. */
  public double[] of(int[] chosen, int number, TaskContext context) {
    return Indexes.pick(line(number, context), chosen);
  }

  /** Fetches a line, by row of the table. A failure to read is unchecked. */
  public double[] line(int number, TaskContext context) {
    double[] all = new double[rows];
    try {
      require(number);
      for (Part part : parts) {
        double[] values = part.file.line(number, context);
        int[] rowOfColumn = part.samples.rowOfColumn;
        for (int column = 0; column < values.length; column++) {
          if (rowOfColumn[column] != Table.NO_ROW) {
            all[rowOfColumn[column]] = values[column];
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    context.progress();
    return all;
  }

  /** The scan's covariates that the fit lacked, and that explain some of the predictions. */
  public List<AddedCovariate> added() {
    return parts.getFirst().file.added();
  }

  /** For the summary. */
  public Optional<String> noteOnAdded() {
    return added().isEmpty()
        ? Optional.empty()
        : Optional.of(
            "Warning: the predictions go with %s, so the fit seems to have lacked %s. The scan guards against false hits, which costs power. Fit again with the scan's covariates"
                .formatted(
                    String.join(", ", added().stream().map(AddedCovariate::name).toList()),
                    added().size() == 1 ? "it" : "them"));
  }

  EffectScales scales() {
    return parts.getFirst().file.scales();
  }

  /** The rows that have a prediction in every line. */
  BitSet predicted() {
    return predicted;
  }
}
