package roost.shuffle.records;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import roost.api.Bytes;
import roost.wire.RoostException;

/** Sorting, merging and the section's format, against the JDK's stable sort. */
class RecordsTest {
  @SuppressWarnings("ArrayRecordComponent")
  private record Pair(int map, byte[] key, int value) {
    @Override
    public String toString() {
      return HexFormat.of().formatHex(key) + " " + map + " " + value;
    }
  }

  private static List<Stretch> stretches(List<Pair> pairs) {
    Slice slice = new Slice();
    Map<Integer, Origin> origins = new HashMap<>();
    for (Pair pair : pairs) {
      slice.add(
          origins.computeIfAbsent(pair.map, map -> Origin.ofMap(0, map)),
          Bytes.of(pair.key),
          Bytes.of("" + pair.value));
    }
    return slice.stretches(0);
  }

  private static RecordCursor sort(List<Pair> pairs) {
    return MergeCursor.ofAll(SortedRecords.of(stretches(pairs), KeyRange.ALL));
  }

  private static byte[] section(RecordCursor records) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SectionWriter.write(records, out, 1, 0);
    return out.toByteArray();
  }

  private static byte[] streamed(RecordCursor records) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    SectionWriter.stream(records, out, 1);
    return out.toByteArray();
  }

  private static RecordCursor read(byte[] section, long identity) throws IOException {
    return new SectionReader(new ByteArrayInputStream(section), identity, 0, _ -> {});
  }

  private static List<String> drain(RecordCursor records) throws IOException {
    List<String> all = new ArrayList<>();
    while (records.next()) {
      all.add(
          HexFormat.of().formatHex(records.key().copy())
              + " "
              + records.origin().major()
              + " "
              + records.value());
    }
    return all;
  }

  private static List<String> expected(Stream<Pair> pairs) {
    return pairs
        .sorted(
            Comparator.<Pair, byte[]>comparing(Pair::key, Arrays::compareUnsigned)
                .thenComparingInt(Pair::map))
        .map(Pair::toString)
        .toList();
  }

  /** Keys of few distinct bytes, with zeros and 255s, so that many share prefixes or are equal. */
  private static List<Pair> randomPairs(Random random, int count) {
    byte[] letters = {0, -1, 1, -128};
    int longest = 1 + random.nextInt(20);
    int kinds = 1 + random.nextInt(letters.length);
    List<Pair> pairs = new ArrayList<>();
    for (int i = 0, map = 0; i < count; i++) {
      byte[] key = new byte[random.nextInt(longest + 1)];
      for (int at = 0; at < key.length; at++) {
        key[at] = letters[(random.nextInt(kinds) + longest) % letters.length];
      }
      map = random.nextInt(50) == 0 ? random.nextInt(200) : map;
      pairs.add(new Pair(map, key, i));
    }
    return pairs;
  }

  @Test
  void runsMergeToAStableSortOfTheWantedOriginsAndKeys() throws IOException {
    for (int seed = 0; seed < 60; seed++) {
      Random random = new Random(seed);
      List<Pair> pairs = randomPairs(random, 2 + random.nextInt(20_000));
      List<RecordCursor> runs = new ArrayList<>();
      for (int from = 0, to; from < pairs.size(); from = to) {
        to = Math.min(pairs.size(), from + random.nextInt(5000));
        RecordCursor sorted = sort(pairs.subList(from, to));
        runs.add(random.nextBoolean() ? sorted : read(section(sorted), 1));
      }
      KeyRange range =
          new KeyRange(
              seed % 2 == 0 ? null : Bytes.of(pairs.get(0).key),
              seed % 3 == 0 ? Bytes.of(pairs.get(1).key) : null);
      RecordCursor merged = new MergeCursor(runs, origin -> origin.major() % 5 != 1, range);
      assertThat(drain(read(seed < 30 ? section(merged) : streamed(merged), 1)))
          .as("seed " + seed)
          .isEqualTo(
              expected(
                  pairs.stream()
                      .filter(pair -> pair.map % 5 != 1 && range.contains(Bytes.of(pair.key)))));
    }
  }

  @Test
  void aReducerThatEditsItsKeyAndValuesInPlaceGetsTheOthersUnchanged() throws IOException {
    List<Pair> pairs =
        IntStream.range(101, 104).mapToObj(i -> new Pair(0, new byte[1], i)).toList();
    KeyGroups<Bytes> groups = new KeyGroups<>(read(streamed(sort(pairs)), 1), value -> value);
    groups.nextKey();
    groups.key().array()[0]++;

    List<String> seen = new ArrayList<>();
    for (Bytes value : groups) {
      seen.add(value.toString());
      value.array()[value.offset()]++;
    }

    assertThat(seen).containsExactly("101", "102", "103");
  }

  @Test
  void moreRecordsThanOneSortNumbersKeepTheirOrder() throws IOException {
    int count = SortedRecords.MOST_RECORDS + 5000;
    Slice slice = new Slice();
    Origin origin = null;
    for (int i = 0; i < count; i++) {
      origin = i % 1000 == 0 ? Origin.ofMap(0, 0) : origin;
      slice.add(
          origin,
          Bytes.of(new byte[] {(byte) (i % 2)}),
          Bytes.of(ByteBuffer.allocate(4).putInt(i).array()));
    }
    RecordCursor sorted = MergeCursor.ofAll(SortedRecords.of(slice.stretches(0), KeyRange.ALL));
    int wrong = 0;
    for (int i = 0; i < count; i++) {
      int next = sorted.next() ? ByteBuffer.wrap(sorted.value().copy()).getInt() : -1;
      wrong += next == (i < count / 2 ? 2 * i : 2 * (i - count / 2) + 1) ? 0 : 1;
    }
    assertThat(wrong).isZero();
    assertThat(sorted.next()).isFalse();
  }

  @Test
  void keysThatArePrefixesOfEachOtherDoNotOverflowTheStack() throws IOException {
    List<Pair> pairs =
        IntStream.range(0, 4000).mapToObj(i -> new Pair(0, new byte[5 * (4000 - i)], i)).toList();
    RecordCursor sorted = sort(pairs);
    for (Pair pair : pairs.reversed()) {
      assertThat(sorted.next()).isTrue();
      assertThat(sorted.key().length()).isEqualTo(pair.key.length);
    }
  }

  @Test
  void lookingAheadKeepsAValueIntact() throws IOException {
    List<Pair> pairs =
        IntStream.range(0, 100_000)
            .mapToObj(i -> new Pair(i / 30_000, new byte[] {(byte) (i / 70_000)}, i))
            .toList();
    KeyGroups<Bytes> groups = new KeyGroups<>(read(streamed(sort(pairs)), 1), value -> value);
    int seen = 0;
    while (groups.nextKey()) {
      for (Iterator<Bytes> values = groups.iterator(); values.hasNext(); seen++) {
        Bytes value = values.next();
        assertThat(values.hasNext()).isEqualTo(seen != 69_999 && seen != 99_999);
        assertThat(value + " " + groups.origin().major()).isEqualTo(seen + " " + seen / 30_000);
      }
    }
    assertThat(seen).isEqualTo(pairs.size());
  }

  @Test
  void anyFlippedByteAnyCutAndAnotherRunsBytesAreNoticed() throws IOException {
    byte[] sound = section(sort(randomPairs(new Random(1), 100)));
    for (int at = 0; at < sound.length; at++) {
      byte[] flipped = sound.clone();
      flipped[at] ^= 4;
      byte[] cut = Arrays.copyOf(sound, at);
      assertThatThrownBy(() -> drain(read(flipped, 1))).isInstanceOf(RoostException.class);
      assertThatThrownBy(() -> drain(read(cut, 1))).isInstanceOf(RoostException.class);
    }
    assertThatThrownBy(() -> read(sound, 2)).hasMessageContaining("checksum");
  }
}
