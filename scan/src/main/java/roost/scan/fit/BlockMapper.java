package roost.scan.fit;

import java.io.IOException;
import java.util.Comparator;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.support.DoubleStore;

/** Takes one block through level 0. The largest go first, so that the maps end together. */
public final class BlockMapper implements Mapper<Split, Parcel, Bytes> {
  private final TaskContext context;
  private final Fit fit;
  private final Places places;

  public BlockMapper(TaskContext context, Fit fit) {
    this.context = context;
    this.fit = fit;
    places = fit.cohort().places();
  }

  @Override
  public void map(Split none, Emitter<Parcel, Bytes> out) {}

  @Override
  public void finish(Emitter<Parcel, Bytes> out) throws IOException {
    CallFiles.Block block =
        fit.blocks().stream()
            .sorted(Comparator.comparingInt(CallFiles.Block::size).reversed())
            .toList()
            .get(context.task());
    Sender sender = new Sender(fit.blocks().indexOf(block), out);
    Targets targets = targets();
    Ancestry ancestry = Ancestry.of(fit, context);
    Room.with(
        fit.account().ofBlock(block.size()), context, () -> run(block, targets, ancestry, sender));
  }

  private Targets targets() throws IOException {
    long heapBytes = fit.account().forTargets();
    return context.shared(
        Targets.class,
        () ->
            Targets.of(
                fit.cohort(), new DoubleStore(context.workFolder(), heapBytes), context::progress));
  }

  private void run(CallFiles.Block block, Targets targets, Ancestry ancestry, Sender sender)
      throws IOException {
    context.status("Fitting %d variants of contig %d".formatted(block.size(), block.contig()));
    CallBlock calls = new CallBlock(places, block.size());
    var _ = fit.plan().calls().load(block, places, calls, context);
    new LevelZero(fit.cohort(), calls, fit.variants(), Room.progressOf(context))
        .run(targets.all(), new Probes(fit, sender.block, ancestry, context), sender);
  }

  private static final class Sender implements LevelZero.Sink {
    private final int block;
    private final Emitter<Parcel, Bytes> out;
    private Bytes value = new Bytes();

    Sender(int block, Emitter<Parcel, Bytes> out) {
      this.block = block;
      this.out = out;
    }

    @Override
    public void predictions(int phenotype, int tile, Bytes packed) throws IOException {
      out.emit(new Parcel(phenotype, false, tile, block), packed);
    }

    @Override
    public void weights(int phenotype, int fold, float[] values) throws IOException {
      send(new Parcel(phenotype, true, fold, block), values);
    }

    @Override
    public void kinship(int tile, float[] values) throws IOException {
      send(new Parcel(Parcel.KINSHIP, false, tile, block), values);
    }

    private void send(Parcel key, float[] values) throws IOException {
      if (value.length() != Float.BYTES * values.length) {
        value = Bytes.of(new byte[Float.BYTES * values.length]);
      }
      Parcel.floats(value).put(values);
      out.emit(key, value);
    }
  }
}
