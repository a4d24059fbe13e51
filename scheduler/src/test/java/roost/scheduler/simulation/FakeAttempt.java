package roost.scheduler.simulation;

import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.extent;
import static roost.scheduler.Inputs.file;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import roost.scheduler.plan.PlannedTask;
import roost.wire.proto.AttemptId;
import roost.wire.proto.Counter;
import roost.wire.proto.Launch;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/** An attempt whose result tells what it was given, so that the log can judge the job. */
final class FakeAttempt {
  final Launch launch;
  final AttemptId id;
  final PlannedTask input;
  final double work;
  final Map<Integer, Long> fetchedDigests = new TreeMap<>();
  double workLeft;
  boolean started;
  boolean waitingForMaps;

  FakeAttempt(Launch launch, PlannedTask input) {
    this.launch = launch;
    this.id = launch.getAttempt();
    this.input = input;
    work = input == null ? 8 * MIB : input.cost();
    workLeft = work;
    waitingForMaps = id.getPhase() == Phase.REDUCE;
  }

  TaskResult result(long mapDigest) {
    TaskResult.Builder result =
        TaskResult.newBuilder()
            .setAttempt(id)
            .setNote(id.toByteString())
            .addCounters(Counter.newBuilder().setName(id.getPhase().name()).setValue(1))
            .addFiles(file("part", extent((int) id.getEpoch(), id.getNumber(), 0, 1)));
    switch (id.getPhase()) {
      case MAP -> result.setDigest(mapDigest);
      case REDUCE ->
          result
              .setDigest(launch.getDigest())
              .setSummary("" + fetchedDigests.values().stream().toList().hashCode());
      case FINISH ->
          result.setSummary(finisherSummary(launch.getCountersList(), launch.getNotesList()));
      default ->
          result.addKeysPerSplit(1).addSampledKeys(ByteString.copyFromUtf8("k" + id.getTask()));
    }
    return result.build();
  }

  static String finisherSummary(List<Counter> counters, List<ByteString> notes) {
    return counters + " " + notes.hashCode();
  }
}
