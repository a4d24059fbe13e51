package roost.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import roost.api.Bytes;
import roost.client.ClientConfig;
import roost.client.cluster.RoostPaths;
import roost.meta.namespace.FilePath;
import roost.shuffle.kept.StateFile;
import roost.shuffle.records.Batch;
import roost.shuffle.records.KeyRange;
import roost.shuffle.records.MergeCursor;
import roost.shuffle.records.Origin;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.Slice;
import roost.shuffle.records.SortedRecords;
import roost.shuffle.records.Stretch;
import roost.wire.Frames;
import roost.wire.proto.BatchIndex;
import roost.wire.proto.SavedShuffle;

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
  void shuffleBatches() {
    Slice slice = new Slice();
    for (int i = 0; i < 12; i++) {
      slice.add(Origin.ofMap(1, 0), Bytes.of("a key " + i), Bytes.of("v".repeat(2 * i * i)));
    }
    fuzz(
        Arrays.copyOf(slice.bytes().array(), slice.bytes().limit()),
        damaged -> {
          BatchIndex.Builder index = BatchIndex.newBuilder();
          Batch.describe(index, 1, 0, 0, 12, ByteBuffer.wrap(damaged));
          Batch batch = new Batch(1, 0, index.build(), damaged);
          batch.verifyForm();
          List<Stretch> stretches = new ArrayList<>();
          batch.addStretches(0, stretches);
          RecordCursor sorted = MergeCursor.ofAll(SortedRecords.of(stretches, KeyRange.ALL));
          int records = 0;
          while (sorted.next()) {
            records++;
          }
          assertThat(records).isEqualTo(12);
        });
  }

  @Test
  void keptShufflesState() {
    SavedShuffle.Builder state = SavedShuffle.newBuilder().setForm("a form");
    state.addLotsBuilder().addPartitions(3).addRunsBuilder().setFile(77);
    fuzz(
        StateFile.encode(state.build()),
        damaged -> assertThat(StateFile.decode(damaged)).isEqualTo(state.build()));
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
}
