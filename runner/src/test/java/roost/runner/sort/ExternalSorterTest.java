package roost.runner.sort;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.api.Bytes;

class ExternalSorterTest {
  private static final SortLimits TINY = new SortLimits(2 << 20, 300, 8 << 20);

  /** Latin-1 strings compare as their bytes do, unsigned. */
  private record Pair(int partition, String key, String value) {}

  private final MemorySpills spills = new MemorySpills();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
  void agreesWithAStableSortInMemoryAndOnDisk(int seed) throws IOException {
    Random random = new Random(seed);
    String alphabet = seed % 2 == 0 ? "\0\1a\177\200\377" : "\0a";
    List<String> stems = List.of("", "abcde", "chr20:0000000", "x".repeat(300));
    List<Pair> pairs =
        pairs(
            12_000,
            i -> {
              StringBuilder key = new StringBuilder(stems.get(random.nextInt(1 + seed % 4)));
              for (int n = random.nextInt(14); n > 0; n--) {
                key.append(alphabet.charAt(random.nextInt(alphabet.length())));
              }
              return new Pair(3 * random.nextInt(1 + seed / 2), key.toString(), "" + i);
            });

    assertThat(sort(pairs, SortLimits.STANDARD)).isEqualTo(expected(pairs));
    assertThat(spills.created).isZero();
    assertThat(sort(pairs, TINY)).isEqualTo(expected(pairs));
    assertThat(spills.created).as("spills and merges of them").isGreaterThan(45);
    assertThat(spills.mostOpen).isLessThanOrEqualTo(5);
    assertThat(spills.files).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 300, 5000, 100_000})
  void equalKeysGoByOriginAndThenByArrivalWhereverTheSortSpills(int bufferRecords)
      throws IOException {
    Random random = new Random(bufferRecords);
    List<Integer> origins = new ArrayList<>(IntStream.range(0, 40).boxed().toList());
    List<List<Pair>> byOrigin =
        origins.stream()
            .map(
                origin ->
                    pairs(
                        random.nextInt(Math.min(400, 2 * bufferRecords)),
                        i -> new Pair(i % 2, "a long key " + random.nextInt(3), origin + "." + i)))
            .toList();
    Collections.shuffle(origins, random);

    SortBuffer buffer = new SortBuffer(new SortLimits(2 << 20, bufferRecords, 8 << 20));
    try (ExternalSorter sorter = new ExternalSorter(buffer, spills, null)) {
      for (int origin : origins) {
        sorter.from(origin);
        for (Pair pair : byOrigin.get(origin)) {
          sorter.accept(pair.partition(), Bytes.of(pair.key()), Bytes.of(pair.value()));
        }
      }
      assertThat(drain(sorter.sorted()))
          .isEqualTo(expected(byOrigin.stream().flatMap(List::stream).toList()));
    }
  }

  @Test
  void keysThatArePrefixesOfEachOtherDoNotOverflowTheStack() throws IOException {
    List<Pair> pairs = pairs(12_000, i -> new Pair(0, "a".repeat(12_000 - i), ""));
    assertThat(sort(pairs, SortLimits.STANDARD).equals(pairs.reversed())).isTrue();
  }

  @Test
  void recordsMaySpanManyChunks() throws IOException {
    Random random = new Random(1);
    List<Pair> pairs =
        pairs(
            60,
            i ->
                new Pair(
                    i % 2,
                    random.nextInt(9) + "k".repeat(random.nextInt(2) * 300_000),
                    ("" + i % 10).repeat(random.nextInt(900_000))));
    assertThat(sort(pairs, TINY).equals(expected(pairs))).isTrue();
  }

  @Test
  void oneKeyMayHaveMoreValuesThanMemoryHoldsAndLookingAheadKeepsAValueIntact() throws IOException {
    String padding = "-".repeat(5000);
    List<Pair> pairs = pairs(3000, i -> new Pair(0, i == 7 ? "z" : "k", i + padding));
    try (ExternalSorter sorter = fill(pairs, TINY, null)) {
      KeyGroups<Bytes> groups = new KeyGroups<>(sorter.sorted(), value -> value);
      assertThat(groups.nextKey()).isTrue();
      Iterator<Bytes> values = groups.iterator();
      for (int i = 0; i < 2000; i += i == 6 ? 2 : 1) {
        Bytes value = values.next();
        assertThat(values.hasNext()).isTrue();
        assertThat(value).hasToString(i + padding);
      }
      assertThatThrownBy(groups::iterator).hasMessageContaining("only once");
      assertThat(groups.nextKey()).isTrue();
      assertThat(groups.key()).hasToString("z");
      assertThat(groups.nextKey()).isFalse();
    }
  }

  @Test
  void theFilterSeesRunsThatOnlyTheLimitsDecide() throws IOException {
    List<Integer> runs = new ArrayList<>();
    ExternalSorter.RunFilter count = (run, _) -> runs.add(drain(run).size());
    try (ExternalSorter sorter = fill(pairs(700, i -> new Pair(0, "k", "")), TINY, count)) {
      assertThat(drain(sorter.sorted())).isEmpty();
    }
    assertThat(runs).containsExactly(300, 300, 100);
  }

  @Test
  void anyFlippedByteInASpillIsNoticed() throws IOException {
    List<Pair> pairs = pairs(5, i -> new Pair(i / 2, "key" + i, "value"));
    for (int at = 0; at < 2 * 12 + 4 * 12; at++) {
      try (ExternalSorter sorter = fill(pairs, new SortLimits(1000, 4, 8 << 20), null)) {
        spills.files.get(0)[at] ^= 4;
        assertThatThrownBy(() -> drain(sorter.sorted())).hasMessageContaining("damaged");
        assertThat(spills.failures).hasSize(at + 1);
      }
    }
  }

  @Test
  void aSwallowedSpillFailureStillFailsTheSort() throws IOException {
    try (ExternalSorter sorter = fill(pairs(300, i -> new Pair(0, "k", "")), TINY, null)) {
      spills.full = true;
      assertThatThrownBy(() -> sorter.accept(0, new Bytes(), new Bytes()))
          .hasMessage("No space left");
      spills.full = false;
      assertThatThrownBy(sorter::sorted).isInstanceOf(IllegalStateException.class);
    }
  }

  @Test
  void theLargestRecordIsTakenAndALargerOneRefused() throws IOException {
    Bytes largest = Bytes.of(new byte[SortLimits.RECORD_BYTES]);
    try (ExternalSorter sorter = fill(List.of(), SortLimits.STANDARD, null)) {
      assertThatThrownBy(() -> sorter.accept(0, Bytes.of("k"), largest))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("64 MiB");
      sorter.accept(0, new Bytes(), largest);
      sorter.accept(0, largest, new Bytes());
      List<Integer> keyLengths = new ArrayList<>();
      sorter.drainTo((_, key, _) -> keyLengths.add(key.length()));
      assertThat(keyLengths).containsExactly(0, SortLimits.RECORD_BYTES);
    }
  }

  private static List<Pair> pairs(int count, IntFunction<Pair> make) {
    return IntStream.range(0, count).mapToObj(make).toList();
  }

  private static List<Pair> expected(List<Pair> pairs) {
    return pairs.stream()
        .sorted(Comparator.comparingInt(Pair::partition).thenComparing(Pair::key))
        .toList();
  }

  private List<Pair> sort(List<Pair> pairs, SortLimits limits) throws IOException {
    try (ExternalSorter sorter = fill(pairs, limits, null)) {
      return drain(sorter.sorted());
    }
  }

  private ExternalSorter fill(List<Pair> pairs, SortLimits limits, ExternalSorter.RunFilter filter)
      throws IOException {
    ExternalSorter sorter = new ExternalSorter(new SortBuffer(limits), spills, filter);
    for (Pair pair : pairs) {
      sorter.accept(
          pair.partition(),
          Bytes.of(pair.key().getBytes(ISO_8859_1)),
          Bytes.of(pair.value().getBytes(ISO_8859_1)));
    }
    return sorter;
  }

  private static List<Pair> drain(RecordCursor cursor) throws IOException {
    List<Pair> pairs = new ArrayList<>();
    cursor.drainTo(
        (partition, key, value) ->
            pairs.add(
                new Pair(
                    partition,
                    new String(key.copy(), ISO_8859_1),
                    new String(value.copy(), ISO_8859_1))));
    return pairs;
  }
}
