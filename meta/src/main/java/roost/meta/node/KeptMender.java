package roost.meta.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.consensus.View;
import roost.meta.jobs.KeptMending;
import roost.meta.leader.Controller;
import roost.meta.leader.JobCodes;
import roost.meta.leader.Turnover;
import roost.wire.RoostException;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobSpec;
import roost.wire.proto.Reply;
import roost.wire.proto.SubmitJob;
import roost.wire.proto.WorkerList;

/** Submits each {@link KeptMending} in turn, after a {@link Turnover}. One thread calls it. */
final class KeptMender {
  private static final Logger LOG = LoggerFactory.getLogger(KeptMender.class);
  private static final int SINCE_FORMAT = 7;

  private final Term term;
  private final Proposer proposer;
  private final Turnover turnover;
  private final List<KeptMending> due = new ArrayList<>();
  private boolean hasLooked;

  KeptMender(Term term, Proposer proposer, Turnover turnover) {
    this.term = term;
    this.proposer = proposer;
    this.turnover = turnover;
  }

  void look() throws RoostException, InterruptedException {
    if (proposer.state().activeFormat() >= SINCE_FORMAT) {
      WorkerList workers = term.callWithLog(Controller::workers);
      Optional<KeptMending> next = next(workers);
      if (next.isPresent()) {
        submit(next.get().spec(), workers);
        due.remove(next.get());
      }
    }
  }

  private Optional<KeptMending> next(WorkerList workers) throws RoostException {
    try (View.Snapshot snapshot = proposer.log().readLocal()) {
      long now = term.call(Controller::nowMillis);
      // What an earlier leader saw, or had still to mend, went with it.
      if (!hasLooked && !KeptMending.all(snapshot, proposer.clock().millis()).isEmpty()) {
        turnover.suspectALoss(now);
      }
      hasLooked = true;
      if (turnover.hasSettled(workers, now)) {
        due.clear();
        due.addAll(KeptMending.all(snapshot, proposer.clock().millis()));
      }
      for (KeptMending mending : due) {
        if (mending.mayStart(snapshot)) {
          return Optional.of(mending);
        }
      }
      return Optional.empty();
    }
  }

  private void submit(JobSpec spec, WorkerList workers)
      throws RoostException, InterruptedException {
    // After an upgrade, the next scan begins a series of its own.
    if (!spec.getJobCode()
        .equals(new JobCodes(proposer.state().topology(), workers).forNewJobs())) {
      return;
    }
    Command.Builder command =
        Command.newBuilder().setSubmitJob(SubmitJob.newBuilder().setSpec(spec));
    if (!term.losses().setFloor(command)) {
      throw Term.stillListening();
    }
    Reply reply = proposer.await(command);
    if (reply.hasFailure()) {
      LOG.info("Kept output is not mended: {}", reply.getFailure().getMessage());
      // Unless its input is gone, the reason may pass, such as the limit on running jobs.
      if (reply.getFailure().getCode() != ErrorCode.NOT_FOUND) {
        turnover.suspectALoss(term.call(Controller::nowMillis));
      }
    } else {
      LOG.info("Job {}: {}", reply.getJob().getId(), spec.getCommand());
    }
  }
}
