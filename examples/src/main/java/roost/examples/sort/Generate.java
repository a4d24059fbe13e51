package roost.examples.sort;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Job;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.api.TaskContext;

/** Writes random records. It reads nothing, so run it with --maps and no --input. */
public final class Generate implements Job {
  @Override
  public Pipeline<Bytes, Bytes, Bytes> define(List<String> args) {
    if (args.isEmpty() || args.size() > 3 || !args.stream().allMatch(a -> a.matches("\\d{1,12}"))) {
      throw new IllegalArgumentException(
          "Give the job these numbers: -- RECORDS [SEED [PERCENT_WITH_ONE_KEY]]");
    }
    long records = Long.parseLong(args.getFirst());
    long seed = args.size() > 1 ? Long.parseLong(args.get(1)) : 0;
    long hotPercent = args.size() > 2 ? Long.parseLong(args.get(2)) : 0;
    return Pipeline.map(
        new Records(),
        Codec.BYTES,
        Codec.BYTES,
        context -> new Writer(context, records, seed, hotPercent));
  }

  private record Writer(TaskContext context, long records, long seed, long hotPercent)
      implements Mapper<Bytes, Bytes, Bytes> {
    @Override
    public void map(Bytes record, Emitter<Bytes, Bytes> out) {
      throw new IllegalArgumentException("The generator takes no --input");
    }

    @Override
    public void finish(Emitter<Bytes, Bytes> out) throws IOException {
      SplittableRandom random = new SplittableRandom(seed * 1_000_003 + context.task());
      ByteBuffer words = ByteBuffer.allocate(Math.ceilDiv(Records.BYTES, 8) * 8);
      Bytes record = new Bytes().set(words.array(), 0, Records.BYTES);
      Records.Tally tally = new Records.Tally();
      OutputStream part = context.output();
      for (long row = context.task(); row < records; row += context.tasks()) {
        words.clear();
        while (words.hasRemaining()) {
          words.putLong(random.nextLong());
        }
        if (hotPercent > 0 && random.nextInt(100) < hotPercent) {
          Arrays.fill(words.array(), 0, Records.KEY_BYTES, (byte) 'x');
        }
        record.writeTo(part);
        tally.add(record);
      }
      tally.report(context);
    }
  }
}
