package roost.scheduler.core.jobs;

import java.util.List;
import java.util.TreeSet;
import roost.scheduler.core.workers.Roster;
import roost.scheduler.core.workers.Worker;
import roost.scheduler.plan.PlannedTask;
import roost.wire.health.Speeds;

/** Tells what the workers that are slow by their own measurements would cost one job. */
final class SlowWorkers {
  private static final double NANOS_PER_SECOND = 1e9;

  /** A core passes on so many bytes in the time that it maps one. */
  private static final int PASSED_PER_MAPPED = 4;

  private SlowWorkers() {}

  static List<Slowness> in(Job job, Roster roster) {
    List<Worker> slow = roster.findAll(List.copyOf(new TreeSet<>(roster.speeds().slow())));
    int others = slow.isEmpty() ? 0 : job.crew.inService().size() - 1;
    return slow.stream()
        .filter(job.crew::employs)
        .map(worker -> of(worker, job, roster, others))
        .toList();
  }

  private static Slowness of(Worker worker, Job job, Roster roster, int others) {
    Speeds speeds = roster.speeds();
    double pace = speeds.pace(worker.name());
    double unread = job.shuffle.reads.unreadBytesAt(worker);
    double input = inputAhead(job, worker);
    double ofCores = secondsOfCores(job, worker);
    if (speeds.hasSlowCores(worker.name())) {
      double mapSpeed = roster.mapBytesPerSecond();
      return Slowness.throughout(
              worker, pace, unread / (PASSED_PER_MAPPED * mapSpeed), input / mapSpeed, others)
          .forAtLeast(ofCores / pace);
    }
    double diskSpeed = (double) speeds.usualDiskBytesPerSecond();
    return Slowness.throughout(worker, pace, unread / diskSpeed, input / diskSpeed, others)
        .unlessWithin(ofCores);
  }

  /** The disk of a home that has all its records hardly matters if its cores are the limit. */
  static double secondsOfCores(Job job, Worker home) {
    return job.tasks.reduces.isOpen()
        ? job.shuffle.reads.unreadBytesAt(home)
            * job.parts.stated().getNanosPerByte()
            / NANOS_PER_SECOND
            / home.slots()
        : 0;
  }

  /** Maps that adopt read only some of their input, and those that run say how much. */
  private static double inputAhead(Job job, Worker worker) {
    if (job.tasks.maps.tasks.stream().allMatch(map -> map.group() == PlannedTask.NO_GROUP)) {
      return 0;
    }
    double share =
        job.adopts(job.tasks.maps)
            ? job.attemptsOn(worker).stream()
                .flatMapToDouble(map -> map.readShare().stream())
                .average()
                .orElse(0)
            : 1;
    return share * job.costAhead(job.tasks.maps, worker);
  }
}
