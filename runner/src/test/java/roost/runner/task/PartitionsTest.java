package roost.runner.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Partitioner;
import roost.wire.Layout;
import roost.wire.proto.JobRecord;

class PartitionsTest {
  @Test
  void aRangeStartsAtItsBoundary() {
    List<String> all = List.of("b", "b", "longprefix1", "longprefix3", "longprefix3x", "m", "z");
    for (int count = 0; count <= all.size(); count++) {
      List<String> boundaries = all.subList(0, count);
      JobRecord.Builder job = JobRecord.newBuilder();
      boundaries.forEach(key -> job.getBoundariesBuilder().addKeys(ByteString.copyFromUtf8(key)));
      Partitions<String> ranges =
          Partitions.of(new Partitioner.ByRange<>(), new Layout(job.build(), count + 1));
      List<String> keys = new ArrayList<>(all);
      keys.addAll(List.of("", "a", "b\0", "longpref", "longprefix2", "longprefix4", "n", "é"));
      for (String key : keys) {
        assertThat((long) ranges.of(key, Bytes.of(key)))
            .as("%s among %s", key, boundaries)
            .isEqualTo(boundaries.stream().filter(b -> b.compareTo(key) <= 0).count());
      }
    }
  }

  @Test
  void hashingSpreadsKeysWithAPattern() {
    Partitions<Long> hashed = Partitions.of(new Partitioner.ByHash<>(), reduces(16));
    int[] sizes = new int[16];
    for (long key = 0; key < 16_000; key++) {
      sizes[hashed.of(key, Codec.LONG.encode(key << 16))]++;
    }
    for (int size : sizes) {
      assertThat(size).isBetween(850, 1150);
    }
  }

  @Test
  void aCustomChoiceOutOfRangeIsRefused() {
    Partitions<String> custom = Partitions.of(new Partitioner.Custom<>((_, n) -> n), reduces(3));
    assertThatThrownBy(() -> custom.of("k", Bytes.of("k"))).hasMessageContaining("only 0 to 2");
  }

  private static Layout reduces(int count) {
    return new Layout(JobRecord.getDefaultInstance(), count);
  }
}
