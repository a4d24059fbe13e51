package roost.scheduler.plan;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.SameFile;

/**
 * Finds the files that an input shows at several paths, as a folder and its snapshot do. A kept
 * pipeline knows a file by its address, so it can read only one of those. Its maps are told of
 * them, since only the job's format knows which paths it skips.
 */
public final class Twins {
  private static final long MOST_CHARS = 64 << 20;
  private static final long MOST_CHARS_FOR_A_MAP = 2 << 20;

  private record Address(long block, long offset) {
    long hash() {
      return block * 0x9e3779b97f4a7c15L + offset;
    }
  }

  private final Map<Address, SameFile.Builder> paths = new LinkedHashMap<>();
  private long charsLeft;

  private Twins(int maps) {
    charsLeft = Math.min(MOST_CHARS, MOST_CHARS_FOR_A_MAP * maps);
  }

  public static void tell(List<PlannedTask> maps, Planner.Input input) throws IOException {
    long[] repeated = repeatedHashes(input);
    if (repeated.length > 0) {
      Twins twins = new Twins(maps.size());
      walk(
          input,
          (address, path) -> {
            if (Arrays.binarySearch(repeated, address.hash()) >= 0) {
              twins.add(address, path);
            }
          });
      twins.dealTo(maps);
    }
  }

  private static long[] repeatedHashes(Planner.Input input) throws IOException {
    LongStream.Builder hashes = LongStream.builder();
    walk(input, (address, _) -> hashes.add(address.hash()));
    long[] all = hashes.build().toArray();
    Arrays.sort(all);
    return IntStream.range(1, all.length)
        .filter(i -> all[i] == all[i - 1])
        .mapToLong(i -> all[i])
        .toArray();
  }

  private void add(Address address, String path) {
    charsLeft -= path.length();
    if (charsLeft >= 0) {
      paths.computeIfAbsent(address, _ -> SameFile.newBuilder()).addPaths(path);
    }
  }

  private void dealTo(List<PlannedTask> maps) throws RoostException {
    if (charsLeft < 0) {
      throw new RoostException(
          ErrorCode.INVALID,
          "The input shows a great many files twice, through a snapshot. Move the snapshot out of the input");
    }
    long chars = 0;
    for (SameFile.Builder each : paths.values()) {
      SameFile file = each.build();
      maps.get((int) (chars / MOST_CHARS_FOR_A_MAP)).addTwins(file);
      chars += file.getPathsList().stream().mapToLong(String::length).sum();
    }
  }

  /** Calls the visitor on one thread, in walk order, for each file that has bytes. */
  private static void walk(Planner.Input input, BiConsumer<Address, String> visitor)
      throws IOException {
    input.walk(() -> new Visits(visitor, new ArrayList<>()));
  }

  private record Visits(BiConsumer<Address, String> visitor, List<Runnable> due)
      implements FileSink.Collector {
    @Override
    public void add(NamedFile file) {
      file.getData().getExtentsList().stream()
          .limit(1)
          .forEach(
              first ->
                  add(
                      file.getPathBytes().toByteArray(),
                      first.getBlock(),
                      first.getOffset(),
                      first.getLength()));
    }

    @Override
    public void add(byte[] path, long block, long offset, long length) {
      String text = new String(path, UTF_8);
      if (length > 0) {
        due.add(() -> visitor.accept(new Address(block, offset), text));
      }
    }

    @Override
    public Runnable finish() {
      return () -> due.forEach(Runnable::run);
    }
  }
}
