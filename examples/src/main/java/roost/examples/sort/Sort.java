package roost.examples.sort;

import java.io.OutputStream;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Job;
import roost.api.Mapper;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Reducer;

/** Sorts records, so that the parts in name order are one sorted whole. */
public final class Sort implements Job {
  @Override
  public Pipeline<Bytes, Bytes, Bytes> define(List<String> args) {
    return Pipeline.map(new Records(), Codec.BYTES, Codec.BYTES, _ -> split())
        .partition(new Partitioner.ByRange<>())
        .reduce(context -> join(context.output()));
  }

  private static Mapper<Bytes, Bytes, Bytes> split() {
    Bytes key = new Bytes();
    Bytes rest = new Bytes();
    return (record, out) ->
        out.emit(
            key.set(record.array(), record.offset(), Records.KEY_BYTES),
            rest.set(
                record.array(),
                record.offset() + Records.KEY_BYTES,
                Records.BYTES - Records.KEY_BYTES));
  }

  private static Reducer<Bytes, Bytes> join(OutputStream part) {
    return (key, rests) -> {
      for (Bytes rest : rests) {
        key.writeTo(part);
        rest.writeTo(part);
      }
    };
  }
}
