package roost.examples.sort;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.InputFormat;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Reducer;
import roost.api.Split;
import roost.api.TaskContext;

/**
 * Fails unless its input, in name order, is sorted. Its counters equal the generator's if no record
 * was lost or changed. Maps check each split, and one reducer checks where the splits meet.
 */
public final class Validate implements Job {
  @Override
  public Pipeline<Split, String, Bytes> define(List<String> args) {
    InputFormat<Split> splits = (split, sink) -> sink.accept(split);
    return Pipeline.<Split, String, Bytes>map(
            splits,
            Codec.STRING,
            Codec.BYTES,
            context -> (split, out) -> check(split, out, context))
        .partition(new Partitioner.Custom<>((_, _) -> 0))
        .reduce(_ -> checkSeams());
  }

  /** Emits the split's first and last keys, under a name that sorts as the splits do. */
  private static void check(Split split, Emitter<String, Bytes> out, TaskContext context)
      throws IOException {
    String place = "%s at byte %019d".formatted(split.path(), split.start());
    Order order = new Order();
    Records.Tally tally = new Records.Tally();
    new Records()
        .read(
            split,
            record -> {
              tally.add(record);
              order.next(record, place);
              if (order.keys == 1) {
                out.emit(place, Bytes.of(order.last));
              }
            });
    if (order.keys > 0) {
      out.emit(place, Bytes.of(order.last));
    }
    tally.report(context);
  }

  private static Reducer<String, Bytes> checkSeams() {
    Order order = new Order();
    return (place, keys) -> {
      for (Bytes key : keys) {
        order.next(key, place);
      }
    };
  }

  private static final class Order {
    private final byte[] last = new byte[Records.KEY_BYTES];
    private long keys;

    void next(Bytes record, String place) throws BadInputException {
      int from = record.offset();
      if (Arrays.compareUnsigned(last, 0, last.length, record.array(), from, from + last.length)
          > 0) {
        throw new BadInputException("Records are out of order in the split of " + place);
      }
      System.arraycopy(record.array(), from, last, 0, last.length);
      keys++;
    }
  }
}
