package roost.scan;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.shuffle.Census;
import roost.scan.shuffle.KeyKind;
import roost.scan.shuffle.SampleSet;
import roost.scan.shuffle.VariantKey;
import roost.scan.shuffle.VariantValue;
import roost.scan.text.ByteWriter;
import roost.scan.vcf.Variant;
import roost.scan.vcf.VcfEvent;

/** Emits a value for each ALT of each record, and tells each partition what those refer to. */
final class ScanMapper implements Mapper<VcfEvent, Bytes, Bytes> {
  /** Forgetting a batch only means sending its set again. */
  private static final int MAX_REMEMBERED_SAMPLES = 2_000_000;

  private static final int SAMPLES_WORTH_OF_OVERHEAD = 50;

  private final TaskContext context;
  private final Study study;
  private final VariantValue values;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter path = new ByteWriter();
  private final Census census = new Census();
  private final Map<Batch, BitSet> partitionsByBatch = new HashMap<>();
  private final BitSet partitionsOfFile = new BitSet();
  private @Nullable FileMapper file;
  private long rememberedSamples;

  private ScanMapper(TaskContext context, Study study) {
    this.context = context;
    this.study = study;
    values = new VariantValue(study.table());
  }

  static Mapper<VcfEvent, Bytes, Bytes> create(TaskContext context, ScanOptions options)
      throws IOException {
    return new ScanMapper(context, Study.of(context, options));
  }

  @Override
  public void map(VcfEvent event, Emitter<Bytes, Bytes> out) throws IOException {
    switch (event) {
      case Variant variant -> Objects.requireNonNull(file).map(variant);
      case VcfEvent.Start start ->
          file = new FileMapper(start.split(), study.batchOf(start.header()), out);
      case VcfEvent.End end -> {
        context.count(Counters.RECORDS, end.records());
        context.count(Counters.HALF_CALLS, end.halfCalls());
        context.count(Counters.POLYPLOID_CALLS, end.polyploidCalls());
      }
    }
  }

  /** The partitions that have been sent a batch's set. */
  private BitSet partitionsOf(Batch batch) {
    BitSet partitions = partitionsByBatch.get(batch);
    if (partitions == null) {
      if (rememberedSamples > MAX_REMEMBERED_SAMPLES) {
        rememberedSamples = 0;
        partitionsByBatch.clear();
      }
      rememberedSamples += batch.set().columns() + SAMPLES_WORTH_OF_OVERHEAD;
      partitions = new BitSet();
      partitionsByBatch.put(batch, partitions);
      census.add(batch.set(), batch.strangers());
    }
    return partitions;
  }

  @Override
  public void finish(Emitter<Bytes, Bytes> out) throws IOException {
    out.emitTo(0, KeyKind.CENSUS.key(), census.encode());
  }

  private final class FileMapper {
    private final Split split;
    private final SampleSet set;
    private final BitSet partitionsOfSet;
    private final Emitter<Bytes, Bytes> out;

    FileMapper(Split split, Batch batch, Emitter<Bytes, Bytes> out) {
      this.split = split;
      this.set = batch.set();
      this.partitionsOfSet = partitionsOf(batch);
      this.out = out;
      partitionsOfFile.clear();
    }

    void map(Variant variant) throws IOException {
      Bytes encoded = VariantKey.encode(variant, key);
      int partition = out.partitionOf(encoded);
      if (!partitionsOfFile.get(partition)) {
        introduceTo(partition);
      }
      out.emit(encoded, values.encode(split.fileIndex(), variant.id(), set, variant.genotypes()));
    }

    private void introduceTo(int partition) throws IOException {
      partitionsOfFile.set(partition);
      path.clear().putVarint(split.fileIndex()).putSized(Bytes.of(split.path()));
      out.emitTo(partition, KeyKind.FILE_PATHS.key(), path.view());
      if (!partitionsOfSet.get(partition)) {
        partitionsOfSet.set(partition);
        out.emitTo(partition, KeyKind.SAMPLE_SETS.key(), set.encoded());
      }
    }
  }
}
