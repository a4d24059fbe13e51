package roost.faults.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import roost.client.FileLocation;
import roost.faults.check.Checker;
import roost.faults.history.History;
import roost.faults.history.Op;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.wire.proto.Health;
import roost.wire.proto.WorkerInfo;

/** Reads back all that a run has left, once the faults are over. */
final class Audit {
  private static final Duration HEALING = Duration.ofMinutes(2);

  private final Session session;
  private final History history;

  Audit(Session session) {
    this.session = session;
    history = session.history();
  }

  void run() {
    history.require("fsck is healthy", HEALING, this::fsck);
    history.require("every file is on three machines in two racks", HEALING, this::placement);
    history.require(Checker.AUDIT, Duration.ZERO, this::readBack);
  }

  private Result fsck() throws IOException {
    Health health = session.client().health();
    boolean healthy = health.getUnderReplicated() == 0 && health.getMissing() == 0;
    return Result.of(healthy ? Outcome.OK : Outcome.FAILED, health.toString());
  }

  private Result placement() throws IOException {
    for (String file : session.files(session.base())) {
      for (FileLocation location : session.client().locate(file)) {
        List<WorkerInfo> holders = location.replicas();
        if (holders.size() != 3
            || holders.stream().map(WorkerInfo::getMachine).distinct().count() != 3
            || holders.stream().map(WorkerInfo::getRack).distinct().count() < 2) {
          return Result.of(Outcome.FAILED, file + " is on " + holders);
        }
      }
    }
    return Result.OK;
  }

  private Result readBack() throws IOException {
    // Fails at once if the service is gone for good. Each read below would wait half a minute.
    session.client().health();
    long start = history.now();
    Set<String> areas =
        history.ops().stream()
            .filter(Op::byClient)
            .map(Op::area)
            .collect(Collectors.toCollection(TreeSet::new));
    for (String area : areas) {
      if (Outputs.isOutput(area)) {
        Outputs.look(session, area);
      } else if (ImportUser.isTarget(area)) {
        ImportUser.look(session, area);
      } else if (SharingUser.isShared(area)) {
        SharingUser.look(session, area);
      } else {
        session.list(area);
        FileUser.FILES.forEach(file -> session.read(area + file));
      }
    }
    List<Op> errors =
        history.ops().stream()
            .filter(op -> op.byClient() && op.start() >= start)
            .filter(op -> op.outcome() != Outcome.OK && op.outcome() != Outcome.NOT_FOUND)
            .toList();
    return errors.isEmpty()
        ? Result.OK
        : Result.of(Outcome.FAILED, errors.size() + " errors, such as " + errors.getFirst());
  }
}
