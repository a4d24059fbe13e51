package roost.scan.genes;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.lang.ref.SoftReference;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.added.Leak;
import roost.scan.rows.Budget;
import roost.scan.support.DoubleStore;
import roost.scan.tails.Shape;

/** The null models that a machine has fetched from the first stage's files. Thread-safe. */
final class NullFits {
  private record Stored(NullFit fit, DoubleStore.StoredFloats values, @Nullable Stored sloped) {
    Model fetch(DoubleStore.Buffer buffer) {
      return new Model(fit, values.fetch(buffer));
    }
  }

  /** Those of one contig, or of all if there are no predictions. */
  final class Line {
    private final int number;
    private final AtomicReferenceArray<Stored> fits;
    private final Object[] locks;
    private final DoubleStore store;

    private Line(int number, TaskContext context) throws IOException {
      this.number = number;
      fits = new AtomicReferenceArray<>(study.traits().size());
      locks = Stream.generate(Object::new).limit(fits.length()).toArray();
      store = new DoubleStore(context.workFolder(), room * 3 / 4);
    }

    /** Fetches any that are not here. Reducers start at different ones, and so share that work. */
    private void fetchAll(TaskContext context) throws IOException {
      long first = Math.floorMod(CarrierGroups.mixed(context.task()), fits.length());
      for (int i = 0; i < fits.length(); i++) {
        int index = (int) ((first + i) % fits.length());
        synchronized (locks[index]) {
          if (fits.get(index) == null) {
            fits.set(index, fetch(index, context));
          }
        }
        context.progress();
      }
    }

    private Stored fetch(int index, TaskContext context) throws IOException {
      Split file = context.temporaryFile(ModelFitter.fileOf(study.traits().get(index).number()));
      byte[] written = new byte[Math.toIntExact(file.fileSize() / study.models())];
      file.read((long) number * written.length, written, 0, written.length);
      Frame frame = study.frameOf(index);
      DataInputStream in = new DataInputStream(new ByteArrayInputStream(written));
      Fitted fitted = Fitted.read(frame.covariates.design(), in);
      Leak leak = in.readBoolean() ? Leak.read(study.covariates(), in, store) : null;
      Stored sloped =
          in.readBoolean()
              ? stored(index, Fitted.read(frame.covariates.design(), in), true, leak, null)
              : null;
      return stored(index, fitted, study.isPredicted(), leak, sloped);
    }

    private Stored stored(
        int index, Fitted fitted, boolean hasOffsets, @Nullable Leak leak, @Nullable Stored sloped)
        throws IOException {
      Frame frame = study.frameOf(index);
      Shape shape = fitted.shape(frame);
      shape = shape == null ? null : shape.movedTo(store);
      return new Stored(
          new NullFit(
              study, index, frame, fitted, hasOffsets, shape, leak, room / 4 / fits.length()),
          store.add(fitted.values()),
          sloped);
    }

    Model get(int phenotype, DoubleStore.Buffer buffer) {
      return fits.get(phenotype).fetch(buffer);
    }

    /** The same with {@link BatchSlopes}, or null if it needs none. */
    @Nullable Model sloped(int phenotype, DoubleStore.Buffer buffer) {
      Stored sloped = fits.get(phenotype).sloped();
      return sloped == null ? null : sloped.fetch(buffer);
    }

    int number() {
      return number;
    }
  }

  private final GeneStudy study;

  /** The heap for one line. */
  private final long room;

  /** Those that no reducer uses give way when the heap is short. */
  private final Map<Integer, SoftReference<Line>> lines = new HashMap<>();

  NullFits(GeneStudy study) {
    this.study = study;
    Budget budget = study.budget();
    // Each of the machine's reducers may be on another contig.
    room = budget.phenotypes() / (study.isPredicted() ? budget.slots() : 1);
  }

  Line fetch(int number, TaskContext context) throws IOException {
    Line line = lineOf(number, context);
    try {
      line.fetchAll(context);
    } catch (IOException e) {
      // Its store may lie in the folder of an attempt that has ended.
      forget(number);
      throw e;
    }
    return line;
  }

  private synchronized Line lineOf(int number, TaskContext context) throws IOException {
    SoftReference<Line> kept = lines.get(number);
    Line line = kept == null ? null : kept.get();
    if (line == null) {
      line = new Line(number, context);
      lines.put(number, new SoftReference<>(line));
    }
    return line;
  }

  private synchronized void forget(int number) {
    lines.remove(number);
  }
}
