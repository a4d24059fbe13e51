package roost.scan;

import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.ReduceCost;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.fit.BlockMapper;
import roost.scan.fit.ChosenCalls;
import roost.scan.fit.Fit;
import roost.scan.fit.FitPlan;
import roost.scan.fit.Parcel;
import roost.scan.fit.PhenotypeReducer;
import roost.scan.fit.PlacedLists;
import roost.scan.fit.Places;
import roost.scan.rows.SampleClasses;

/**
 * The whole-genome regression. Its arguments are a scan's, and so are its maps. The first stage
 * writes the chosen variants' calls. The second maps each block of them through level 0, and
 * reduces each phenotype through level 1.
 */
public final class FitJob implements SharesScanMaps {
  /** About what it takes to join, decode and write kept calls. */
  static final ReduceCost DECODING = new ReduceCost(Duration.ofMillis(5), 20, 2);

  /** After the scan's arguments, if the predictions are not to be written as text. */
  public static final String NO_TEXT = "no .loco files";

  /** What a machine's reducers share in the first stage. */
  private record Samples(PlacedLists lists, SampleClasses classes) {}

  @Override
  public List<Stage> stages(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    Pipeline<Split, Bytes, Bytes> choose =
        ScanJob.kept(options)
            .reduce(context -> chooser(context, options))
            .inPieces(_ -> DECODING)
            .finish((context, results) -> FitSummary.handOn(context, options, results));
    Pipeline<Split, Parcel, Bytes> fit =
        Pipeline.<Split, Parcel, Bytes>map(
                (_, _) -> {},
                Parcel.CODEC,
                Codec.BYTES,
                context -> new BlockMapper(context, fit(context, options)))
            .readReferencesOnce()
            .partition(new Partitioner.Custom<>((key, reducers) -> key.phenotype() % reducers))
            .reduce(
                context ->
                    new PhenotypeReducer(
                        context, fit(context, options), !args.getLast().equals(NO_TEXT)))
            .withoutEmptyParts()
            .finish(
                (context, results) -> FitSummary.write(context, fit(context, options), results));
    return List.of(
        new Stage("choose variants", choose), new Stage("fit", fit).reading(Stage.Input.NOTHING));
  }

  private static Reducer<Bytes, Bytes> chooser(TaskContext context, ScanOptions options)
      throws IOException {
    MatchedTable matched = MatchedTable.forFit(context, options);
    Samples samples = context.shared(Samples.class, () -> samples(matched));
    return new ScanReducer(
        context,
        options,
        matched,
        samples.classes(),
        ChosenCalls.open(context, samples.lists(), options.filters()));
  }

  private static Samples samples(MatchedTable matched) throws IOException {
    BitSet usable = FitPlan.usable(matched.table(), matched.lists().inBoth());
    Places places = Places.of(matched.table(), usable);
    FitPlan.check(matched.table(), places);
    List<int[]> lists = matched.lists().rows();
    return new Samples(
        new PlacedLists(places, matched.table(), lists), new SampleClasses(lists, usable));
  }

  private static Fit fit(TaskContext context, ScanOptions options) throws IOException {
    // The table may give way while the task waits, so the fit is fetched again.
    context.reserve(Fit.of(context, options.readTable(context)).account().reservation());
    Fit fit = Fit.of(context, options.readTable(context));
    context.reserve(fit.account().reservation());
    return fit;
  }
}
