package roost.wire.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import roost.wire.proto.WriteAck;

class DeliveryTest {
  private final Delivery delivery = new Delivery();

  @Test
  void aWaitCountsOnlyFromWhenBytesWereSent() {
    assertThat(isStuck(100, 500, 500)).isFalse();
    assertThat(isStuck(101, 500, 900)).isFalse();
    assertThat(isStuck(129, 500, 900)).isFalse();
    assertThat(isStuck(130, 500, 900)).isTrue();
  }

  @Test
  void anEarlierIdleTimeExcusesNoLaterStall() {
    assertThat(isStuck(100, 500, 500)).isFalse();
    assertThat(isStuck(0, 600, 900)).isFalse();
    assertThat(isStuck(30, 600, 900)).isTrue();
  }

  @Test
  void aMemberOfAnEarlierVersionIsNeverStuck() {
    assertThat(delivery.isStuckAfter(WriteAck.newBuilder().setAlive(true).build(), 900)).isFalse();
  }

  private boolean isStuck(int waitedSeconds, long received, long sent) {
    return delivery.isStuckAfter(
        WriteAck.newBuilder()
            .setAlive(true)
            .setWaitedMillis(1000L * waitedSeconds)
            .setReceivedBytes(received)
            .build(),
        sent);
  }
}
