package roost.cli.cohorts;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import roost.client.MemoryFile;
import roost.client.Progress;
import roost.client.RoostClient;
import roost.cohort.CohortFile;
import roost.cohort.CohortWriter;

/** Puts a cohort's files into a cluster, while all cores make the next ones. */
record ClusterSink(RoostClient client, String path, Progress progress)
    implements CohortWriter.Sink {
  private static final int FILES_AHEAD = 32 << 10;
  private static final long CALLS_AHEAD = 64 << 20;

  @Override
  public long write(Stream<CohortFile> files) throws IOException {
    client.put(new Maker(files.iterator()), path, progress);
    return progress.bytesFound();
  }

  private static final class Maker implements Iterator<MemoryFile> {
    private final Iterator<CohortFile> wanted;
    private Iterator<MemoryFile> made = List.<MemoryFile>of().iterator();
    private CompletableFuture<List<MemoryFile>> ahead;

    Maker(Iterator<CohortFile> wanted) {
      this.wanted = wanted;
      ahead = CompletableFuture.supplyAsync(this::makeMore);
    }

    @Override
    public boolean hasNext() {
      if (!made.hasNext()) {
        made = ahead.join().iterator();
        ahead = CompletableFuture.supplyAsync(this::makeMore);
      }
      return made.hasNext();
    }

    @Override
    public MemoryFile next() {
      return made.next();
    }

    private List<MemoryFile> makeMore() {
      List<CohortFile> files = new ArrayList<>();
      for (long calls = 0;
          wanted.hasNext() && files.size() < FILES_AHEAD && calls < CALLS_AHEAD; ) {
        files.add(wanted.next());
        calls += files.getLast().calls();
      }
      return files.parallelStream()
          .map(file -> new MemoryFile(file.name(), ByteBuffer.wrap(file.bytes())))
          .toList();
    }
  }
}
