package roost.shuffle.task;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.api.Bytes;
import roost.shuffle.records.Batch;
import roost.shuffle.records.Stretch;
import roost.shuffle.streams.Payloads;
import roost.wire.Layout;
import roost.wire.proto.CellNotes;
import roost.wire.proto.Pulled;
import roost.wire.rpc.Exchange;

/** Reads the answer to a {@link ReadNotes}, a cell at a time. For one thread. */
public final class NotesInput {
  private static final Logger LOG = LoggerFactory.getLogger(NotesInput.class);

  /** All the notes of the cell with this number. */
  public record Noted(int cell, CellNotes notes) {}

  private final Exchange worker;
  private final int partition;
  private final Deque<Noted> ready = new ArrayDeque<>();
  private final CellNotes.Builder open = CellNotes.newBuilder();
  private boolean ended;

  public NotesInput(Exchange worker, Layout layout) {
    this.worker = worker;
    partition = layout.notes();
  }

  /** Null at the end, which comes early if the source fails. The other cells can be mapped. */
  public @Nullable Noted next() {
    try {
      while (ready.isEmpty() && !ended) {
        receive();
      }
    } catch (IOException e) {
      LOG.debug("Cannot read the notes of a kept output: {}", e.toString());
      ended = true;
    }
    return ready.poll();
  }

  private void receive() throws IOException {
    Pulled message = worker.receive(Pulled.parser());
    if (message.hasLast()) {
      ended = true;
      worker.finish();
    } else if (message.hasSlices()) {
      byte[] bytes = Payloads.receive(worker, Batch.bytesOf(message.getSlices()));
      Batch batch = new Batch(message.getOutput(), message.getBatch(), message.getSlices(), bytes);
      batch.verify();
      List<Stretch> stretches = new ArrayList<>();
      batch.addStretches(partition, stretches);
      for (Stretch stretch : stretches) {
        for (Bytes value : stretch.values()) {
          if (open.mergeFrom(value.array(), value.offset(), value.length()).getLast()) {
            ready.add(new Noted(stretch.origin().cell(), open.build()));
            open.clear();
          }
        }
      }
    }
  }
}
