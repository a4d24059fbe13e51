package roost.shuffle.source;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.shuffle.records.Batch;
import roost.shuffle.streams.Payloads;
import roost.shuffle.streams.Uplink;
import roost.wire.RoostException;
import roost.wire.proto.Empty;
import roost.wire.proto.LogCursor;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.Traffic;
import roost.wire.proto.WantedOutput;
import roost.wire.rpc.Exchange;

/** Answers one {@link Pull}. */
public final class PullAnswer {

  /** What a message counts for against the limit, so that empty batches end an answer too. */
  private static final int MESSAGE_BYTES = 64;

  private final Outputs outputs;
  private final Pull pull;
  private final Exchange home;
  private final Uplink uplink;
  private final BitSet partitions = new BitSet();
  private long sent;

  public PullAnswer(Outputs outputs, Pull pull, Exchange home, Uplink uplink) {
    this.outputs = outputs;
    this.pull = pull;
    this.home = home;
    this.uplink = uplink;
    pull.getPartitionsList().forEach(partitions::set);
  }

  /** The log is null if this worker knows nothing of the job, and may still have kept outputs. */
  public void send(@Nullable JobLog log) throws IOException {
    Pulled.Builder last = Pulled.newBuilder();
    if (pull.getWantedCount() > 0) {
      if (log != null) {
        log.unfollow(pull);
      }
      sendWanted();
    } else if (log != null) {
      last.setCursor(follow(log));
    }
    home.send(last.setLast(full()).build());
  }

  private boolean full() {
    return sent >= pull.getLimit();
  }

  private LogCursor follow(JobLog log) throws IOException {
    int next = log.beginPull(pull);
    try {
      for (JobLog.Entry entry = log.get(next); entry != null && !full(); entry = log.get(next)) {
        Pulled.Builder message = Pulled.newBuilder().setCursor(log.cursorAt(++next));
        Output output = entry.output();
        if (output.dropped() || !output.has(pull.getPartitionsList())) {
          continue;
        }
        if (entry.number() == JobLog.END) {
          sendEnd(output, message);
        } else {
          boolean inMemory = output.inMemory(entry.number());
          sendBatch(output, entry.number(), message);
          log.served(pull, next, inMemory);
          outputs.recheck();
        }
      }
      if (!full()) {
        log.served(pull, next, true);
      }
      return log.cursorAt(next);
    } finally {
      log.endPull(pull);
    }
  }

  private void sendWanted() throws IOException {
    for (WantedOutput wanted : pull.getWantedList()) {
      Output output = outputs.get(wanted.getOutput());
      if (output != null && pull.getAdopting()) {
        outputs.verifyFor(pull.getJob(), output);
      }
      boolean sound =
          output != null && output.end() != null && output.has(pull.getPartitionsList());
      for (int number = wanted.getFromBatch();
          output != null && sound && number < output.batches();
          number++) {
        if (full()) {
          return;
        }
        sound = sendBatch(output, number, Pulled.newBuilder());
      }
      // Its notices read as empty once its job has ended.
      if (output != null && sound && output.has(pull.getPartitionsList())) {
        sendEnd(output, Pulled.newBuilder());
      } else if (Objects.equals(output, outputs.get(wanted.getOutput()))
          || outputs.get(wanted.getOutput()) == null) {
        // Otherwise a purged copy has just taken its place, and the home will ask again.
        sendSmall(
            Pulled.newBuilder()
                .setOutput(wanted.getOutput())
                .setLacking(Empty.getDefaultInstance()));
      }
    }
  }

  /** Returns false if there is no good copy. */
  private boolean sendBatch(Output output, int number, Pulled.Builder message) throws IOException {
    return outputs.send(
        output,
        number,
        partitions::get,
        Traffic.FOREGROUND,
        home,
        slices -> {
          uplink.send(pull.getRack(), Batch.bytesOf(slices));
          sent += MESSAGE_BYTES + Batch.bytesOf(slices);
          return message.setOutput(output.id()).setBatch(number).setSlices(slices).build();
        });
  }

  private void sendEnd(Output output, Pulled.Builder message) throws RoostException {
    sendSmall(message.setOutput(output.id()).setEnd(Objects.requireNonNull(output.end())));
  }

  private void sendSmall(Pulled.Builder message) throws RoostException {
    Payloads.send(home, message.build(), ByteBuffer.allocate(0));
    sent += MESSAGE_BYTES;
  }
}
