package roost.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SmallStartTest {
  private static final int ROOM_KIB = 1024;

  private final Semaphore room = new Semaphore(ROOM_KIB);

  @Test
  void filesThatAreALittleOverAFrameTakeOnlyTheirOwnRoomAndGiveItBack() {
    byte[] content = new byte[70 << 10];
    new Random(1).nextBytes(content);
    List<SmallStart> starts = Stream.generate(() -> new SmallStart(room)).limit(20).toList();

    List<SmallStart> whole = starts.stream().filter(start -> addInPieces(start, content)).toList();

    assertThat(whole).hasSizeBetween(12, ROOM_KIB / 70);
    assertThat(whole).allMatch(start -> Arrays.equals(start.bytes(), content));
    starts.forEach(SmallStart::release);
    assertThat(room.availablePermits()).isEqualTo(ROOM_KIB);
  }

  private static boolean addInPieces(SmallStart start, byte[] content) {
    for (int at = 0; at < content.length; at += 1000) {
      if (!start.add(content, at, Math.min(1000, content.length - at))) {
        return false;
      }
    }
    return true;
  }
}
