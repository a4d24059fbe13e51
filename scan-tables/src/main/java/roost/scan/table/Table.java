package roost.scan.table;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.api.BadInputException;
import roost.api.TaskContext;
import roost.scan.support.Lookups;
import roost.scan.text.Names;
import roost.scan.text.SampleName;

/** The samples of the phenotype table, with the chosen phenotypes and covariates. Immutable. */
public final class Table {
  public static final int NO_ROW = -1;

  private static final int FAULTS_SHOWN = 100;

  private sealed interface Outcome {}

  private record Testable(Phenotype phenotype) implements Outcome {}

  /** It is left out, and fails no other. */
  private record Untestable(String name, String reason) implements Outcome {}

  /** The user must mend it or say how to read it, if she has named it. */
  private record Faulty(String name, String reason) implements Outcome {}

  private final TableOptions options;
  private final TableRoom room;
  private final TableFile file;
  private final SampleIds ids;
  private final List<Header> headers = new ArrayList<>();
  private final List<ListedSamples> lists = new ArrayList<>();
  private final Doubts doubts;
  private final BitSet chosen;
  private final BitSet removed;
  private final long heapLeft;
  private final Covariates covariates;
  private final List<Phenotype> phenotypes = new ArrayList<>();
  private final Map<String, String> skipped = new LinkedHashMap<>();
  private final Map<String, Long> counts = new LinkedHashMap<>();
  private final List<String> notes = new ArrayList<>();

