package roost.meta.node;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.blocks.MaintenanceRecords;
import roost.meta.jobs.JobRecords;
import roost.meta.leader.Controller;
import roost.meta.leader.JobCodes;
import roost.meta.state.MetaState;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Objections;
import roost.wire.proto.Reply;
import roost.wire.proto.SetMaintenance;
import roost.wire.proto.WorkerNames;
import roost.wire.rpc.RpcServer;

/** Tells operators which nodes may stop, and takes their orders for maintenance. */
record StopService(Leadership leadership, ReplicatedLog log, MetaState state) {
  interface Logging {
    Reply log(SetMaintenance order) throws IOException, InterruptedException;
  }

  void serveOn(RpcServer server) {
    server.handle(MetaMethods.CAN_STOP, this::objections);
    server.handle(
        MetaMethods.STOP_WAVES,
        workers -> leadership.term().call(leader -> leader.waves(workers.getNamesList())));
  }

  private Objections objections(WorkerNames workers) throws RoostException, InterruptedException {
    Term current = withFreshReports();
    Objections ofData = current.call(leader -> leader.objectionsToStopping(workers.getNamesList()));
    return ofData.toBuilder()
        .addAllReasons(objectionsOfJobs(workers.getNamesList(), current))
        .addAllReasons(current.holds().objectionsToStopping(workers.getMembersList()))
        .build();
  }

  /** Checks an order, and has as much of it logged as the active format allows. */
  Reply maintain(SetMaintenance order, Logging logging) throws IOException, InterruptedException {
    try {
      MaintenanceRecords.checkLimits(order);
      leadership.confirm();
      for (String name : order.getWorkersList()) {
        state.topology().require(name);
      }
    } catch (RoostException e) {
      if (e.code() == ErrorCode.NOT_LEADER) {
        throw e;
      }
      return Reply.newBuilder().setFailure(e.failure()).build();
    }
    Term current = order.getMillis() > 0 ? withFreshReports() : leadership.term();
    current.holds().ordering.lockInterruptibly();
    try {
      return order.getMillis() > 0 ? begin(order, current, logging) : end(order, current, logging);
    } finally {
      current.holds().ordering.unlock();
    }
  }

  private Reply begin(SetMaintenance order, Term current, Logging logging)
      throws IOException, InterruptedException {
    List<String> reasons = new ArrayList<>(objectionsOfJobs(order.getWorkersList(), current));
    reasons.addAll(current.holds().objectionsToStopping(order.getMembersList()));
    heldByOthers(order, current)
        .forEach(name -> reasons.add(name + " is in maintenance for somebody else"));
    if (reasons.isEmpty()) {
      reasons.addAll(current.call(leader -> leader.reserve(order)).getReasonsList());
    }
    if (reasons.isEmpty()) {
      return carryOut(order, current, logging);
    }
    RoostException refusal = new RoostException(ErrorCode.UNAVAILABLE, String.join("; ", reasons));
    return Reply.newBuilder().setFailure(refusal.failure()).build();
  }

  private Reply end(SetMaintenance order, Term current, Logging logging)
      throws IOException, InterruptedException {
    Predicate<String> isOwn = Predicate.not(heldByOthers(order, current)::contains);
    SetMaintenance own =
        SetMaintenance.newBuilder()
            .addAllWorkers(order.getWorkersList().stream().filter(isOwn).toList())
            .addAllMembers(order.getMembersList().stream().filter(isOwn).toList())
            .build();
    return carryOut(own, current, logging);
  }

  private static List<String> heldByOthers(SetMaintenance order, Term current)
      throws RoostException {
    return current.holds().heldByOthers(order, current.callWithLog(Controller::workers));
  }

  private Reply carryOut(SetMaintenance order, Term current, Logging logging)
      throws IOException, InterruptedException {
    boolean logged = state.activeFormat() >= MaintenanceRecords.SINCE_FORMAT;
    SetMaintenance loggable =
        current.holds().areLogged()
            ? order
            : order.toBuilder().clearMembers().clearHolder().build();
    boolean refused = false;
    try {
      Reply reply = logged ? logging.log(loggable) : Reply.getDefaultInstance();
      refused = reply.hasFailure() || reply.getOvertaken() || reply.getOutdated();
      return reply;
    } finally {
      if (!refused) {
        current.holds().note(order);
      }
      if (logged || order.getMillis() == 0) {
        current.run(leader -> leader.release(order.getWorkersList()));
      }
    }
  }

  private Term withFreshReports() throws RoostException, InterruptedException {
    Term current = leadership.term();
    current.awaitFreshReports();
    leadership.confirm();
    return current;
  }

  private List<String> objectionsOfJobs(List<String> workers, Term current) throws RoostException {
    JobCodes codes = new JobCodes(state.topology(), current.call(leader -> leader.peers(0)));
    try (View.Snapshot snapshot = log.readLocal()) {
      return codes.objectionsToStopping(workers, new JobRecords(snapshot).running());
    }
  }
}
