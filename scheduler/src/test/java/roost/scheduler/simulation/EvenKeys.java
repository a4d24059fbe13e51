package roost.scheduler.simulation;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import roost.wire.Layout;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;

/**
 * A kept job's map output, spread evenly over the keys of four bytes, which are sampled at random.
 *
 * @param nanosPerByte what its reducers take
 */
record EvenKeys(double bytes, double nanosPerByte, int maps, int keysPerMap) {
  /** How much of it a reduce reads. */
  double bytesOf(Layout layout, int reduce) {
    return bytes * (placeOf(layout.to(reduce), 1) - placeOf(layout.from(reduce), 0));
  }

  private static double placeOf(ByteString key, double ifNone) {
    return key == null
        ? ifNone
        : new BigInteger(1, key.toByteArray()).doubleValue() / Math.pow(256, key.size());
  }

  /** Gives a sample's or a map's result its keys. */
  TaskResult sampled(TaskResult plain) {
    TaskResult.Builder result =
        plain.toBuilder().clearSampledKeys().clearKeyWeights().clearKeysPerSplit();
    SplittableRandom random = new SplittableRandom(plain.getAttempt().getTask());
    List<ByteString> keys =
        random
            .ints(keysPerMap)
            .mapToObj(key -> ByteString.copyFrom(ByteBuffer.allocate(4).putInt(0, key)))
            .toList();
    if (plain.getAttempt().getPhase() == Phase.MAP) {
      keys.forEach(
          key -> result.addSampledKeys(key).addKeyWeights((long) (bytes / maps / keysPerMap)));
    } else if (plain.getAttempt().getPhase() == Phase.SAMPLE) {
      result.addAllSampledKeys(keys).addKeysPerSplit(keysPerMap);
    }
    if (result.hasPieceCost()) {
      result.getPieceCostBuilder().setNanosPerByte(nanosPerByte);
    }
    return result.build();
  }
}
