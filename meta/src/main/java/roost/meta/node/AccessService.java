package roost.meta.node;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import roost.consensus.ReplicatedLog;
import roost.consensus.View;
import roost.meta.access.Members;
import roost.meta.access.Rotations;
import roost.meta.access.Withdrawals;
import roost.meta.audit.AuditTrail;
import roost.meta.audit.Deeds;
import roost.meta.commands.Commands;
import roost.meta.jobs.Accounts;
import roost.meta.jobs.JobRecords;
import roost.meta.jobs.JobRights;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.FolderShares;
import roost.meta.namespace.OpenFiles;
import roost.meta.namespace.Rights;
import roost.meta.namespace.Sight;
import roost.meta.namespace.Snapshots;
import roost.meta.reads.ReadRecorder;
import roost.wire.JobProblems;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.access.AnalystIdentity;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.access.Tickets;
import roost.wire.methods.AccessMethods;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.SchedulerMethods;
import roost.wire.methods.UpgradeMethods;
import roost.wire.methods.WatchMethods;
import roost.wire.proto.Account;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.AuditPage;
import roost.wire.proto.AuditRequest;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.JobSpec;
import roost.wire.proto.PathRights;
import roost.wire.proto.People;
import roost.wire.proto.ReadRight;
import roost.wire.proto.Reply;
import roost.wire.proto.RightConfirmed;
import roost.wire.proto.RightHeld;
import roost.wire.proto.RightsRequest;
import roost.wire.proto.SnapshotList;
import roost.wire.proto.Timeline;
import roost.wire.proto.TimelineRequest;
import roost.wire.proto.Uses;
import roost.wire.rpc.RpcServer;

