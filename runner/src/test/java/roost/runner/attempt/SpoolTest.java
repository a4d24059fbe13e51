package roost.runner.attempt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SpoolTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {0, 50_000, 1 << 30})
  void filesWrittenSideBySideComeBackWhole(int memory) throws IOException {
    Random random = new Random(1);
    Path path = folder.resolve("attempt/spool");
    try (Spool spool = new Spool(path, memory)) {
      List<Spool.Held> files = Stream.generate(spool::create).limit(300).toList();
      List<ByteArrayOutputStream> expected =
          Stream.generate(ByteArrayOutputStream::new).limit(300).toList();
      for (int write = 0; write < 2000; write++) {
        byte[] bytes = new byte[write == 700 ? 3_000_000 : random.nextInt(500)];
        random.nextBytes(bytes);
        int file = 1 + random.nextInt(299);
        files.get(file).write(bytes);
        expected.get(file).write(bytes);
      }
      for (int file = 0; file < 300; file++) {
        ByteArrayOutputStream found = new ByteArrayOutputStream();
        files.get(file).copyTo(found);
        assertThat(found.toByteArray()).isEqualTo(expected.get(file).toByteArray());
      }
      assertThat(Files.exists(path)).isEqualTo(memory < 1 << 30);
    }
  }

  @Test
  void noDamagedByteGoesUnnoticed() throws IOException {
    Path path = folder.resolve("spool");
    try (Spool spool = new Spool(path, 0)) {
      Spool.Held file = spool.create();
      for (int value = 1; value <= 3; value++) {
        file.write(value);
      }
      byte[] sound = Files.readAllBytes(path);
      for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
        byte[] damaged = sound.clone();
        damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(path, damaged);
        assertThatThrownBy(() -> file.copyTo(OutputStream.nullOutputStream()))
            .hasMessageContaining("other bytes");
      }
    }
  }

  @Test
  void damageOnTheLocalDiskIsAnError() throws IOException {
    Path path = folder.resolve("spool");
    try (Spool spool = new Spool(path, 0)) {
      Spool.Held file = spool.create();
      file.write(new byte[] {1, 2, 3});
      Files.write(path, new byte[] {1, 0, 3});
      assertThatThrownBy(() -> file.copyTo(OutputStream.nullOutputStream()))
          .hasMessageContaining("other bytes");
    }
  }
}
