package roost.shuffle.kept;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import roost.wire.RoostException;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Pull;
import roost.wire.proto.Pulled;
import roost.wire.proto.ReadNotes;
import roost.wire.proto.WantedOutput;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** Passes the notes of kept outputs from their sources on to one job's runners. Thread-safe. */
public final class NotesRelay {
  /** So that the job's maps don't each wait for it in turn. */
  private static final Duration SHUNNED_FOR = Duration.ofMinutes(2);

  private final Rpc rpc;
  private final String rack;
  private final Map<String, Long> stalledAt = new ConcurrentHashMap<>();

  public NotesRelay(Rpc rpc, String rack) {
    this.rpc = rpc;
    this.rack = rack;
  }

  public void relay(ReadNotes request, int partition, WorkerInfo source, Exchange runner)
      throws RoostException {
    Duration patience = Patience.forInput(request.getBytesAtStake());
    long heard = System.nanoTime();
    stalledAt.values().removeIf(at -> System.nanoTime() - at > SHUNNED_FOR.toNanos());
    if (stalledAt.containsKey(source.getName())) {
      throw new RoostException(ErrorCode.UNAVAILABLE, source.getName() + " has stalled");
    }
    Pull pull =
        Pull.newBuilder()
            .setJob(request.getJob())
            .setRack(rack)
            .addPartitions(partition)
            .setLimit(Integer.MAX_VALUE)
            .addWanted(WantedOutput.newBuilder().setOutput(request.getOutput()))
            .setAdopting(true)
            .build();
    try (Exchange from = rpc.open(source.getAddress(), ShuffleMethods.PULL, pull, Rpc.SILENCE)) {
      from.timeout(Rpc.SILENCE, patience);
      Pulled message;
      do {
        heard = System.nanoTime();
        message = from.receive(Pulled.parser());
        runner.send(message, ByteBuffer.wrap(from.readPayload()));
      } while (!message.hasLast());
      from.finish();
    } catch (RoostException e) {
      if (System.nanoTime() - heard >= patience.toNanos()) {
        stalledAt.put(source.getName(), System.nanoTime());
      }
      throw e;
    }
  }
}
