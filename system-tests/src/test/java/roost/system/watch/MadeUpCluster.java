package roost.system.watch;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import roost.wire.access.Security;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.DiskReport;
import roost.wire.proto.Drain;
import roost.wire.proto.Health;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.JobState;
import roost.wire.proto.Locality;
import roost.wire.proto.Mark;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.Phase;
import roost.wire.proto.Priority;
import roost.wire.proto.StageReport;
import roost.wire.proto.Timeline;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.RpcServer;

/** Answers as the one metadata node of 600 workers would, late in a job of 17,000 tasks. */
final class MadeUpCluster implements AutoCloseable {
  static final String SECRET = "made-up";
  private static final int WORKERS = 600;
  private static final int SLOTS = 4;
  private static final long MINUTE = 60_000;
  private static final long JOB_MILLIS = 65 * MINUTE;
  private static final int MARKS_PER_REPLY = 10_000;

  final AtomicInteger overviews = new AtomicInteger();
  volatile boolean leads = true;
  volatile long missing;
  private final RpcServer server = new RpcServer("127.0.0.1:0", SECRET);
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Mark> marks = new ArrayList<>();
  private int attempts;

  MadeUpCluster() throws IOException {
    WorkerList workers = workers();
    JobRecord job = job();
    runPhase(Phase.MAP, 15_000, 0, 7 * MINUTE);
    runPhase(Phase.REDUCE, 2_000, 59 * MINUTE, 5 * MINUTE);
    marks.removeIf(mark -> mark.getMillis() > JOB_MILLIS);
    marks.sort(Comparator.comparingLong(Mark::getMillis));
    server.handle(
        MemberMethods.STATUS,
        _ -> {
          overviews.incrementAndGet();
          return MemberStatus.newBuilder()
              .setName("meta1")
              .setLeader(leads)
              .setCaughtUp(leads)
              .build();
        });
    server.handle(MetaMethods.WORKERS, _ -> workers);
    server.handle(
        WatchMethods.LATEST_HEALTH,
        _ ->
            Health.newBuilder()
                .setBlocks(1_600_000)
                .setUnderReplicated(7_900)
                .setMissing(missing)
                .build());
    JobRecord.Builder lastNight =
        job.toBuilder().setId(6).setState(JobState.FAILED).clearExpectedEnd();
    lastNight.setEndedMillis(job.getSubmittedMillis());
    JobRecord.Builder earlier = lastNight.clone().setId(5).setState(JobState.SUCCEEDED);
    earlier.setEndedMillis(job.getSubmittedMillis() - MINUTE);
    server.handle(
        SchedulerMethods.LIST_JOBS,
        _ -> JobList.newBuilder().addJobs(earlier).addJobs(lastNight).addJobs(job).build());
    server.handle(SchedulerMethods.JOB_STATUS, _ -> job);
    server.handle(WatchMethods.TIMELINE, request -> timeline((int) request.getFrom()));
    server.handle(
        AccessMethods.RIGHTS,
        _ -> {
          throw Security.withdrawal("eve");
        });
    server.start();
  }

  SortedMap<String, String> members() {
    SortedMap<String, String> members = new TreeMap<>();
    members.put("meta1", server.address());
    return members;
  }

  private static String name(int worker) {
    return "r" + (worker / 30 + 1) + "w" + (worker % 30 + 1);
  }

  private WorkerList workers() {
    WorkerList.Builder list = WorkerList.newBuilder().setRepairing(38).setDraining(4);
    for (int i = 0; i < WORKERS; i++) {
      long used = random.nextLong(1800L << 30, 2200L << 30);
      list.addWorkers(
          WorkerState.newBuilder()
              .setWorker(
                  WorkerInfo.newBuilder()
                      .setName(name(i))
                      .setMachine(name(i))
                      .setAddress(name(i) + ":7100")
                      .setRack("r" + (i / 30 + 1)))
              .setCaughtUp(true)
              .setUsedBytes(used)
              .setFreeBytes((4000L << 30) - used));
    }
    list.getWorkersBuilder(70).getWorkerBuilder().setSilent(true);
    list.getWorkersBuilder(200).addLostDisks("/data/2: Input/output error");
    list.getWorkersBuilder(200)
        .addDisks(DiskReport.newBuilder().setFolder("/data/1").setBytesPerSecond(12_000_000))
        .addSlowParts("disk of /data/1: 12.0 MB/s, where 190.0 is usual");
    list.getWorkersBuilder(333)
        .setDrain(Drain.newBuilder().setBytesLeft(900L << 30).setBlocker("Job 7 needs it"));
    return list.build();
  }

  private static JobRecord job() {
    JobRecord.Builder job =
        JobRecord.newBuilder()
            .setId(7)
            .setSpec(JobSpec.newBuilder().setName("scan").setInput("/cohort").setOutput("/out"))
            .setSubmittedMillis(System.currentTimeMillis() - JOB_MILLIS);
    job.setStage(1)
        .setOwner("night")
        .getSpecBuilder()
        .setPriority(Priority.HIGH)
        .setLabel("night")
        .setDeadlineMillis(System.currentTimeMillis() + 3_600_000);
    job.getExpectedEndBuilder().setMillis(job.getSpec().getDeadlineMillis() + 600_000);
    for (String stage : List.of("<b>choose</b>", "test", "sum up")) {
      job.getSpecBuilder().addStagesBuilder().setName(stage);
    }
    job.getReportBuilder()
        .addEndedStages(
            StageReport.newBuilder().setMaps(321).setWrittenBytes(1 << 30).setEndMillis(9000))
        .setMaps(15_000)
        .setMapsDone(15_000)
        .setReduces(2_000)
        .setReducesDone(1_500)
        .addWaiting("Waiting for a free slot: 3 of the reduce tasks")
        .getUsageBuilder()
        .setInput(Locality.newBuilder().setLocal(990L << 38).setRack(9L << 38).setRemote(1L << 38));
    return job.build();
  }

  /** Every thousandth task fails once. */
  private void runPhase(Phase phase, int tasks, long start, long meanMillis) {
    long[] busy = new long[WORKERS * SLOTS];
    for (int task = 0; task < tasks; task++) {
      int slot = task % busy.length;
      for (int tries = task % 1000 == 999 ? 2 : 1; tries > 0; tries--) {
        Mark mark =
            Mark.newBuilder()
                .setPhase(phase)
                .setTask(task)
                .setEpoch(1)
                .setScheduler(1)
                .setNumber(++attempts)
                .build();
        marks.add(
            mark.toBuilder().setMillis(start + busy[slot]).setWorker(name(slot % WORKERS)).build());
        busy[slot] += random.nextLong(meanMillis * 3 / 4, meanMillis * 5 / 4);
        marks.add(
            mark.toBuilder()
                .setMillis(start + busy[slot])
                .setKind(tries > 1 ? Mark.Kind.FAILED : Mark.Kind.SUCCEEDED)
                .setReason(tries > 1 ? "Out of memory" : "")
                .build());
      }
    }
  }

  private Timeline timeline(int from) {
    int end = Math.min(marks.size(), from + MARKS_PER_REPLY);
    return Timeline.newBuilder()
        .addAllMarks(marks.subList(from, end))
        .setNext(end)
        .setMore(end < marks.size())
        .build();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