  /**
   * Reads and checks the tables.
   *
   * @param files local copies of {@link TableOptions#paths}
   * @param scratchFolder takes the values that don't fit in their room
   */
  public static Table read(
      List<Path> files, TableOptions options, Path scratchFolder, TableRoom room)
      throws IOException {
    try (ValueStore store = new ValueStore(scratchFolder, room.values())) {
      return new Table(files, options, store, room);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private Table(List<Path> files, TableOptions options, ValueStore store, TableRoom room)
      throws IOException {
    this.room = room;
    this.options = options;
    Choice choice = new Choice(options, skipped, store, room);
    Function<String, TableFile> stored =
        path -> new TableFile(path, files.get(options.paths().indexOf(path)));
    file = stored.apply(options.path());
    Sheet sheet;
    UnaryOperator<Values> byTableRow;
    IntUnaryOperator covariateRow;
    if (options.covariateTable().equals(options.path())) {
      sheet =
          Sheet.read(
              file,
              room,
              header ->
                  !options.hasPhenotypes()
                      ? List.of()
                      : Stream.concat(
                              choice.chooseCovariates(file, header).stream(),
                              choice.choosePhenotypes(file, header).stream())
                          .toList());
      byTableRow = UnaryOperator.identity();
      covariateRow = IntUnaryOperator.identity();
      doubts = new Doubts(sheet.ids());
    } else {
      TableFile second = stored.apply(options.covariateTable());
      Sheet covariateSheet =
          Sheet.read(second, room, header -> choice.chooseCovariates(second, header));
      sheet = Sheet.read(file, room, header -> choice.choosePhenotypes(file, header));
      covariateSheet.header().refuseIfHeadedByOneOf(sheet.ids());
      sheet.header().refuseIfHeadedByOneOf(covariateSheet.ids());
      headers.add(covariateSheet.header());
      int[] rows = join(sheet, covariateSheet);
      byTableRow = values -> reordered(values, rows, store);
      covariateRow = row -> rows[row];
      doubts = new Doubts(sheet.ids());
      doubts.addIdsOf(covariateSheet, covariateRow);
    }
    choice.dropSecondIds();
    if (choice.takesAllCovariates()) {
      choice.covariates().forEach(column -> doubts.addCovariate(column, covariateRow));
    }
    doubts.addIdsOf(sheet, IntUnaryOperator.identity());
    ids = sheet.ids();
    headers.add(sheet.header());
    notes.addAll(sheet.notes());
    notes.addAll(choice.notes());
    counts.put("Rows in the table", (long) ids.size());

    chosen = kept(stored);
    String remove = options.samples().remove();
    removed = remove == null ? new BitSet() : listedIn(stored.apply(remove), /* keeps= */ false);
    chosen.andNot(removed);

    checkNamesOfCodes();
    checkAll(
        choice.covariates(),
        choice.phenotypes().stream()
            .filter(column -> !options.allPhenotypes() && !column.isEmpty())
            .toList());
    covariates = new Covariates(choice.covariates(), ids.size(), byTableRow);
    if (!covariates.complete().isEmpty()) {
      new Adjustment(covariates, covariates.complete().stream().toArray())
          .refuseCollinear(stored.apply(options.covariateTable()));
    }
    notes.addAll(covariates.describeLevels());
    addPhenotypes(
        choice.phenotypes().parallelStream().map(column -> tryPhenotype(column, _ -> true)));
    List<Column> used =
        Stream.concat(choice.phenotypes().stream(), choice.covariates().stream())
            .filter(column -> !skipped.containsKey(column.name()))
            .toList();
    noteColumns(
        "Points were read as decimal points, though they could separate thousands, in ",
        used.stream().flatMap(column -> column.doubt().stream()).toList());
    noteColumns(
        "Cells made missing by --missing-code: ",
        used.stream()
            .filter(column -> column.codedCells() > 0)
            .map(column -> "%s (%d)".formatted(column.name(), column.codedCells()))
            .toList());
    heapLeft = store.heapLeft();
  }

  /**
   * The same table, in which each phenotype has the predictions that an earlier stage prepared.
   *
   * @param modelsSamples none unless the list is a model's
   */
  public Table withPredictions(PredictionList list, TaskContext context, List<String> modelsSamples)
      throws IOException {
    Table copy = new Table(this);
    copy.addPredictions(list, context, modelsSamples);
    return copy;
  }

  private Table(Table whole) {
    chosen = whole.chosen;
    removed = whole.removed;
    options = whole.options;
    room = whole.room;
    file = whole.file;
    ids = whole.ids;
    doubts = whole.doubts;
    covariates = whole.covariates;
    heapLeft = whole.heapLeft;
    lists.addAll(whole.lists);
    headers.addAll(whole.headers);
    phenotypes.addAll(whole.phenotypes);
    skipped.putAll(whole.skipped);
    counts.putAll(whole.counts);
    notes.addAll(whole.notes);
  }

  private void addPredictions(PredictionList list, TaskContext context, List<String> modelsSamples)
      throws IOException {
    Map<String, String> unlisted = new LinkedHashMap<>();
    phenotypes.forEach(
        each -> list.whyLacks(each.name()).ifPresent(why -> unlisted.put(each.name(), why)));
    leaveOut(unlisted);
    Predictions.Opener opener = new Predictions.Opener(list, ids, context, modelsSamples);
    opener.lookUp(phenotypes.stream().map(Phenotype::name).toList());
    List<Predictions> opened = Lookups.each(phenotypes, each -> opener.open(each.name()));
    for (int i = 0; i < phenotypes.size(); i++) {
      phenotypes.set(i, phenotypes.get(i).with(opened.get(i)));
    }
  }

  /** Skips some phenotypes, each by its name and with the reason. Call it before any use. */
  public void leaveOut(Map<String, String> reasons) throws BadInputException {
    skipped.putAll(reasons);
    phenotypes.removeIf(phenotype -> reasons.containsKey(phenotype.name()));
    if (phenotypes.isEmpty() && options.hasPhenotypes()) {
      throw new BadInputException(
          options.allPhenotypes()
              ? "%s: no column can be tested as a phenotype.\n%s"
                  .formatted(file.name(), listed(whySkipped("Skipped ").toList()))
                  .strip()
              : listed(List.copyOf(skipped.values())));
    }
    if (options.allPhenotypes() || !skipped.isEmpty()) {
      counts.put("Phenotypes skipped", (long) skipped.size());
    }
  }

  private BitSet kept(Function<String, TableFile> stored) throws IOException {
    BitSet rows = new BitSet();
    rows.set(0, ids.size());
    String keep = options.samples().keep();
    if (keep != null) {
      rows.and(listedIn(stored.apply(keep), /* keeps= */ true));
      if (rows.isEmpty()) {
        throw stored
            .apply(keep)
            .error(
                "it lists no sample of %s, whose first is '%s'. Give each on a line, as IID or as FID and IID"
                    .formatted(file.name(), ids.shown(0)));
      }
    }
    return rows;
  }

  private BitSet listedIn(TableFile list, boolean keeps) throws IOException {
    ListedSamples listed = new ListedSamples(list, ids, keeps, options.hasPhenotypes());
    lists.add(listed);
    notes.addAll(listed.notes(options.hasPhenotypes() ? "the table" : TableOptions.EVERYONE));
    return listed.rows();
  }

  /**
   * Refuses a line of --keep or --remove that names nobody, but may mean one of these rows.
   *
   * @param strangers the files' samples that the table lacks, as {@link #rowsOf} takes names
   */
  public void checkLists(BitSet genotyped, Set<String> strangers) throws BadInputException {
    for (ListedSamples list : lists) {
      list.refuseLookalikes(
          genotyped,
          strangers.stream()
              .map(Table::decoded)
              .flatMap(Lookalikes::namesOf)
              .collect(Collectors.toSet()));
    }
  }

  private static SampleName decoded(String raw) {
    return SampleName.decode(Cells.decode(raw.getBytes(ISO_8859_1), 0, raw.length()));
  }

  private void checkNamesOfCodes() throws BadInputException {
    for (String name : options.missingCodes().namedColumns().toList()) {
      if (headers.stream().noneMatch(header -> header.has(name))) {
        throw file.error(
            "it has no column %s, which --missing-code or --numbers names".formatted(name));
      }
    }
  }

  private Table(Table whole, BitSet tested, Map<String, double[]> more, ValueStore store)
      throws BadInputException {
    chosen = whole.chosen;
    removed = whole.removed;
    options = whole.options;
    room = whole.room;
    file = whole.file;
    ids = whole.ids;
    doubts = whole.doubts;
    headers.addAll(whole.headers);
    covariates = whole.covariates.plus(more, store);
    skipped.putAll(whole.skipped);
    counts.putAll(whole.counts);
    notes.addAll(whole.notes);
    addPhenotypes(
        whole.phenotypes.parallelStream()
            .map(each -> retry(each, tested, !more.isEmpty()))
            .map(each -> narrow(each, tested, store)));
    if (options.rankNormal()) {
      notes.add("Linear phenotypes were replaced by the normal quantiles of their ranks");
    }
    heapLeft = store.heapLeft();
  }

  private Outcome narrow(Outcome outcome, BitSet tested, ValueStore store) {
    if (!(outcome instanceof Testable(Phenotype whole))) {
      return outcome;
    }
    Phenotype adjusted = whole.adjustedAmong(tested, covariates);
    Phenotype narrowed = options.rankNormal() ? adjusted.rankNormalAmong(tested, store) : adjusted;
    return narrowed
        .whyUntestableAmong(tested, covariates, options.minCases())
        .<Outcome>map(why -> new Untestable(narrowed.name(), why))
        .orElse(new Testable(narrowed));
  }

  private Outcome retry(Phenotype phenotype, BitSet genotyped, boolean moreCovariates) {
    Column column = phenotype.column();
    if (options.allPhenotypes() && doubts.repeatsIds(column, genotyped, row -> row)) {
      return new Untestable(
          column.name(), "In the rows that have genotypes, it only repeats the ids.");
    }
    boolean recoded = phenotype.isRecodedAmong(genotyped::get);
    if (!recoded && !moreCovariates) {
      return new Testable(phenotype);
    }
    Outcome anew = tryPhenotype(column, row -> !recoded || genotyped.get(row));
    Predictions predictions = phenotype.predictions();
    return predictions != null && anew instanceof Testable(Phenotype found)
        ? new Testable(found.with(predictions))
        : anew;
  }

  /**
   * The table as it is tested, in which no row without genotypes hides what a column holds.
   *
   * @param genotyped also those that are not {@link #chosen}
   * @param scratchFolder takes the values that don't fit in their room
   */
  public Table among(BitSet genotyped, Path scratchFolder) throws IOException {
    return among(genotyped, Map.of(), scratchFolder);
  }

  /** The same with more covariates, each by its name and with a value or NaN for every row. */
  public Table among(BitSet genotyped, Map<String, double[]> more, Path scratchFolder)
      throws IOException {
    doubts.settle(genotyped);
    BitSet tested = (BitSet) genotyped.clone();
    tested.and(chosen);
    if (tested.isEmpty()) {
      throw file.error(
          "--keep and --remove leave none of its %d samples that have genotypes. Check the lists"
              .formatted(genotyped.cardinality()));
    }
    try (ValueStore store = new ValueStore(scratchFolder, heapLeft)) {
      return new Table(this, tested, more, store);
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void noteColumns(String start, List<String> columns) {
    if (!columns.isEmpty()) {
      int shown = Math.min(columns.size(), FAULTS_SHOWN);
      notes.add(
          start
              + String.join(", ", columns.subList(0, shown))
              + (shown == columns.size()
                  ? ""
                  : " and %d more columns".formatted(columns.size() - shown)));
    }
  }

  /** Gives each row's place in the second table. */
  private int[] join(Sheet sheet, Sheet second) throws BadInputException {
    SampleIds own = sheet.ids();
    int[] rows = own.join(second.ids());
    long shared = Arrays.stream(rows).filter(row -> row != NO_ROW).count();
    if (shared == 0) {
      throw second
          .file()
          .error(
              "none of its ids, such as '%s', is in %s, whose first is '%s'. Ids must match exactly"
                  .formatted(second.ids().shown(0), sheet.file().name(), own.shown(0)));
    }

    notes.addAll(second.notes());
    counts.put("Rows in the phenotype table only, left out", own.size() - shared);
    counts.put("Rows in the covariate table only, left out", second.ids().size() - shared);
    return rows;
  }

  private static Values reordered(Values values, int[] rows, ValueStore store) {
    return Values.of(
        store,
        Arrays.stream(rows)
            .mapToDouble(row -> row == NO_ROW ? Double.NaN : values.get(row))
            .toArray());
  }

  private static void checkAll(List<Column> covariates, List<Column> phenotypes)
      throws BadInputException {
    List<String> faults =
        Stream.concat(phenotypes.stream(), covariates.stream()).toList().parallelStream()
            .flatMap(Table::faultOf)
            .toList();
    if (!faults.isEmpty()) {
      throw new BadInputException(listed(faults));
    }
  }

  private static Stream<String> faultOf(Column column) {
    try {
      column.check();
      return Stream.empty();
    } catch (BadInputException e) {
      return Stream.of(String.valueOf(e.getMessage()));
    }
  }

  private void addPhenotypes(Stream<Outcome> outcomes) throws BadInputException {
    AtomicInteger testable = new AtomicInteger();
    long most = room.mostPhenotypes(rows());
    // Those past the limit are only counted, so that they can't use up the heap.
    List<Outcome> held =
        outcomes
            .filter(each -> !(each instanceof Testable) || testable.incrementAndGet() <= most)
            .toList();
    room.checkPhenotypes(testable.get(), rows());
    Map<String, String> reasons = new LinkedHashMap<>();
    for (Outcome outcome : held) {
      switch (outcome) {
        case Testable(Phenotype phenotype) -> phenotypes.add(phenotype);
        case Untestable(String name, String reason) -> reasons.put(name, reason);
        case Faulty(String name, String reason) -> reasons.put(name, reason);
      }
    }
    if (!options.allPhenotypes() && held.stream().anyMatch(each -> each instanceof Faulty)) {
      throw new BadInputException(listed(List.copyOf(reasons.values())));
    }
    leaveOut(reasons);
  }

  private Stream<String> whySkipped(String start) {
    return skipped.entrySet().stream()
        .map(column -> "%s%s: %s".formatted(start, column.getKey(), column.getValue()));
  }

  private Outcome tryPhenotype(Column column, IntPredicate deciding) {
    try {
      return new Testable(new Phenotype(column, covariates, options.zeroOneTwo(), deciding));
    } catch (Phenotype.Untestable e) {
      return new Untestable(column.name(), String.valueOf(e.getMessage()));
    } catch (BadInputException e) {
      String reason = String.valueOf(e.getMessage());
      return column.isEmpty()
          ? new Untestable(column.name(), reason)
          : new Faulty(column.name(), reason);
    }
  }

  private static String listed(List<String> faults) {
    int shown = Math.min(faults.size(), FAULTS_SHOWN);
    return String.join("\n", faults.subList(0, shown))
        + (shown == faults.size()
            ? ""
            : "\n%d more columns have faults.".formatted(faults.size() - shown));
  }

  public int rows() {
    return ids.size();
  }

  /** About what its ids and values take, without the phenotypes' sets of rows. */
  public long heapBytes() {
    return ids.heapBytes() + room.values() - Math.max(0, heapLeft) + ValueStore.SLAB_BYTES;
  }

  /**
   * The row of each sample of a genotype file, or {@link #NO_ROW}. Two may have one row, since a
   * VCF's id may be an IID or a FID_IID.
   *
   * @param names {@link SampleName#encode coded}, as {@link Names raw} strings
   */
  public int[] rowsOf(List<String> names, String path) throws IOException {
    List<SampleName> samples = names.parallelStream().map(Table::decoded).toList();
    BatchSamples batch = new BatchSamples(ids, samples, path);
    return SampleIds.inParallel(samples.size(), column -> rowOf(samples.get(column), batch));
  }

  private int rowOf(SampleName sample, BatchSamples batch) throws BadInputException {
    int row = batch.rowOf(sample);
    if (row == NO_ROW) {
      for (Header header : headers) {
        header.refuseIfHeadedBy(sample.id());
      }
    }
    return row;
  }

  /**
   * The row of each sample that has predictions, or {@link #NO_ROW}.
   *
   * @param areFull whether each name is known to be a FID_IID
   */
  public int[] rowsOfPredicted(List<String> names, boolean areFull, String path)
      throws BadInputException {
    return PredictedSamples.rows(ids, names, areFull, path);
  }

  /** Its IID, or its FID_IID where several families have that. */
  public String uniqueId(int row) {
    return ids.isRepeated(iid(row)) ? fullId(row) : iid(row);
  }

  public String iid(int row) {
    return ids.id(row);
  }

  /** FID_IID, with 0 where there is no FID. */
  public String fullId(int row) {
    return ids.full(row);
  }

  public String shownId(int row) {
    return ids.shown(row);
  }

  /** The rows that --keep and --remove leave. Not to be changed. */
  public BitSet chosen() {
    return chosen;
  }

  /** The rows that --remove lists. Not to be changed. */
  public BitSet removed() {
    return removed;
  }

  /** See {@link TableOptions#studentP}. */
  public boolean studentP() {
    return options.studentP();
  }

  public List<Phenotype> phenotypes() {
    return Collections.unmodifiableList(phenotypes);
  }

  /** Whether each phenotype's rows go to a folder of their own. */
  public boolean hasFolders() {
    return options.hasFolders(phenotypes.size());
  }

  public Covariates covariates() {
    return covariates;
  }

  /** The phenotypes that were left out, each with the reason. */
  public Map<String, String> skipped() {
    return Collections.unmodifiableMap(skipped);
  }

  /** Counts for the summary, by label. */
  public Map<String, Long> counts() {
    return Collections.unmodifiableMap(counts);
  }

  /** Lines for the summary: warnings, each covariate's levels, and the skipped phenotypes. */
  public List<String> notes() {
    return Stream.concat(notes.stream(), whySkipped("Warning: skipped ")).toList();
  }
}
