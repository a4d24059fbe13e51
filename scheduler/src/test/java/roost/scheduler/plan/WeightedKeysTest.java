package roost.scheduler.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.testing.KnownBug;

class WeightedKeysTest {
  private static List<String> halves(String... keys) {
    WeightedKeys weighted = new WeightedKeys();
    Stream.of(keys).forEach(key -> weighted.add(ByteString.copyFromUtf8(key), 1));
    return weighted.cut(2).stream().map(ByteString::toStringUtf8).toList();
  }

  @Test
  void aBoundaryHoldsNoMoreOfAKeyThanSetsItApart() {
    assertThat(halves("120 secret", "135 secret")).containsExactly("13");
    assertThat(halves("12", "1234")).containsExactly("123");
  }

  @Test
  @KnownBug("What two neighbouring keys begin with stays in a boundary after their files' purge")
  void norWhatTwoKeysBeginWith() {
    assertThat(halves("secret 120", "secret 135")).noneMatch(key -> key.contains("secret"));
  }
}
