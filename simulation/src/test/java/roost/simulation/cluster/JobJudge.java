package roost.simulation.cluster;

import static roost.simulation.world.Violation.require;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.simulation.jobs.Sums;
import roost.simulation.store.Frame;
import roost.simulation.store.Place;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.proto.Boundaries;
import roost.wire.proto.Counter;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/** Judges one job by the input that it was submitted on. */
final class JobJudge {
  /** What one task wrote. */
  private record Output(long content, long size) {}

  /** The frames that the job must be able to read until it ends. */
  final Set<Place> pinned;

  final Set<Place> temporary = new HashSet<>();
  final int stage;

  private final World world;
  private final JobSpec spec;
  private final List<Frame> records;
  private final Set<String> recordedParts = new HashSet<>();
  private Boundaries boundaries;
  private long recordsOfEarlierStages;

  JobJudge(World world, JobSpec submitted, int stage, List<Frame> records, Set<Place> pinned) {
    this.world = world;
    this.stage = stage;
    spec = submitted.getStagesCount() == 0 ? submitted : stageOf(submitted, stage);
    this.records = records;
    this.pinned = pinned;
  }

  private static JobSpec stageOf(JobSpec job, int stage) {
    return job.getStages(stage).toBuilder().clearArgs().addAllArgs(job.getArgsList()).build();
  }

  /** The job must also be able to read {@code written} in that stage. */
  JobJudge ofNextStage(JobSpec submitted, List<Frame> input, Set<Place> written) {
    JobJudge next = new JobJudge(world, submitted, stage + 1, input, pinned);
    next.recordsOfEarlierStages = recordsOfEarlierStages + records.size();
    next.temporary.addAll(written);
    return next;
  }

  void boundariesLogged(Boundaries logged) {
    boundaries = boundaries == null || boundaries.getUncut() ? logged : boundaries;
  }

  void recorded(TaskResult result) {
    if (!recordedParts.add(result.getAttempt().getPhase() + " " + result.getAttempt().getTask())) {
      boolean gathers = result.getAttempt().getPhase() == Phase.GATHER;
      world.reach(gathers ? RarePath.GATHERED_AGAIN : RarePath.RECORDED_PART_REPLACED);
    }
    require(
        !spec.getHasGatherer()
            || spec.getReduces() == 0
            || result.getAttempt().getPhase() == Phase.GATHER
            || result.getAttempt().getPhase() == Phase.JOIN
            || result.getSummary().equals(Integer.toString(records.size())),
        "Reduces and the finisher read each map's notice once",
        result);
  }

  void failed(JobReport report, boolean outputFree) {
    boolean lostPath = report.getErrorCode() == ErrorCode.ALREADY_EXISTS && !outputFree;
    require(
        lostPath || spec.getArgsList().contains(Sums.DOOMED),
        "A fault may delay a job, but not fail it",
        report.getError());
    world.reach(lostPath ? RarePath.JOB_LOST_ITS_OUTPUT_PATH : RarePath.JOB_FAILED);
  }

  /** {@code output} is in name order. */
  void succeeded(JobReport report, Map<String, List<Frame>> output) {
    int count = spec.getReduces() > 0 ? spec.getReduces() : report.getMaps();
    List<String> names =
        new ArrayList<>(IntStream.range(0, count).mapToObj(Sums::partName).toList());
    if (spec.getHasFinisher()) {
      names.add(Sums.SUMMARY);
    }
    require(List.copyOf(output.keySet()).equals(names), "Output is whole", output.keySet(), names);
    List<Output> written = new ArrayList<>();
    for (String part : names.subList(0, count)) {
      written.addAll(piecesOf(output.get(part), report.getPieces() > 0));
    }
    require(
        written.size() == Math.max(count, report.getPieces()), "Each piece is there once", spec);
    List<Long> parts = written.stream().map(Output::content).toList();
    List<Frame> reduced =
        records.stream()
            .filter(each -> spec.getReduces() == 0 || Sums.isReduced(each, spec))
            .toList();
    if (reduced.size() < records.size()) {
      world.reach(RarePath.KEYS_LEFT_OUT);
    }
    require(
        parts.stream().mapToLong(Long::longValue).sum()
            == reduced.stream().mapToLong(Sums::value).sum(),
        "Each record counts once",
        spec);
    if (spec.getReduces() > 0 && !spec.getArgsList().contains(Sums.FICKLE)) {
      require(
          parts.equals(Sums.parts(reduced, written.size(), boundaries)),
          "Parts are those of a clean run",
          spec);
    }
    long counted = report.getCountersList().stream().mapToLong(Counter::getValue).sum();
    long read = recordsOfEarlierStages + records.size();
    require(counted == read, "Counters count each task once", counted, read);
    List<Long> notes =
        Stream.concat(written.stream().map(part -> part.content + part.size), Stream.of(counted))
            .toList();
    require(
        !spec.getHasFinisher() || output.get(Sums.SUMMARY).equals(Frame.of(Sums.hash(notes), 1)),
        "The finisher saw these very parts",
        spec);
  }

  private List<Output> piecesOf(List<Frame> file, boolean joined) {
    List<Output> pieces = new ArrayList<>();
    for (Frame frame : file) {
      long before = frame.position() == 0 || pieces.isEmpty() ? 0 : pieces.removeLast().size;
      pieces.add(new Output(frame.content(), before + frame.length()));
    }
    require(
        pieces.stream()
            .flatMap(each -> Frame.of(each.content, each.size).stream())
            .toList()
            .equals(file),
        "Pieces are whole",
        spec);
    if (joined) {
      long trailer = pieces.removeLast().content;
      require(
          trailer == Sums.hash(pieces.stream().map(Output::size).toList()),
          "The trailer saw these very pieces",
          spec);
      world.reach(RarePath.PIECES_JOINED);
    }
    return pieces;
  }
}
