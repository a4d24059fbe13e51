package roost.scan;

import java.io.IOException;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.InputFormat;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Split;

/**
 * The association scan. Its arguments come from {@link ScanOptions#toArgs}.
 *
 * <p>Each shuffled value comes from one record of one file, and reducers add values in the order of
 * the files' names. So the table's bytes don't depend on placement, splits or the number of tasks.
 */
public final class ScanJob implements Job {
  @Override
  public Pipeline<Split, Bytes, Bytes> define(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    return Pipeline.<Split, Bytes, Bytes>map(
            new VcfSplits(),
            Codec.BYTES,
            Codec.BYTES,
            context -> ScanMapper.create(context, options))
        .partition(new Partitioner.ByRange<>())
        .reduce(context -> ScanReducer.create(context, options))
        .finish((context, results) -> ScanSummary.write(context, options, results));
  }

  /** Hands each split to the mapper unread, since the mapper keeps buffers from file to file. */
  private static final class VcfSplits implements InputFormat<Split> {
    @Override
    public void read(Split split, Sink<Split> records) throws IOException {
      records.accept(split);
    }

    @Override
    public boolean accepts(String path) {
      return (path.endsWith(".vcf") || path.endsWith(".vcf.gz") || path.endsWith(".vcf.bgz"))
          && InputFormat.super.accepts(path);
    }
  }
}
