package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.shuffle.home.HomeMemory;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.shuffle.streams.Uplink;
import roost.wire.KeyRanges;
import roost.wire.RoostException;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.Empty;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.Traffic;
import roost.wire.proto.WantedOutput;
import roost.wire.rpc.Exchange;

/** Answers one {@link Pull}, with batches in the order in which they came. */
public final class PullAnswer {
  /** What a message counts for against the limit, so that ends alone can fill an answer. */
  private static final int MESSAGE_BYTES = 64;

  private static final int MOST_FOLLOWED = 4096;

  /** Batches of one output, one after the other, that have nothing for the home. */
  private record Empties(HeldBatch last, int count) {}

  private final Outputs outputs;
  private final Pull pull;
  private final List<Integer> lot;
  private final @Nullable JobLog log;
  private final Exchange home;
  private final Uplink uplink;
  private final HomeMemory buffers;
  private final Pulled.Builder last = Pulled.newBuilder().setLast(false);

  /** The outputs that the home has been told it can't have. */
  private final Set<Long> lacking = new HashSet<>();

  /**
   * The next message about their output counts them. Most batches of notes and notices are such.
   */
  private final Map<Output, Empties> unsent = new LinkedHashMap<>();

  private long sent;

  /** Of the whole batches that the slices came from. */
  private long passed;

  private int place;

  /** The log is null if this worker knows nothing of the job, and may still have kept outputs. */
  public PullAnswer(
      Outputs outputs,
      Pull pull,
      @Nullable JobLog log,
      Exchange home,
      Uplink uplink,
      HomeMemory buffers) {
    this.buffers = buffers;
    this.outputs = outputs;
    this.pull = pull;
    // Neither a map that reads notes nor an excerpt follows the log.
    this.log = pull.getAdopting() || pull.getKeyRangesCount() > 0 ? null : log;
    this.home = home;
    this.uplink = uplink;
    lot = pull.getPartitionsList();
  }

  public void send() throws IOException {
    if (pull.getWantedCount() > 0) {
      List<JobLog.Entry> wanted = wanted();
      sendAll(wanted, 0, wanted.isEmpty() ? -1 : wanted.getLast().serial());
    } else if (log != null) {
      place = log.placeOf(pull.getCursor());
      List<JobLog.Entry> entries = log.from(place, MOST_FOLLOWED);
      last.setLast(entries.size() == MOST_FOLLOWED);
      sendAll(entries, log.serialBefore(place) + 1, Followers.NO_END);
      last.setCursor(log.cursorAt(place))
          .setHurry(last.getHurry() || outputs.memory.isMuch(passed));
    }
    home.send(last.build());
  }

  private List<JobLog.Entry> wanted() throws IOException {
    List<JobLog.Entry> entries = new ArrayList<>();
    for (WantedOutput wanted : pull.getWantedList()) {
      Output output = outputs.get(wanted.getOutput());
      if (output == null || output.end() == null || !canGive(output)) {
        lack(wanted.getOutput());
        continue;
      }
      List<HeldBatch> batches = output.batchesFrom(wanted.getFromBatch());
      batches.forEach(batch -> entries.add(new JobLog.Entry(batch)));
      entries.add(
          new JobLog.Entry(output, null, batches.isEmpty() ? -1 : batches.getLast().serial));
    }
    entries.sort(Comparator.comparingLong(JobLog.Entry::serial));
    return entries;
  }

  /** With no batch among the entries, the home has got as far as {@code reached}. */
  private void sendAll(List<JobLog.Entry> entries, long reached, long lastSerial)
      throws IOException {
    List<HeldBatch> batches =
        entries.stream().map(JobLog.Entry::batch).filter(Objects::nonNull).toList();
    if (log != null) {
      log.followers.beginPull(
          lot, batches.isEmpty() ? reached : batches.getFirst().serial, lastSerial);
    }
    SharedPass pass = log == null ? null : log.pass;
    try (LogReader reader =
        new LogReader(batches, lot, pull.getLimit(), Traffic.FOREGROUND, pass)) {
      if (batches.isEmpty()) {
        served(reached, true);
      }
      for (int i = 0; i < entries.size() && sendOne(entries.get(i), reader); i++) {
        place++;
      }
      for (Empties empties : unsent.values()) {
        sendSmall(
            Pulled.newBuilder()
                .setOutput(empties.last.output.id())
                .setBatch(empties.last.number)
                .setEmptyBefore(empties.count - 1)
                .setSlices(BatchIndex.getDefaultInstance()));
      }
    } finally {
      if (log != null) {
        log.followers.endPull(lot);
        log.pass.endIfDone();
      }
      if (passed > 0) {
        outputs.memory.recheck();
      }
    }
  }

