package roost.scheduler.core.kept;

import static roost.scheduler.Inputs.MIB;
import static roost.scheduler.Inputs.spec;
import static roost.scheduler.core.Script.JOB;
import static roost.wire.proto.Phase.MAP;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.scheduler.core.Script;
import roost.scheduler.core.Script.Run;
import roost.wire.KeptAnswers;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.KeptAnswer;
import roost.wire.proto.KeptHolding;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.Reply;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;

/** The input is 1 GiB in group 1, and tonight's four parts start at "c", "e" and "g". */
abstract class KeptScenario {
  static final int PROBES = 1024;
  static final long GIB = 1024 * MIB;
  static final List<String> WORKERS = List.of("a1", "a2", "b1", "b2");

  final Script script = new Script(WORKERS.toArray(String[]::new));
  private final Map<String, KeptAnswer.Builder> answers = new HashMap<>();
  private final Map<Long, Integer> probesFound = new HashMap<>();
  JobRecord job = JobRecord.getDefaultInstance();

  static JobSpec.Builder kept(int reduces) {
    return spec().setMaps(3).setReduces(reduces).setRangePartitioned(true).setKeptForm("form");
  }

  /** Runs a job up to its maps, and returns the boundaries that it logged. */
  Boundaries begin(int reduces) {
    job = script.submit(kept(reduces));
    WORKERS.forEach(this::answer);
    finishSample();
    return log();
  }

  /** Returns the parts. */
  Boundaries finishMaps() {
    for (Run map : script.running(MAP)) {
      script.finish(
          map,
          script
              .resultOf(map)
              .addAllSampledKeys(keys("a", "c", "e", "g"))
              .addAllKeyWeights(List.of(1L, 1L, 1L, 1L)));
    }
    return log();
  }

  Boundaries log() {
    Boundaries logged = script.proposed.element().getSetBoundaries().getBoundaries();
    script.reply(Reply.newBuilder().setJob(job.toBuilder().setBoundaries(logged)));
    return logged;
  }

  void finishSample() {
    script.finishSample(keys("a", "c", "e", "g"));
  }

  void answer(String worker) {
    KeptAnswer.Builder answer = answers.getOrDefault(worker, KeptAnswer.newBuilder());
    script.say(worker, WorkerEvent.newBuilder().setKept(answer.setJob(JOB)));
  }

  void answerWithoutKeys(String worker) {
    KeptAnswer answer = answers.getOrDefault(worker, KeptAnswer.newBuilder()).setJob(JOB).build();
    script.say(worker, WorkerEvent.newBuilder().setKept(KeptAnswers.withoutKeys(answer)));
  }

  void source(String worker, KeptLayout layout, long bytes) {
    int before = probesFound.getOrDefault(layout.getId(), 0);
    int after = (int) Math.min(PROBES, before + bytes * PROBES / GIB);
    probesFound.put(layout.getId(), after);
    holding(worker, layout).putInputBytesByGroup(1, bytes).setProbes(probes(before, after));
  }

  static ByteString probes(int from, int to) {
    BitSet found = new BitSet();
    found.set(from, to);
    return ByteString.copyFrom(found.toByteArray());
  }

  KeptHolding.Builder holding(String worker, KeptLayout layout) {
    KeptAnswer.Builder answer = answers.computeIfAbsent(worker, _ -> KeptAnswer.newBuilder());
    return answer.getShufflesBuilderList().stream()
        .filter(holding -> holding.getLayout().equals(layout))
        .findAny()
        .orElseGet(() -> answer.addShufflesBuilder().setLayout(layout));
  }

  static KeptLayout layout(long id, String... keys) {
    return KeptLayout.newBuilder().setId(id).addAllKeys(keys(keys)).build();
  }

  static List<ByteString> keys(String... keys) {
    return Stream.of(keys).map(ByteString::copyFromUtf8).toList();
  }

  static List<String> sourcesOf(Run run) {
    return run.launch().getKeptSourcesList().stream().map(WorkerInfo::getName).toList();
  }
}
