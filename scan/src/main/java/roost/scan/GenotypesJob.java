package roost.scan;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.PerTask;
import roost.api.Pipeline;
import roost.api.ReduceCost;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.joined.Columns;
import roost.scan.joined.Contents;
import roost.scan.joined.Form;
import roost.scan.joined.JoinedVariants;
import roost.scan.joined.People;
import roost.scan.rows.SampleClasses;
import roost.scan.rows.VariantSink;
import roost.scan.table.Table;
import roost.scan.table.TableOptions;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Writes the joined genotypes. Its arguments are a scan's and then the {@link Form}, and its maps
 * are a scan's.
 *
 * <p>The first stage makes a table of everyone in the files, with which the others join as a scan
 * does. One counts the variants, since a header must tell of them. The last writes one part, whose
 * pieces the log joins into whole files.
 */
public final class GenotypesJob implements SharesScanMaps {
  private static final String CONTENTS = "the variants to write";
  private static final ReduceCost NOTHING = new ReduceCost(Duration.ofMillis(5), 0.01, 1);

  /** A rare variant has few kept bytes, and a call is written for every sample. */
  private static final ReduceCost WRITING = new ReduceCost(Duration.ofMillis(20), 500, 3);

  @Override
  public List<Stage> stages(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    Form form = Form.valueOf(args.getLast());
    List<Stage> stages = new ArrayList<>();
    stages.add(
        stage(
            "list samples",
            ScanJob.kept(options)
                .check(options::readListedVariants)
                .reduce(_ -> new Idle())
                .inPieces(_ -> NOTHING)
                .finish(GenotypesJob::handOnTable)));
    stages.addAll(options.regions().isEmpty() ? List.of() : RegionScanJob.comparisons(options));
    stages.add(
        stage(
            "count variants",
            joining(
                    options,
                    context ->
                        JoinedVariants.counting(
                            context, columns(context, options), options.filters(), form))
                .inPieces(_ -> FitJob.DECODING)
                .finish((context, results) -> handOnContents(context, options, results))));
    stages.add(
        stage(
                "write",
                joining(options, context -> writer(context, options, form))
                    .inPieces(_ -> WRITING)
                    .finish((context, results) -> summarize(context, options, form, results)))
            .reduces(1));
    return stages;
  }

  private static Stage stage(String name, Pipeline<Split, Bytes, Bytes> pipeline) {
    return new Stage(name, pipeline).reading(Stage.Input.JOB);
  }

  private static final class Idle implements Reducer<Bytes, Bytes> {
    @Override
    public boolean needsInput() {
      return false;
    }

    @Override
    public void reduce(Bytes key, Iterable<Bytes> values) {}
  }

  private static String handOnTable(TaskContext context, Finisher.Results results)
      throws IOException {
    People people = SampleLists.everyone(context);
    if (people.count() == 0) {
      throw new BadInputException("The genotype files have no samples. Check --input.");
    }
    try (OutputStream out = results.create(TableOptions.EVERYONE)) {
      people.writeTable(out);
    }
    ScanJob.forgetInput(context, results);
    return "";
  }

  private static MatchedTable matched(TaskContext context, ScanOptions options) throws IOException {
    Table table = options.readTable(context);
    SampleLists lists = SampleLists.of(context, table, options.table().path());
    if (lists.genotyped().isEmpty()) {
      throw new BadInputException("--keep and --remove leave no sample. Check the lists.");
    }
    return new MatchedTable(table, lists);
  }

  private static Columns columns(TaskContext context, ScanOptions options) throws IOException {
    MatchedTable matched = matched(context, options);
    People people = SampleLists.everyone(context);
    return context.shared(
        Columns.class,
        () ->
            new Columns(people, matched.table(), matched.lists().rows(), matched.lists().sexes()));
  }

  private static Pipeline<Split, Bytes, Bytes> joining(
      ScanOptions options, PerTask<VariantSink> sink) {
    return ScanJob.kept(options)
        .reduce(
            context -> {
              MatchedTable matched = matched(context, options);
              SampleLists lists = matched.lists();
              SampleClasses classes =
                  context.shared(
                      SampleClasses.class,
                      () -> new SampleClasses(lists.rows(), lists.genotyped()));
              return new ScanReducer(context, options, matched, classes, sink.create(context));
            });
  }

  private static String handOnContents(
      TaskContext context, ScanOptions options, Finisher.Results results) throws IOException {
    Contents all = new Contents();
    var _ = new InputSummary(context, options, matched(context, options), results, all::addWritten);
    if (all.variants() == 0) {
      throw new BadInputException(
          "No variant is left to write. Check --region, --extract and the filters.");
    }
    columns(context, options).refuseUnclearPeople(all);
    try (OutputStream out = results.create(CONTENTS)) {
      all.write(new ByteWriter()).view().writeTo(out);
    }
    ScanJob.forgetInput(context, results);
    return "";
  }

  private static Contents counted(TaskContext context) throws IOException {
    return context.shared(
        Contents.class,
        () -> {
          Contents all = new Contents();
          all.addWritten(new ByteReader().open(Files.readAllBytes(context.reference(CONTENTS)), 0));
          return all;
        });
  }

  private static VariantSink writer(TaskContext context, ScanOptions options, Form form)
      throws IOException {
    return JoinedVariants.writing(
        context,
        columns(context, options),
        options.filters(),
        form,
        options.decoding().useDosages(),
        counted(context));
  }

  private static String summarize(
      TaskContext context, ScanOptions options, Form form, Finisher.Results results)
      throws IOException {
    Contents written = new Contents();
    InputSummary input =
        new InputSummary(context, options, matched(context, options), results, written::addWritten);
    if (written.variants() != counted(context).variants()) {
      throw new IllegalStateException(
          "%d variants were counted, and %d written"
              .formatted(counted(context).variants(), written.variants()));
    }
    SummaryText text = new SummaryText(context);
    input.describe(text);
    text.counted(JoinedVariants.FILTERED, "", input.counter(JoinedVariants.FILTERED));
    text.count("Variants written", written.variants());
    text.count("Samples written", columns(context, options).count());
    if (form == Form.PGEN && input.counter(JoinedVariants.AMID_X) > 0) {
      text.note(
          "Warning: PLINK will take men as haploid at the %d %s. --format vcf keeps their two copies"
              .formatted(input.counter(JoinedVariants.AMID_X), JoinedVariants.AMID_X));
    }
    return text.save(results);
  }
}
