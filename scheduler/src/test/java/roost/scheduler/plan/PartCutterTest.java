package roost.scheduler.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import roost.wire.Layout;
import roost.wire.proto.Boundaries;
import roost.wire.proto.JobRecord;
import roost.wire.proto.KeptLayout;
import roost.wire.proto.PieceCost;

class PartCutterTest {
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a small job,                 1e6,   10,    1,    1,   32,      1",
    "one costly file,             2e6, 5e4,   24,    1,   32,    128",
    "a night of one phenotype,   2e13,   11,    1, 2400, 4800,  19200",
    "pieces of half a minute,    1e10, 3000,    1,   50,   96,   1000",
    "the phenome,                2e13, 2250, 1000, 2000, 4800, 100000",
    "ten thousand folders,       2e13,  2e4, 10000, 2000, 4800, 10000",
    "one part of many folders,   2e13, 2250, 1000,    1, 4800,    250",
    "one part of one file,       2e13, 2250,    1,    1, 4800,   4096"
  })
  void piecesGoByCostWithinTheBoundsOfTheLog(
      String name, double bytes, double nanosPerByte, int files, int parts, int cores, int pieces) {
    Boundaries cut =
        PartCutter.cut(
            job(nanosPerByte, files).build(),
            new ReduceShape(parts, parts, cores),
            keys(200_000, bytes));

    assertThat(cut.getPartEndsList()).hasSize(parts).isSorted().endsWith(pieces);
    assertThat(cut.getKeysCount()).isEqualTo(pieces - 1);
    assertThat(cut.getKeysList())
        .isSortedAccordingTo(ByteString.unsignedLexicographicalComparator());
  }

  @Test
  void partsStartAtTheSameKeysWhateverTheCost() {
    Layout cheap = layout(job(1, 1), keys(1000, 1e6));
    Layout costly = layout(job(1e6, 1), keys(1000, 1e6));

    assertThat(cheap.isJoined()).isFalse();
    assertThat(costly.reduces()).isEqualTo(130);
    for (int part = 1; part < 5; part++) {
      assertThat(costly.from(costly.startOf(part))).isEqualTo(cheap.from(part));
      assertThat(costly.partOf(costly.startOf(part))).isEqualTo(part);
      assertThat(costly.partOf(costly.startOf(part) - 1)).isEqualTo(part - 1);
    }
  }

  @Test
  void partsThatTheKeysDoNotFillAreEmpty() {
    Layout layout = layout(job(1e6, 1), keys(2, 1e6));

    assertThat(IntStream.range(0, layout.reduces()).map(reduce -> layout.readsOf(reduce).size()))
        .containsExactly(1, 1, 0, 0, 0);
  }

  @Test
  void narrowRangesMakeOnePartUnlessMoreAreAskedFor() {
    JobRecord.Builder job = job(1, 1);
    job.getSpecBuilder().addKeyRanges(key(0)).addKeyRanges(key(10));
    assertThat(layout(job, keys(10, 1e6)).parts()).isEqualTo(1);

    job.getSpecBuilder().setReduces(5);
    assertThat(layout(job, keys(10, 1e6)).parts()).isEqualTo(5);
  }

  private static Layout layout(JobRecord.Builder job, WeightedKeys keys) {
    Boundaries cut = PartCutter.cut(job.build(), new ReduceShape(5, 5, 32), keys);
    return new Layout(job.clone().setBoundaries(cut).build(), 5);
  }

  private static JobRecord.Builder job(double nanosPerByte, int files) {
    JobRecord.Builder job = JobRecord.newBuilder();
    job.getBoundariesBuilder()
        .setKept(KeptLayout.getDefaultInstance())
        .setUncut(true)
        .setPieceCost(PieceCost.newBuilder().setNanosPerByte(nanosPerByte).setFiles(files));
    return job;
  }

  private static WeightedKeys keys(int count, double bytes) {
    WeightedKeys keys = new WeightedKeys();
    IntStream.range(0, count).forEach(i -> keys.add(key(i), bytes / count));
    return keys;
  }

  private static ByteString key(int number) {
    return ByteString.copyFrom(ByteBuffer.allocate(Integer.BYTES).putInt(0, number));
  }
}
