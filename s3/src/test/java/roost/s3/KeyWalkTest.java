package roost.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import roost.wire.RoostException;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;

class KeyWalkTest {
  /** On both sides of the slash, and two that UTF-16 and UTF-8 order differently. */
  private static final List<String> LETTERS = List.of("a", "a", "-", ".", "0", "\uFF21", "😀");

  private final Map<String, NavigableMap<String, Entry>> folders = new HashMap<>();
  private final List<String> files = new ArrayList<>();
  private int entriesRead;
  private int calls;

  @Test
  void pagesJoinIntoWhatSortingAllKeysGives() throws IOException {
    int longest = 0;
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      folders.clear();
      files.clear();
      grow("", 3, random);
      String prefix = random.nextBoolean() ? "" : startOfAKey(random);
      String delimiter = List.of("", "", "/", "/", "-", "a/", "/a").get(random.nextInt(7));
      String after = random.nextBoolean() ? "" : startOfAKey(random) + name(random);
      List<String> listed = listAll(prefix, delimiter, after, 1 + random.nextInt(9));
      assertThat(listed).as("seed %d", seed).isEqualTo(expected(prefix, delimiter, after));
      longest = Math.max(longest, listed.size());
    }
    assertThat(longest).isGreaterThan(64);
  }

  @Test
  void aLatePageReadsNoMoreThanAnEarlyOne() throws IOException {
    add("", "b", true);
    for (int i = 10_000; i < 30_000; i++) {
      add("", "b-" + i, false);
      add("b/", "f" + i, false);
    }
    assertThat(keys("", "", "b/f25000", 100)).startsWith("b/f25001").hasSize(100);
    assertThat(keys("b-2", "/", "b-29998", 100)).containsExactly("b-29999");
    assertThat(entriesRead).isLessThan(250);
  }

  @Test
  void aClosedSnapshotIsPassedOverButALostRightEndsTheListing() throws IOException {
    add("", "a", true);
    add("a/", "closed", true);
    add("a/", "file", false);
    RoostException denied = new RoostException(ErrorCode.DENIED, "no");
    AtomicBoolean wholly = new AtomicBoolean(true);
    KeyWalk.Folders oneClosed =
        (path, from, most) -> {
          if (path.contains("closed")) {
            throw denied;
          }
          return page(path, from, most).stream()
              .map(entry -> entry.toBuilder().setRestricted(wholly.get()).build())
              .toList();
        };
    AtomicBoolean lost = new AtomicBoolean();
    KeyWalk.Folders losing =
        (path, from, most) -> {
          if (lost.get() || path.contains("closed")) {
            lost.set(true);
            throw denied;
          }
          return page(path, from, most);
        };

    assertThat(KeyWalk.list(oneClosed, "a/", "", "", 10))
        .map(KeyWalk.Item::key)
        .containsExactly("a/file");
    assertThatThrownBy(() -> KeyWalk.list(losing, "a/", "", "", 10)).isSameAs(denied);
    wholly.set(false);
    assertThatThrownBy(() -> KeyWalk.list(oneClosed, "a/", "", "", 10)).isSameAs(denied);
  }

  @Test
  void anotherSpellingOfAPathNamesNothing() throws IOException {
    add("", "a", true);
    add("a/", "b", false);
    for (String prefix : List.of("/", "/a/", "a//", "./", "a/../", "a/b/", "c/")) {
      assertThat(keys(prefix, "", "", 10)).as(prefix).isEmpty();
    }
  }

  @Test
  void aDeepPathTakesFewCalls() throws IOException {
    for (int depth = 0; depth < 300; depth++) {
      add("d/".repeat(depth), "d", true);
    }
    add("d/".repeat(300), "file", false);
    assertThat(keys("", "", "", 10)).hasSize(1);
    assertThat(calls).isLessThan(100);

    for (int depth = 60; depth < 70; depth++) {
      grow("d/".repeat(depth), 2, new Random(depth));
    }
    assertThat(listAll("", "", "", 7)).isEqualTo(expected("", "", ""));
  }

  @Test
  void theDeepestPathNeedsNoDeepStack() throws IOException {
    KeyWalk.Folders chain =
        (path, _, _) ->
            List.of(
                Entry.newBuilder().setPath(path + "d").setFolder(path.length() < 16_000).build());

    assertThat(KeyWalk.list(chain, "", "", "", 10)).hasSize(1);
  }

  private List<String> expected(String prefix, String delimiter, String after) {
    List<String> keys = new ArrayList<>(files);
    folders.keySet().stream()
        .filter(folder -> !folder.equals("/") && entriesOf(folder.substring(1)).isEmpty())
        .forEach(folder -> keys.add(folder.substring(1)));
    TreeSet<String> items = new TreeSet<>(Stored::compare);
    for (String key : keys) {
      int cut = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
      if (key.startsWith(prefix)) {
        items.add(cut < 0 ? key : key.substring(0, cut + delimiter.length()));
      }
    }
    return List.copyOf(items.tailSet(after, false));
  }

  private List<String> listAll(String prefix, String delimiter, String after, int most)
      throws IOException {
    List<String> all = new ArrayList<>();
    List<String> page;
    do {
      page = keys(prefix, delimiter, all.isEmpty() ? after : all.getLast(), most);
      all.addAll(page);
    } while (page.size() == most);
    return all;
  }

  private List<String> keys(String prefix, String delimiter, String after, int most)
      throws IOException {
    return KeyWalk.list(new DeepFolders(this::page, this::walk), prefix, delimiter, after, most)
        .stream()
        .map(KeyWalk.Item::key)
        .toList();
  }

  private List<Entry> page(String path, String from, int most) {
    NavigableMap<String, Entry> folder = folders.get(path.replaceAll("/+", "/"));
    List<Entry> page =
        folder == null ? List.of() : folder.tailMap(from).values().stream().limit(most).toList();
    calls++;
    entriesRead += page.size();
    return page;
  }

  private boolean walk(String path, Predicate<Entry> visitor) {
    calls++;
    return folders.keySet().stream()
        .filter(folder -> folder.startsWith(path))
        .sorted()
        .flatMap(folder -> entriesOf(folder.substring(1)).values().stream())
        .allMatch(visitor);
  }

  private void grow(String folder, int depth, Random random) {
    for (int i = random.nextInt(depth == 3 ? 70 : 6); i > 0; i--) {
      String name = name(random);
      boolean isFolder = depth > 1 && random.nextBoolean();
      if (Stored.isPath(name) && add(folder, name, isFolder) && isFolder) {
        grow(folder + name + "/", depth - 1, random);
      }
    }
  }

  private boolean add(String folder, String name, boolean isFolder) {
    Entry entry = Entry.newBuilder().setPath("/" + folder + name).setFolder(isFolder).build();
    if (entriesOf(folder).putIfAbsent(name, entry) != null) {
      return false;
    }
    if (isFolder) {
      entriesOf(folder + name + "/");
    } else {
      files.add(folder + name);
    }
    return true;
  }

  private NavigableMap<String, Entry> entriesOf(String folder) {
    return folders.computeIfAbsent("/" + folder, _ -> new TreeMap<>(Stored::compare));
  }

  private String startOfAKey(Random random) {
    String key = files.isEmpty() ? "" : files.get(random.nextInt(files.size()));
    int letters = random.nextInt(key.codePointCount(0, key.length()) + 1);
    return key.substring(0, key.offsetByCodePoints(0, letters));
  }

  private static String name(Random random) {
    StringBuilder name = new StringBuilder();
    for (int i = random.nextInt(4); i > 0; i--) {
      name.append(LETTERS.get(random.nextInt(LETTERS.size())));
    }
    return name.toString();
  }
}
