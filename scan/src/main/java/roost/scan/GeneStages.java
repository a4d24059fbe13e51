package roost.scan;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Finisher;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.fit.Binary;
import roost.scan.genes.Definitions;
import roost.scan.genes.GeneCount;
import roost.scan.genes.GeneOptions;
import roost.scan.genes.GeneReducer;
import roost.scan.genes.GeneStudy;
import roost.scan.genes.MemberFiles;
import roost.scan.genes.MemberWriter;
import roost.scan.genes.ModelFitter;
import roost.scan.genes.SetKey;
import roost.scan.join.VariantCount;
import roost.scan.refusals.BadFiles;
import roost.scan.rows.Budget;
import roost.scan.rows.RowTally;
import roost.scan.rows.SampleClasses;
import roost.scan.table.Table;
import roost.scan.text.ByteReader;

/**
 * The two stages of gene tests. The first takes the listed variants from the kept genotypes, and
 * fits the null models. The second shuffles them by set, so a set may span any reducers, or overlap
 * others.
 */
final class GeneStages {
  /** What the first stage knows of the summary. */
  private record Start(String input, List<PhenotypeFacts> phenotypes) {}

  /** What the first stage hands on. No user's file is likely to have such a name. */
  private static final String STUDY = "_summary.study";

  private static final String SUMMARY = "_summary.start";

  private static final String NAMES = "names listed in sets";

  /** About what a listed variant costs the second stage, for each phenotype and once. */
  private static final double SECONDS_PER_VARIANT = 2e-6;

  private static final double SECONDS_PER_VARIANT_AND_SAMPLE = 2e-10;

  /** And a set, for each phenotype. One that many batches lack costs ten times this. */
  private static final double SECONDS_PER_SET_AND_SAMPLE = 2e-9;

  private static final double SECONDS_PER_REDUCE = 0.25;

  /** About fifteen times what it costs the cluster to store and log one of a reduce's files. */
  private static final double SECONDS_PER_FILE = 0.004;

  private static final int MOST_REDUCES = 2000;
  private static final int MOST_FILES = 500_000;

  private static final Locating LOCATING = new Locating("sets");

  private final ScanOptions options;
  private final GeneOptions genes;

  /** --region chooses sets, whose variants may lie anywhere. */
  private final ScanOptions everywhere;

  private GeneStages(ScanOptions options, GeneOptions genes) {
    this.options = options;
    this.genes = genes;
    everywhere = options.in(List.of());
  }

  static List<Stage> of(ScanOptions options, GeneOptions genes) {
    GeneStages stages = new GeneStages(options, genes);
    return options.regions().isEmpty()
        ? List.of(stages.collecting(), stages.testing())
        : List.of(
            LOCATING.stage(
                options, options, context -> stages.definitions(context).neighbourhoods()),
            stages.collecting(),
            stages.testing());
  }

  private Stage collecting() {
    return new Stage(
            "variants",
            ScanJob.kept(everywhere)
                .check(context -> ScanJob.check(context, options, options))
                .reduce(this::collector)
                .inPieces(_ -> FitJob.DECODING)
                .finish(this::handOn))
        .reading(Stage.Input.JOB);
  }

  private Stage testing() {
    return new Stage(
        "sets",
        Pipeline.<Bytes, Bytes, Bytes>map(
                new MemberFiles(), Codec.BYTES, Codec.BYTES, _ -> MemberFiles::emit)
            .readReferencesOnce()
            .partition(new Partitioner.Custom<>(SetKey::partition))
            .reduce(this::tester)
            .finish(this::summarise));
  }

  private Definitions definitions(TaskContext context) throws IOException {
    return Definitions.of(context, genes, options.regions());
  }

  private Reducer<Bytes, Bytes> collector(TaskContext context) throws IOException {
    context.reserve(MatchedTable.account(context, options).withEveryCore());
    MatchedTable matched = MatchedTable.of(context, options);
    Table table = matched.table();
    List<int[]> lists = matched.lists().rows();
    // Frequencies count all who have the covariates, so none of those may be in two files.
    SampleClasses classes =
        context.shared(
            SampleClasses.class, () -> new SampleClasses(lists, table.covariates().complete()));
    MemberWriter members =
        new MemberWriter(
            definitions(context), fitter(context), options.filters().quality(), context);
    ScanOptions located =
        options.regions().isEmpty() ? everywhere : options.in(LOCATING.regions(context));
    return new ScanReducer(context, located, matched, classes, members);
  }

  private ModelFitter fitter(TaskContext context) throws IOException {
    MatchedTable matched = MatchedTable.of(context, options);
    Definitions definitions = definitions(context);
    return context.shared(
        ModelFitter.class,
        () -> new ModelFitter(matched.table(), matched.lists().rows(), definitions, context));
  }

  private String handOn(TaskContext context, Finisher.Results results) throws IOException {
    MatchedTable matched = MatchedTable.of(context, options);
    BitSet bound = new BitSet();
    InputSummary input =
        new InputSummary(
            context,
            options,
            matched,
            results,
            note -> bound.or(BitSet.valueOf(note.getSized(new Bytes()).copy())));
    Definitions definitions = definitions(context);
    long members = input.counter(GeneCount.MEMBERS.counter());
    if (members == 0) {
      throw new BadInputException(
          "%s lists none of the %d variants that the scan read and kept. Name each by its ID, or as CONTIG:POS:REF:ALT on the same genome build."
              .formatted(genes.sets(), input.counter(VariantCount.VARIANTS.counter())));
    }

    SummaryText text = new SummaryText(context);
    input.describe(text);
    describe(definitions, input, text);
    fitter(context).adjustment().ifPresent(text::note);
    List<PhenotypeFacts> facts = PhenotypeFacts.of(matched);
    BitSet tested = testable(facts, bound, input, text);
    try (DataOutputStream out = Binary.to(results.create(SUMMARY))) {
      Binary.writeTexts(List.of(text.whole().stripTrailing()), out);
      PhenotypeFacts.write(tested.stream().mapToObj(facts::get).toList(), out);
    }
    try (DataOutputStream out = Binary.to(results.create(STUDY))) {
      fitter(context).writeStudy(tested, bound, out);
    }
    results.sizeNextStage(0, reduces(matched.table(), members, definitions.sets()));
    return "";
  }

