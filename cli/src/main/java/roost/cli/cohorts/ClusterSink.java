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
import roost.client.RoostOutputStream;
import roost.cohort.CohortFile;

/** Puts a cohort's files into a cluster, while all cores make the next ones. */
record ClusterSink(RoostClient client, String path, boolean here, Progress progress) {
  private static final int FILES_AHEAD = 32 << 10;
  private static final long CALLS_AHEAD = 64 << 20;
  private static final long LARGEST_IN_MEMORY = 128 << 20;

  /** Files that are too large for memory are streamed, after the others. */
  void write(Stream<CohortFile> files) throws IOException {
    List<CohortFile> large = new ArrayList<>();
    Maker small = new Maker(files.iterator(), large);
    if (here) {
      client.putHere(small, path, progress);
    } else {
      client.put(small, path, progress);
    }
    for (CohortFile file : large) {
      RoostOutputStream out = client.create(path + "/" + file.name());
      file.writeTo(out);
      // Not in a finally block: closing would save a file that is cut short.
      out.close();
      progress.addFound(1, client.stat(path + "/" + file.name()).size());
    }
  }

  private static final class Maker implements Iterator<MemoryFile> {
    private final Iterator<CohortFile> wanted;
    private final List<CohortFile> large;
    private Iterator<MemoryFile> made = List.<MemoryFile>of().iterator();
    private CompletableFuture<List<MemoryFile>> ahead;

    Maker(Iterator<CohortFile> wanted, List<CohortFile> large) {
      this.large = large;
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
        CohortFile file = wanted.next();
        if (file.storedBytes() > LARGEST_IN_MEMORY) {
          large.add(file);
        } else {
          files.add(file);
          calls += file.calls();
        }
      }
      return files.parallelStream()
          .map(file -> new MemoryFile(file.name(), ByteBuffer.wrap(file.bytes())))
          .toList();
    }
  }
}
