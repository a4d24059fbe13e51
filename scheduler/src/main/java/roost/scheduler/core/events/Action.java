package roost.scheduler.core.events;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.PlannedTask;
import roost.wire.Frames;
import roost.wire.proto.Carry;
import roost.wire.proto.Command;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.InputSplit;
import roost.wire.proto.JobRecord;
import roost.wire.proto.Launch;
import roost.wire.proto.NamedFile;
import roost.wire.proto.RecordResults;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerInfo;

/** What the scheduler asks of its shell. Orders for one session must keep their order. */
public sealed interface Action {
  record Send(long session, SchedulerOrder order) implements Action {}

  /**
   * Sends a launch, once it is made {@link #whole}.
   *
   * @param kept by group, the workers whose kept output a map may adopt
   */
  record Start(
      long session, Launch launch, @Nullable PlannedTask input, Map<Integer, List<WorkerInfo>> kept)
      implements Action {
    /** Adds the splits of the input, and where all that it reads lies. This may read a disk. */
    public Launch whole(IntFunction<GroupLocation> locator) throws IOException {
      List<InputSplit> splits = input == null ? List.of() : input.splits();
      Stream<FileData> written =
          Stream.concat(
              Stream.of(launch.getGathered()),
              launch.getPiecesList().stream().map(NamedFile::getData));
      Optional<Carry> carry = Optional.ofNullable(input).flatMap(PlannedTask::carry);
      List<Integer> carried = carry.map(Carry::getGroupsList).orElse(List.of());
      List<Integer> groups =
          Stream.concat(
                  Stream.concat(
                          splits.stream().flatMap(Start::blocksOf),
                          written.flatMap(Start::blocksOf))
                      .map(Frames::group),
                  carried.stream())
              .distinct()
              .toList();
      Launch.Builder whole =
          launch.toBuilder()
              .addAllSplits(splits)
              .addAllLocations(groups.stream().map(locator::apply).toList());
      carry.ifPresent(whole::setCarry);
      whole.addAllTwins(input == null ? List.of() : input.twins());
      if (!launch.getAdoptsNothing() || !carried.isEmpty()) {
        whole.addAllKeptSources(
            groups.stream()
                .flatMap(group -> kept.getOrDefault(group, List.of()).stream())
                .distinct()
                .toList());
      }
      return whole.build();
    }

    private static Stream<Long> blocksOf(InputSplit split) {
      return split.hasRun()
          ? Stream.of(split.getRun().getBlock())
          : blocksOf(split.getFile().getData());
    }

    private static Stream<Long> blocksOf(FileData file) {
      return file.getExtentsList().stream().map(Extent::getBlock);
    }
  }

  /** Breaks a session off. */
  record Drop(long session) implements Action {}

  /** Plans a job and reads its recorded results. */
  record PlanJob(JobRecord job) implements Action {}

  /** The plan's job has ended. */
  record Release(Plan plan) implements Action {}

  /** Asks the trash for space for a stuck job that holds so much. */
  record WantRoom(long heldBytes) implements Action {}

  /** Tells the operator. */
  record Note(String text) implements Action {}

  /** Logs a command. A job has one in flight at most. */
  record Propose(long job, Draft command) implements Action {}

  /** Logs a job's progress. It is for people, so nothing waits for it and it is not sent again. */
  record Chronicled(RecordResults progress) implements Action {}

  /** A command that is built off the core's thread, as that may mean sorting a sample. */
  interface Draft {
    Command.Builder build();
  }
}
