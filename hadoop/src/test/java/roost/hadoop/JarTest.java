package roost.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import org.junit.jupiter.api.Test;

class JarTest {
  private static final int JAVA_17 = 61;

  @Test
  void everyClassLoadsOnJava17AndClashesWithNoneOfSpark() throws IOException {
    try (JarFile jar = new JarFile("target/roost-hadoop.jar")) {
      List<JarEntry> classes = jar.stream().filter(e -> e.getName().endsWith(".class")).toList();
      assertThat(classes).isNotEmpty();
      for (JarEntry entry : classes) {
        assertThat(entry.getName()).startsWith("roost/hadoop/");
        try (InputStream in = jar.getInputStream(entry)) {
          int version = ByteBuffer.wrap(in.readNBytes(8)).getChar(6);
          assertThat(version).as(entry.getName()).isLessThanOrEqualTo(JAVA_17);
        }
      }
    }
  }
}