  /** Returns false if the answer ends before this entry. */
  private boolean sendOne(JobLog.Entry entry, LogReader reader) throws IOException {
    HeldBatch batch = entry.batch();
    Output output = entry.output();
    // What is read and then cut off by the limit would have to be read again.
    if (sent >= pull.getLimit()
        || (batch != null && !reader.hasNextAtHand() && sent > pull.getLimit() / 2)) {
      last.setLast(true);
      return false;
    }
    if (batch == null) {
      if (canGive(output)) {
        sendSmall(message(output).setEnd(Objects.requireNonNull(output.end())));
      } else {
        lack(output.id());
      }
      return true;
    }
    boolean inMemory = batch.segment == null;
    served(batch.serial, inMemory);
    Slices slices = reader.next();
    if (slices == null) {
      last.setHurry(true);
      return false;
    }
    if (!canGive(output)) {
      lack(output.id());
    } else if (pull.getKeyRangesCount() > 0) {
      sendWantedKeys(batch, slices);
    } else {
      send(batch, slices);
    }
    passed += batch.bytes;
    served(batch.serial + 1, inMemory);
    return true;
  }

  private void send(HeldBatch batch, Slices slices) throws IOException {
    Output output = batch.output;
    if (slices.isEmpty()) {
      unsent.put(output, new Empties(batch, takeUnsent(output) + 1));
    } else if (!LogReader.send(output, slices, home, index -> announce(batch, index))) {
      lack(output.id());
    }
  }

  private void sendWantedKeys(HeldBatch batch, Slices all) throws IOException {
    try (HomeMemory.Lease _ = buffers.leaseLargeBuffers(2L * all.bytes())) {
      Slices wanted;
      try {
        wanted = all.within(new KeyRanges(pull.getKeyRangesList()));
      } catch (RoostException e) {
        batch.output.condemn(e);
        lack(batch.output.id());
        return;
      }
      send(batch, wanted);
    }
  }

  /** Once false, it stays so. Notices read as empty when their job has ended. */
  private boolean canGive(Output output) {
    return !output.dropped() && output.has(lot);
  }

  private void served(long next, boolean fromMemory) {
    if (log != null) {
      log.followers.served(lot, next, fromMemory);
    }
  }

  private Pulled announce(HeldBatch batch, BatchIndex slices) {
    uplink.send(pull.getRack(), Batch.bytesOf(slices));
    sent += MESSAGE_BYTES + Batch.bytesOf(slices);
    return message(batch.output).setBatch(batch.number).setSlices(slices).build();
  }

  private int takeUnsent(Output output) {
    Empties empties = unsent.remove(output);
    return empties == null ? 0 : empties.count;
  }

  private Pulled.Builder message(Output output) {
    Pulled.Builder message =
        Pulled.newBuilder().setOutput(output.id()).setEmptyBefore(takeUnsent(output));
    return log == null || pull.getWantedCount() > 0
        ? message
        : message.setCursor(log.cursorAt(place + 1));
  }

  /** A home that follows the log needn't hear of it, since the output may not count. */
  private void lack(long output) throws RoostException {
    if (pull.getWantedCount() > 0 && lacking.add(output)) {
      sendSmall(Pulled.newBuilder().setOutput(output).setLacking(Empty.getDefaultInstance()));
    }
  }

  private void sendSmall(Pulled.Builder message) throws RoostException {
    Payloads.send(home, message.build(), ByteBuffer.allocate(0));
    sent += MESSAGE_BYTES;
  }
}
