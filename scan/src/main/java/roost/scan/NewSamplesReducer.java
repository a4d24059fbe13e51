package roost.scan;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import roost.api.Bytes;
import roost.api.FileId;
import roost.api.ReduceInput;
import roost.api.Reducer;
import roost.api.TaskContext;
import roost.scan.fit.ModelVariants;

/**
 * Joins the records at a model's positions, for the new samples' calls. It reads only the files
 * that have such samples, which mostly lie in small runs of their own. Where their records need the
 * other files' to be understood, it reads that position again. See journal/new-samples-alone.md.
 */
final class NewSamplesReducer implements Reducer<Bytes, Bytes> {
  private static final int VALUE_BYTES = 96;

  private record Value(Bytes bytes, FileId file, long label) {}

  /**
   * A position that has been read, but not joined.
   *
   * @param values none if all files must be read for it
   */
  private record Held(Bytes key, List<Value> values) {}

  private final TaskContext context;
  private final ModelVariants variants;
  private final Set<Long> labels;
  private final ScanReducer joiner;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;

  /**
   * @param labels those of the files with new samples
   */
  NewSamplesReducer(
      TaskContext context, ModelVariants variants, Set<Long> labels, ScanReducer joiner) {
    this.context = context;
    this.variants = variants;
    this.labels = labels;
    this.joiner = joiner;
    joiner.ignoreEvidence();
  }

  @Override
  public void read(ReduceInput<Bytes, Bytes> input) throws IOException {
    Bytes from = new Bytes();
    for (boolean more = !labels.isEmpty(); more; ) {
      input.read(from, null, labels, this::hold);
      more = isFull();
      for (Held position : held) {
        from = after(position.key);
        if (position.values.isEmpty()) {
          input.read(position.key, from, null, this::take);
        } else {
          join(position);
        }
      }
      held.clear();
      heldBytes = 0;
    }
  }

  private boolean hold(Bytes key, Iterable<Bytes> values) {
    if (variants.mayBeAt(key)) {
      List<Value> own = new ArrayList<>();
      for (Bytes value : values) {
        own.add(new Value(Bytes.of(value.copy()), context.source(), context.label()));
        heldBytes += VALUE_BYTES + value.length();
      }
      boolean plain = variants.areUnderstoodAlone(key, own.stream().map(Value::bytes).toList());
      held.add(new Held(Bytes.of(key.copy()), plain ? own : List.of()));
    }
    return !isFull();
  }

  private boolean isFull() {
    return heldBytes > context.memory() / 8;
  }

  private static Bytes after(Bytes key) {
    return Bytes.of(Arrays.copyOf(key.copy(), key.length() + 1));
  }

  private void join(Held position) throws IOException {
    joiner.join(
        position.key,
        taker -> {
          for (Value value : position.values) {
            taker.take(value.bytes, value.file, value.label);
          }
        });
    context.progress();
  }

  private boolean take(Bytes key, Iterable<Bytes> values) throws IOException {
    reduce(key, values);
    return true;
  }

  @Override
  public void reduce(Bytes key, Iterable<Bytes> values) throws IOException {
    joiner.reduce(key, values);
  }

  @Override
  public void finish() throws IOException {
    joiner.finish();
  }
}
