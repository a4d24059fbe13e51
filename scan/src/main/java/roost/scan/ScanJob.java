package roost.scan;

import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Job;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.scan.vcf.VcfEvent;
import roost.scan.vcf.VcfFormat;

/**
 * The association scan. Its arguments come from {@link ScanOptions#toArgs}.
 *
 * <p>Each shuffled value comes from one record of one file, and reducers add values in the order of
 * the files' names. So the table's bytes don't depend on placement, splits or the number of tasks.
 */
public final class ScanJob implements Job {
  @Override
  public Pipeline<VcfEvent, Bytes, Bytes> define(List<String> args) {
    ScanOptions options = ScanOptions.fromArgs(args);
    return Pipeline.<VcfEvent, Bytes, Bytes>map(
            new VcfFormat(options.useDosages()),
            Codec.BYTES,
            Codec.BYTES,
            context -> ScanMapper.create(context, options))
        .partition(new Partitioner.ByRange<>())
        .reduce(context -> ScanReducer.create(context, options))
        .finish((context, results) -> ScanSummary.write(context, options, results));
  }
}
