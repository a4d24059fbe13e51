package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.stream.Stream;
import roost.api.Bytes;
import roost.api.Finisher;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.Stage;
import roost.api.TaskContext;
import roost.scan.selection.Neighbourhoods;
import roost.scan.selection.Regions;
import roost.scan.vcf.ReadCount;

/**
 * A stage that reads nothing that is kept, and narrows the next one to where some named variants
 * are. A name that spells a place may also be an ID anywhere else, and only the maps can rule that
 * out. Nor do a few places show the strand of a batch with provisional REF alleles.
 */
final class Locating {
  interface Wanted {
    Neighbourhoods find(TaskContext context) throws IOException;
  }

  private record Found(List<String> regions) {}

  private static final List<String> NOWHERE = List.of("1:1-1");

  private final String file;

  /** Takes a name that no other of the job has. */
  Locating(String name) {
    file = "_summary." + name + "-regions";
  }

  Stage stage(ScanOptions options, ScanOptions whole, Wanted wanted) {
    return new Stage(
            "places",
            withoutKeys(options)
                .check(context -> ScanJob.check(context, options, whole))
                .finish((context, results) -> handOn(wanted.find(context), context, results)))
        .reading(Stage.Input.JOB);
  }

  /** Gives a finisher the maps' counters and the lists of samples, as quickly as a follow-up. */
  static Pipeline<Split, Bytes, Bytes> withoutKeys(ScanOptions options) {
    Reducer<Bytes, Bytes> idle =
        new Reducer<>() {
          @Override
          public boolean needsInput() {
            return false;
          }

          @Override
          public void reduce(Bytes key, Iterable<Bytes> values) {}
        };
    return ScanJob.kept(options.in(NOWHERE)).reduce(_ -> idle).inPieces(_ -> FitJob.DECODING);
  }

  private String handOn(Neighbourhoods wanted, TaskContext context, Finisher.Results results)
      throws IOException {
    boolean needsAll =
        Stream.of(ReadCount.MISPLACED_IDS, ReadCount.PROVISIONAL_RECORDS)
            .anyMatch(count -> results.counters().getOrDefault(count.counter(), 0L) > 0);
    List<String> regions = needsAll ? List.of() : wanted.regions();
    try (OutputStream out = results.create(file)) {
      out.write(String.join("\n", regions).getBytes(UTF_8));
    }
    results.narrowNextStage(new Regions(regions).keysToRead());
    ScanJob.forgetInput(context, results);
    return "";
  }

  /** For the next stage: the regions that it gets, or none for all. */
  List<String> regions(TaskContext context) throws IOException {
    return context
        .shared(Found.class, () -> new Found(Files.readAllLines(context.reference(file))))
        .regions();
  }
}
