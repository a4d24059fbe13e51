package roost.meta.namespace;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scheduler.plan.FileSink;
import roost.wire.FileRuns;
import roost.wire.proto.FileRun;
import roost.wire.proto.InputSplit;
import roost.wire.proto.NamedFile;

/** A stretch of a walk, at about ten bytes a file. Once it has ended, any thread may replay it. */
final class PackedFiles {
  private static final int OBJECT_BYTES = 200;

  private final List<InputSplit> parts = new ArrayList<>();
  private FileRuns.@Nullable Packer run;
  private long bytes;

  void add(byte[] path, long block, long offset, long length) {
    if (run == null || !run.endsAt(block, offset)) {
      endRun();
      run = new FileRuns.Packer(block, offset);
    }
    run.add(path, length);
  }

  void add(NamedFile file) {
    endRun();
    parts.add(InputSplit.newBuilder().setFile(file).build());
    bytes += file.getPath().length() + OBJECT_BYTES * (2L + file.getData().getExtentsCount());
  }

  /** Call it after the last file. */
  void endRun() {
    if (run != null) {
      parts.add(InputSplit.newBuilder().setRun(run.build()).build());
      bytes += parts.getLast().getRun().getFiles().size() + OBJECT_BYTES;
      run = null;
    }
  }

  /** About how much memory it takes. */
  long bytes() {
    return bytes;
  }

  void replay(FileSink.Collector into) throws IOException {
    for (InputSplit part : parts) {
      if (part.hasFile()) {
        into.add(part.getFile());
      } else {
        replay(part.getRun(), into);
      }
    }
  }

  private static void replay(FileRun run, FileSink.Collector into) throws IOException {
    for (FileRuns.Cursor file = new FileRuns.Cursor(run); file.next(); ) {
      into.add(file.path(), run.getBlock(), file.offset(), file.length());
    }
  }
}
