package roost.runner.sort;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

final class MemorySpills implements SpillSpace {
  final Map<Integer, byte[]> files = new TreeMap<>();
  final List<IOException> failures = new ArrayList<>();
  int created;
  int open;
  int mostOpen;
  boolean full;

  @Override
  public OutputStream create(int spill) throws IOException {
    if (full) {
      throw new IOException("No space left");
    }
    created++;
    return new ByteArrayOutputStream() {
      @Override
      public void close() {
        files.put(spill, toByteArray());
      }
    };
  }

  @Override
  public InputStream open(int spill) {
    mostOpen = Math.max(mostOpen, ++open);
    return new ByteArrayInputStream(files.get(spill)) {
      @Override
      public void close() {
        open--;
      }
    };
  }

  @Override
  public void delete(int spill) {
    files.remove(spill);
  }

  @Override
  public void failed(IOException cause) {
    failures.add(cause);
  }
}