  /** Takes the phenotypes that the batch nearly determines, and says what becomes of them. */
  private static BitSet testable(
      List<PhenotypeFacts> all, BitSet bound, InputSummary input, SummaryText text)
      throws BadInputException {
    BitSet tested = new BitSet();
    tested.set(0, all.size());
    List<String> names = bound.stream().mapToObj(number -> all.get(number).name()).toList();
    if (input.counter(GeneCount.NOT_IN_ALL_BATCHES.counter()) == 0) {
      names.forEach(
          name ->
              text.note(
                  "The batch nearly determines %s. All batches list the same sites, so it is tested without adjusting for them."
                      .formatted(name)));
      return tested;
    }
    String why =
        "the batch nearly determines %s, and the batches list different sites, so no test can tell a gene from a kit. Call them jointly, or keep only the sites that all have with --extract.";
    if (names.size() == all.size()) {
      throw new BadInputException(
          "No phenotype can be tested: "
              + why.formatted(
                  String.join(
                      ", ", names.subList(0, Math.min(names.size(), BadFiles.MOST_NAMED)))));
    }
    names.forEach(
        name -> text.note("Warning: %s is left out: %s".formatted(name, why.formatted("it"))));
    tested.andNot(bound);
    return tested;
  }

  private static void describe(Definitions definitions, InputSummary input, SummaryText text) {
    text.count("Sets", definitions.sets());
    text.count("Annotations of other sets, left out", definitions.strayAnnotations());
    if (!definitions.categoriesWithoutVariants().isEmpty()) {
      text.note(
          "Warning: no annotation has these categories of the masks. Check their spelling: "
              + String.join(", ", definitions.categoriesWithoutVariants()));
    }
    for (GeneCount count : List.of(GeneCount.MEMBERS, GeneCount.UNANNOTATED)) {
      text.counted(count.counter(), "", input.counter(count.counter()));
    }
    text.count("Names listed in sets", definitions.names());
  }

  private int reduces(Table table, long members, int sets) {
    int phenotypes = table.phenotypes().size();
    double seconds =
        members
            * (SECONDS_PER_VARIANT * (phenotypes + 1)
                + SECONDS_PER_VARIANT_AND_SAMPLE * table.rows());
    seconds += SECONDS_PER_SET_AND_SAMPLE * sets * phenotypes * table.rows();
    int files = options.filesPerPart(phenotypes);
    int most = Math.min(MOST_REDUCES, MOST_FILES / files);
    double each = SECONDS_PER_REDUCE + SECONDS_PER_FILE * files;
    return Math.clamp(Math.round(seconds / each), 1, Math.min(sets, most));
  }

  private static DataInputStream handedOn(TaskContext context, String name) throws IOException {
    return Binary.from(Files.newInputStream(context.reference(name)));
  }

  private Reducer<Bytes, Bytes> tester(TaskContext context) throws IOException {
    return new GeneReducer(study(context), genes, options.filters(), options.table(), context);
  }

  private static GeneStudy study(TaskContext context) throws IOException {
    return context.shared(
        GeneStudy.class,
        () -> {
          try (DataInputStream in = handedOn(context, STUDY)) {
            context.reserve(GeneStudy.bytesFor(Files.size(context.reference(STUDY))));
            GeneStudy study =
                new GeneStudy(in, Budget.of(context), context.heap(), context::progress);
            context.reserve(study.reservation(Files.size(context.reference(STUDY))));
            return study;
          }
        });
  }

  private static Start readStart(TaskContext context) throws IOException {
    try (DataInputStream in = handedOn(context, SUMMARY)) {
      return new Start(Binary.readTexts(in).getFirst(), PhenotypeFacts.read(in));
    }
  }

  private String summarise(TaskContext context, Finisher.Results results) throws IOException {
    Start start = context.shared(Start.class, () -> readStart(context));
    RowTally tally = new RowTally(start.phenotypes().size());
    results.notes().forEach(note -> tally.add(new ByteReader().open(note, 0)));
    ToLongFunction<String> counters = name -> results.counters().getOrDefault(name, 0L);
    long tested = counters.applyAsLong(GeneCount.SETS_TESTED.counter());
    if (tested == 0) {
      throw new BadInputException(
          "No set has a variant that is in a mask of %s and rare enough for --aaf-bins. Check that %s has those categories, and names variants and sets as %s does."
              .formatted(genes.masks(), genes.annotations(), genes.sets()));
    }
    PhenotypeSummary phenotypes =
        new PhenotypeSummary(options, start.phenotypes(), tally, _ -> Optional.empty());
    phenotypes.refuseUntested();

    SummaryText text = new SummaryText(context);
    text.note(start.input());
    text.count(
        "Names listed in sets that match no variant",
        counters.applyAsLong(NAMES) - counters.applyAsLong(GeneCount.NAMES_FOUND.counter()));
    for (GeneCount reason : GeneCount.REASONS) {
      text.counted(reason.counter(), "", counters.applyAsLong(reason.counter()));
    }
    text.counted(GeneCount.SETS_TESTED.counter(), "", tested);
    phenotypes.describe(text);
    return text.saveWithParts(results);
  }
}
