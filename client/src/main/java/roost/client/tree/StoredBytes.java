package roost.client.tree;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import roost.client.Progress;

/** Opens the stored files that a resumed put or an import has to compare with their sources. */
public interface StoredBytes {
  InputStream open(String path) throws IOException;

  default boolean match(String path, InputStream source, Progress progress) throws IOException {
    int step = 256 << 10;
    try (InputStream stored = open(path)) {
      while (true) {
        byte[] expected = stored.readNBytes(step);
        if (!Arrays.equals(expected, source.readNBytes(step))) {
          return false;
        }
        // A sign of life, so that a long comparison is not taken for a hang.
        progress.addCopied(0);
        if (expected.length < step) {
          return true;
        }
      }
    }
  }
}