/** Tells of rights, and keeps what jobs read, write and log from other analysts. */
record AccessService(
    ReplicatedLog log, Credential secret, ReadRecorder recorder, LongWork longWork) {
  void serveOn(RpcServer server) {
    server.handleWithCaller(AccessMethods.RIGHTS, this::rights);
    server.handle(AccessMethods.PEOPLE, _ -> people());
    server.handleWithCaller(AccessMethods.USE, this::use);
    server.handleWithCaller(AccessMethods.SNAPSHOTS, (_, caller) -> snapshots(caller));
    server.handle(AccessMethods.CHECK_RIGHT, this::check);
    server.handleWithCaller(AccessMethods.AUDIT, this::audit);
    server.handle(AccessMethods.MAY_RESUME, nothing -> nothing);
    server.screen(SchedulerMethods.FIND_INPUT_FILE, this::screenInputFile);
    server.onDenial(SchedulerMethods.FIND_INPUT_FILE, this::noteRefusedFiles);
    server.onDenial(MetaMethods.MUTATE, this::noteRefusal);
    Map.of(
            "recover",
            MemberMethods.RECOVER,
            "replace",
            MemberMethods.REPLACE,
            "backup",
            MemberMethods.BACKUP,
            "resume",
            AccessMethods.MAY_RESUME,
            "upgrade",
            UpgradeMethods.FINISH)
        .forEach(
            (action, method) ->
                server.onDenial(
                    method,
                    (_, caller) -> recorder.note(caller, Deeds.deed(action).setRefused(true))));
    server.screen(SchedulerMethods.LIST_JOBS, (_, jobs, caller) -> screen(jobs, caller));
    server.screen(SchedulerMethods.JOB_REPORTS, (_, jobs, caller) -> screen(jobs, caller));
    server.screen(SchedulerMethods.JOB_STATUS, (_, job, caller) -> requireVisible(job, caller));

    server.screen(WatchMethods.TIMELINE, this::screenTimeline);
    server.screen(MetaMethods.MUTATE, this::screenReply);
  }

  /** For a command that its sender's role keeps out of the log. */
  private void noteRefusal(Command command, Caller caller) throws RoostException {
    for (AuditEntry.Builder deed : Commands.rulesOf(command).audit().deeds()) {
      recorder.note(caller, deed.setRefused(true));
    }
  }

  private FoundInputFile screenInputFile(FindInputFile request, FoundInputFile found, Caller caller)
      throws IOException {
    if (!request.getTemporary() && !request.getPath().isEmpty()) {
      // A side file may lie outside all the paths in its job's entry.
      JobSpec spec = specOf(request.getJob());
      for (String path : pathsOf(request)) {
        if (!JobRights.names(spec, FilePath.parse(path))) {
          recorder.noteAlways(caller, readOf(path));
        }
      }
    }
    return caller.needsTickets() ? new Tickets(secret, caller.identity()).forFilesIn(found) : found;
  }

  private void noteRefusedFiles(FindInputFile request, Caller caller) throws RoostException {
    for (String path : pathsOf(request)) {
      recorder.note(caller, readOf(path).setRefused(true));
    }
  }

  private JobSpec specOf(long run) throws RoostException {
    try (View.Snapshot snapshot = log.readLocal()) {
      return new JobRecords(snapshot).get(Runs.jobOf(run)).getSpec();
    }
  }

  private static List<String> pathsOf(FindInputFile request) {
    return Stream.concat(Stream.of(request.getPath()), request.getMorePathsList().stream())
        .limit(SchedulerMethods.MOST_FILES_FOUND)
        .toList();
  }

  private static AuditEntry.Builder readOf(String path) {
    return Deeds.deed("read", path).setShallow(true);
  }

  private Reply screenReply(Command command, Reply reply, Caller caller) throws RoostException {
    if (caller.role() == Role.TASK && !reply.hasFailure()) {
      for (AuditEntry.Builder deed : Commands.rulesOf(command).audit().deeds()) {
        recorder.noteApplied(caller, deed);
      }
    }
    return reply.hasJob()
        ? reply.toBuilder().setJob(screen(reply.getJob(), caller)).build()
        : reply;
  }

  private RightConfirmed check(RightHeld question) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      AnalystIdentity.refuseIfReplaced(
          question.getIdentity(), owner -> Rotations.serialOf(snapshot, owner));
      boolean scattered = OpenFiles.areScattered(snapshot, question);
      ReadRight right =
          scattered ? OpenFiles.followed(snapshot, question.getRight()) : question.getRight();
      if (!Rights.of(snapshot, question.getOwner()).holds(right)) {
        throw new RoostException(
            ErrorCode.DENIED,
            question.getOwner() + " may no longer read this file. Ask the owner of its folder");
      }
      return RightConfirmed.newBuilder().setOnlyForThisFile(scattered).build();
    }
  }

  private AuditPage audit(AuditRequest request, Caller caller)
      throws IOException, InterruptedException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return longWork.inTurn(caller, () -> AuditTrail.page(snapshot, request, caller.owner()));
    }
  }

  private PathRights rights(RightsRequest request, Caller caller) throws RoostException {
    FilePath path = FilePath.parse(request.getPath());
    try (View.Snapshot snapshot = log.readLatest()) {
      Rights rights = Rights.of(snapshot, caller.owner());
      var _ = new Sight(snapshot, rights).get(path);
      return FolderShares.describe(snapshot, rights, path);
    }
  }

  private Uses use(Account account, Caller caller) throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      Accounts accounts = new Accounts(snapshot);
      Uses.Builder uses = Uses.newBuilder();
      if (account.hasPath()) {
        FilePath path = FilePath.parse(account.getPath());
        var _ = new Sight(snapshot, Rights.of(snapshot, caller.owner())).get(path);
        return uses.addAllUses(accounts.onTheWayTo(path)).build();
      }
      return uses.addAllUses(
              account.hasOwner()
                  ? List.of(accounts.ofOwner(account.getOwner()))
                  : accounts.owners())
          .build();
    }
  }

  private SnapshotList snapshots(Caller caller) throws IOException, InterruptedException {
    try (View.Snapshot view = log.readLatest()) {
      return longWork.inTurn(
          caller, () -> new Snapshots(view).list(Rights.of(view, caller.owner())));
    }
  }

  private People people() throws RoostException {
    try (View.Snapshot snapshot = log.readLatest()) {
      return People.newBuilder()
          .addAllGroups(Members.groups(snapshot))
          .addAllWithdrawn(Withdrawals.read(snapshot).getWithdrawnList())
          .build();
    }
  }

  /** A job's log may show anything that its owner can read. */
  private boolean sees(JobRecord job, Caller caller) throws RoostException {
    return job.getOwner().equals(caller.owner()) || readsEverything(caller);
  }

  private boolean readsEverything(Caller caller) throws RoostException {
    try (View.Snapshot snapshot = log.readLocal()) {
      return Rights.of(snapshot, caller.owner()).readsEverything();
    }
  }

  private JobRecord requireVisible(JobRecord job, Caller caller) throws RoostException {
    if (!sees(job, caller)) {
      throw new RoostException(
          ErrorCode.DENIED,
          "Job %d belongs to %s, and you are %s. Ask the owner or an admin"
              .formatted(job.getId(), job.getOwner(), caller.owner()));
    }
    // A kept shuffle's boundaries are keys of whoever's scan began it.
    return caller.role().covers(Role.ADMIN) ? job : job.toBuilder().clearBoundaries().build();
  }

  private JobList screen(JobList jobs, Caller caller) throws RoostException {
    JobList.Builder screened = jobs.toBuilder().clearJobs();
    for (JobRecord job : jobs.getJobsList()) {
      screened.addJobs(screen(job, caller));
    }
    return screened.build();
  }

  /**
   * Of another's job, an analyst sees who has the cluster's slots, for how long, and under which
   * label.
   */
  private JobRecord screen(JobRecord job, Caller caller) throws RoostException {
    if (sees(job, caller)) {
      return requireVisible(job, caller);
    }
    JobReport report = job.getReport();
    JobRecord.Builder shown = JobRecord.newBuilder();
    return (job.hasExpectedEnd() ? shown.setExpectedEnd(job.getExpectedEnd()) : shown)
        .setId(job.getId())
        .setOwner(job.getOwner())
        .setState(job.getState())
        .setSubmittedMillis(job.getSubmittedMillis())
        .setEndedMillis(job.getEndedMillis())
        .setSpec(
            JobSpec.newBuilder()
                .setName("private")
                .setLabel(job.getSpec().getLabel())
                .setDeadlineMillis(job.getSpec().getDeadlineMillis()))
        .setReport(
            JobReport.newBuilder()
                .addAllCounters(JobProblems.counterIn(report))
                .setMaps(report.getMaps())
                .setMapsDone(report.getMapsDone())
                .setReduces(report.getReduces())
                .setReducesDone(report.getReducesDone())
                .setMapShare(report.getMapShare())
                .setReduceShare(report.getReduceShare())
                .setAttemptsRunning(report.getAttemptsRunning()))
        .build();
  }

  private Timeline screenTimeline(TimelineRequest request, Timeline timeline, Caller caller)
      throws RoostException {
    if (!readsEverything(caller)) {
      try (View.Snapshot snapshot = log.readLocal()) {
        var _ = requireVisible(new JobRecords(snapshot).get(request.getJob()), caller);
      }
    }
    return timeline;
  }
}
