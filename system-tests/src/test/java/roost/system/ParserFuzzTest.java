package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.client.ClientConfig;
import roost.client.cluster.RoostPaths;
import roost.meta.namespace.FilePath;
import roost.runner.sort.Chunk;
import roost.runner.sort.RunReader;
import roost.runner.sort.RunWriter;
import roost.wire.Checksums;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.proto.KeptCell;
import roost.wire.proto.KeptIndex;
import roost.wire.proto.KeptPack;

/**
 * Seeded damage to what the engine parses. A parser may refuse with an IOException, but may not
 * crash, hang, or pass damage that it has a checksum for.
 */
@Timeout(120)
class ParserFuzzTest {
  private static final int SEEDS = Integer.getInteger("fuzz.seeds", 1000);
  private static final byte[] MARKS = "\0\n\r\\/.,:= #\u00ff".getBytes(UTF_8);

  @TempDir Path folder;

  private interface Parser {
    void parse(byte[] damaged) throws IOException;
  }

  @Test
  void blockFrames() {
    ByteBuffer good = ByteBuffer.allocate(3 * 48);
    new Random(1).nextBytes(good.array());
    for (int at = 0; at < good.capacity(); at += 48) {
      Frames.seal(good, at, 40, 7, at);
    }
    fuzz(
        good.array(),
        damaged -> {
          Frames.verifyAll(ByteBuffer.wrap(damaged), 7, 0);
          assertThat(damaged).isEqualTo(Arrays.copyOf(good.array(), damaged.length));
        });
  }

  /** The damage gets a right checksum, as from a runner that a job has subverted. */
  @Test
  void shuffleRuns() throws IOException {
    ByteArrayOutputStream run = new ByteArrayOutputStream();
    RunWriter writer = new RunWriter((chunk, bytes) -> run.write(bytes, 0, chunk.length()));
    for (int i = 0; i < 12; i++) {
      writer.accept(0, Bytes.of("a key that records share " + i), Bytes.of("v".repeat(i * i)));
    }
    writer.flush();
    fuzz(
        run.toByteArray(),
        damaged -> {
          RunReader reader = new RunReader(inChunks(ByteBuffer.wrap(damaged)), "the run");
          for (int records = 1; reader.next(); records++) {
            assertThat(records).isLessThanOrEqualTo(damaged.length / 2);
          }
        });
  }

  @Test
  void keptForms() throws IOException {
    ByteString content = ByteString.copyFromUtf8("decoded records");
    KeptCell.Builder cell =
        KeptCell.newBuilder().setLength(content.size()).setChecksum(Checksums.of(content));
    KeptIndex.Builder index = KeptIndex.newBuilder().setBlock(7).addCells(cell).addCells(cell);
    KeptFile file = new KeptFile(folder.resolve("kept"), 7, 0, 0, 0);
    KeptPack.Builder pack = KeptPack.newBuilder().setIndex(index);
    KeptFile.write(pack.addContents(content).addContents(content).build(), file.path());
    fuzz(
        Files.readAllBytes(file.path()),
        damaged -> {
          Files.write(file.path(), damaged);
          for (KeptFile.Entry entry : file.entries()) {
            byte[] bytes = file.read(entry.position(), entry.end());
            assertThat(entry.isSoundIn(bytes, entry.position()))
                .isEqualTo(entry.contentIn(bytes, entry.position()).equals(content));
          }
        });
  }

  @Test
  void configurationAndNoMessageQuotesTheSecret() {
    String secret = "9f86d081884c7d659a2feaa0c55ad015a3bf4f1b2b0b822cd15d6c15b0f00a08";
    String good = "meta=m1:7000,m2:7000\nsecret=analyst:ann:" + secret + "\n# A note\ntls=on\n";
    Path file = folder.resolve("client.conf");
    fuzz(
        good.getBytes(UTF_8),
        damaged -> {
          Files.write(file, damaged);
          try {
            ClientConfig config = ClientConfig.load(file);
            assertThat(config.tls()).isTrue();
            assertThat(config.credential().toString()).doesNotContain(secret.substring(20, 32));
          } catch (IOException refusal) {
            assertThat(refusal.getMessage()).doesNotContain(secret.substring(20, 32));
            throw refusal;
          }
        });
  }

  @Test
  void paths() {
    fuzz(
        "/cohort/a.b/\u00e9\ud83e\uddec//.a/x/".getBytes(UTF_8),
        damaged -> {
          String text = new String(damaged, UTF_8);
          FilePath path = FilePath.parse(text);
          assertThat(path.names()).allMatch(name -> !name.matches("(?s)\\.{0,2}|.*[/\0].*"));
          assertThat(path.toString()).isEqualTo(RoostPaths.normalize(text));
        });
  }

  private static void fuzz(byte[] good, Parser parser) {
    int refused = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      try {
        parser.parse(damage(good, new Random(seed)));
      } catch (IOException refusal) {
        refused++;
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("Seed " + seed, e);
      }
    }
    assertThat(refused).as("both outcomes occur").isStrictlyBetween(0, SEEDS);
  }

  private static byte[] damage(byte[] good, Random random) {
    List<Byte> bytes = new ArrayList<>();
    for (byte b : good) {
      bytes.add(b);
    }
    for (int changes = random.nextInt(5); changes > 0 && !bytes.isEmpty(); changes--) {
      int at = random.nextInt(bytes.size());
      byte value =
          random.nextBoolean() ? MARKS[random.nextInt(MARKS.length)] : (byte) random.nextInt();
      switch (random.nextInt(5)) {
        case 0 -> bytes.add(at, value);
        case 1 -> bytes.subList(at, Math.min(bytes.size(), at + 1 + random.nextInt(12))).clear();
        case 2 -> bytes.subList(at, bytes.size()).clear();
        default -> bytes.set(at, value);
      }
    }
    ByteBuffer damaged = ByteBuffer.allocate(bytes.size());
    bytes.forEach(damaged::put);
    return damaged.array();
  }

  private static Chunk.Source inChunks(ByteBuffer run) {
    return new Chunk.Source() {
      @Override
      public @Nullable Chunk next() {
        int length = Math.min(run.remaining(), 100);
        CRC32C crc = new CRC32C();
        crc.update(run.slice(run.position(), length));
        return length == 0 ? null : new Chunk(0, length, (int) crc.getValue());
      }

      @Override
      public void read(byte[] into, int offset, int length) {
        run.get(into, offset, length);
      }
    };
  }
}
