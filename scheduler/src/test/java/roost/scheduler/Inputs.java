package roost.scheduler;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import roost.scheduler.plan.Plan;
import roost.scheduler.plan.Planner;
import roost.wire.Frames;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;
import roost.wire.proto.NamedFile;

/** Made-up files and jobs. */
public final class Inputs {
  public static final long MIB = 1 << 20;

  private Inputs() {}

  public static Extent extent(int group, int block, long offset, long length) {
    return Extent.newBuilder()
        .setBlock(Frames.blockId(group, block))
        .setOffset(offset)
        .setLength(length)
        .build();
  }

  public static NamedFile file(String path, Extent... extents) {
    FileData.Builder data = FileData.newBuilder();
    for (Extent extent : extents) {
      data.addExtents(extent).setSize(data.getSize() + extent.getLength());
    }
    return NamedFile.newBuilder().setPath(path).setData(data).build();
  }

  public static JobSpec.Builder spec() {
    return JobSpec.newBuilder().setInput("/in").setOutput("/out").setSplittable(true);
  }

  public static JobRecord job(long id, JobSpec.Builder spec) {
    return JobRecord.newBuilder().setId(id).setSpec(spec).build();
  }

  /** Plans without a scratch folder. */
  public static Plan plan(JobRecord job, List<NamedFile> files) {
    try {
      return new Planner(Path.of("unused"), Long.MAX_VALUE).plan(job, files::forEach);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
