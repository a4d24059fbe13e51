package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Attach;
import roost.wire.proto.Empty;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;
import roost.wire.proto.JobList;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReportsRequest;
import roost.wire.proto.JobStanding;
import roost.wire.proto.JobStatusRequest;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.OwnedJob;
import roost.wire.proto.SchedulerOrder;
import roost.wire.rpc.Method;

/** What the metadata leader serves about jobs. Ids 40 to 49. */
public final class SchedulerMethods {
  /** By one call of {@link #FIND_INPUT_FILE}. */
  public static final int MOST_FILES_FOUND = 500;

  /** A stream. */
  public static final Method<Attach, SchedulerOrder> ATTACH =
      new Method<>(40, Role.NODE, Attach::parser, SchedulerOrder::parser);

  public static final Method<JobStatusRequest, JobRecord> JOB_STATUS =
      new Method<>(41, Role.ANALYST, JobStatusRequest::parser, JobRecord::parser);

  /** Only the figures of each job, so that all fit in one answer. */
  public static final Method<Empty, JobList> LIST_JOBS =
      new Method<>(42, Role.ANALYST, Empty::parser, JobList::parser);

  /** Fails unless this member runs the scheduler. */
  public static final Method<Empty, Empty> LEADS =
      new Method<>(43, Role.NODE, Empty::parser, Empty::parser);

  public static final Method<FindInputFile, FoundInputFile> FIND_INPUT_FILE =
      new Method<>(44, Role.TASK, FindInputFile::parser, FoundInputFile::parser);

  public static final Method<JobReportsRequest, JobList> JOB_REPORTS =
      new Method<>(45, Role.ANALYST, JobReportsRequest::parser, JobList::parser);

  public static final Method<NotesRequest, NotePage> READ_NOTES =
      new Method<>(46, Role.TASK, NotesRequest::parser, NotePage::parser);

  /** Any member answers, with all that has been committed. No, if the owner was withdrawn. */
  public static final Method<OwnedJob, JobStanding> JOB_STANDING =
      new Method<>(49, Role.NODE, OwnedJob::parser, JobStanding::parser);

  private SchedulerMethods() {}
}
