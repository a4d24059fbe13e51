package roost.meta.reads;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.meta.audit.Deeds;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.access.AnalystIdentity;
import roost.wire.access.Caller;
import roost.wire.access.TaskIdentity;
import roost.wire.proto.AuditEntries;
import roost.wire.proto.AuditEntry;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;

/**
 * Logs the reads that this member has answered, in batches and behind the answers, so that a read
 * waits for no commit. It goes on through a change of leader, and a restart. Thread-safe.
 */
public final class ReadRecorder implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ReadRecorder.class);
  private static final Duration BETWEEN_BATCHES = Duration.ofMillis(100);

  /**
   * Each commit holds up the reads around it, so a busy member makes few. See journal/rights.md.
   */
  private static final int MOST_PAUSES = 10;

  private static final int ENTRIES_FOR_A_PAUSE = 5;
  private static final Duration PATIENCE = Duration.ofSeconds(2);
  private static final int MOST_WAITING = 20_000;
  private static final int MOST_BATCH_BYTES = 1 << 20;

  /** The page lists a folder every two seconds, and each of a job's tasks may open one file. */
  private static final Duration REPEATS_IGNORED_FOR = Duration.ofMinutes(1);

  private final MetaClient meta;
  private final LongSupplier lastIndex;
  private final UnloggedReads waiting;
  private final Set<AuditEntry> recent = ConcurrentHashMap.newKeySet();
  private final Thread sender = Thread.ofPlatform().daemon().name("audit").unstarted(this::send);
  private volatile long recentSince = System.nanoTime();

  public ReadRecorder(MetaClient meta, LongSupplier lastIndex, Path folder) {
    waiting = new UnloggedReads(folder, MOST_WAITING);
    this.lastIndex = lastIndex;
    this.meta = meta;
  }

  public void start() {
    sender.start();
  }

  /** As {@link #noteAlways}, but what Roost's own code does for a job is in the job's entry. */
  public void note(Caller caller, AuditEntry.Builder deed) throws RoostException {
    if (caller.task().filter(TaskIdentity::trusted).isEmpty()) {
      noteAlways(caller, deed);
    }
  }

  /** As {@link #note}, for a change that has been made. Its sender must not hear otherwise. */
  public void noteApplied(Caller caller, AuditEntry.Builder deed) throws RoostException {
    try {
      note(caller, deed);
    } catch (RoostException e) {
      throw new RoostException(ErrorCode.OUTCOME_UNKNOWN, e.failure().getMessage(), e);
    }
  }

  /** Holds the caller back if the log has fallen far behind: nothing is read unrecorded. */
  public void noteAlways(Caller caller, AuditEntry.Builder deed) throws RoostException {
    Optional<TaskIdentity> task = caller.task();
    deed.setWho(caller.owner()).setJob(task.map(each -> Runs.jobOf(each.job())).orElse(0L));
    if ((task.isPresent() || deed.getAction().equals("list")) && isRepeat(deed.build())) {
      return;
    }
    add(deed);
  }

  private void add(AuditEntry.Builder deed) throws RoostException {
    try {
      if (!waiting.offer(
          deed.setMillis(System.currentTimeMillis()).setAnsweredAt(lastIndex.getAsLong()).build(),
          PATIENCE)) {
        recent.clear();
        throw RoostException.heldBack("The audit trail has fallen behind. Try again");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new RoostException(ErrorCode.UNAVAILABLE, "The node is stopping", e);
    }
  }

  /** For a caller who has proved to hold a withdrawn or replaced one. It never fails. */
  public void noteEndedCredential(String identity) {
    Optional<AnalystIdentity> analyst = AnalystIdentity.parse(identity);
    if (analyst.isEmpty()) {
      return;
    }
    AuditEntry.Builder deed = Deeds.deed("connect").setRefused(true).setWho(analyst.get().owner());
    try {
      if (!isRepeat(deed.build())) {
        add(deed);
      }
    } catch (RoostException e) {
      LOG.warn("The trail lacks a try of {}: {}", identity, e.getMessage());
    }
  }

  private boolean isRepeat(AuditEntry deed) {
    if (recent.size() > MOST_WAITING
        || System.nanoTime() - recentSince > REPEATS_IGNORED_FOR.toNanos()) {
      recent.clear();
      recentSince = System.nanoTime();
    }
    return !recent.add(deed);
  }

  private void send() {
    try {
      while (true) {
        UnloggedReads.Batch batch = waiting.take();
        logAll(batch.entries.iterator());
        waiting.forget(batch);
        int pauses = Math.min(MOST_PAUSES, 1 + batch.entries.size() / ENTRIES_FOR_A_PAUSE);
        while (!waiting.isHalfFull() && pauses-- > 0) {
          Thread.sleep(BETWEEN_BATCHES);
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void logAll(Iterator<AuditEntry> entries) throws InterruptedException {
    while (entries.hasNext()) {
      AuditEntries.Builder some = AuditEntries.newBuilder();
      for (int bytes = 0; bytes < MOST_BATCH_BYTES && entries.hasNext(); ) {
        AuditEntry next = entries.next();
        some.addEntries(next);
        bytes += next.getSerializedSize();
      }
      while (!logged(some.build())) {
        Thread.sleep(BETWEEN_BATCHES);
      }
    }
  }

  private boolean logged(AuditEntries batch) {
    try {
      meta.mutate(Command.newBuilder().setRecordAudit(batch));
      return true;
    } catch (IOException e) {
      LOG.debug("The audit trail waits: {}", e.getMessage());
      return false;
    }
  }

  @Override
  public void close() {
    sender.interrupt();
    waiting.close();
  }
}
