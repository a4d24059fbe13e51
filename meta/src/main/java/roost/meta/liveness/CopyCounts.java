package roost.meta.liveness;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.wire.GroupParts;
import roost.wire.proto.WorkerInfo;

/**
 * The {@link Keepers} of each block of one group at some moment. A group without stand-ins has one
 * part. Immutable.
 */
public final class CopyCounts {
  /** A worker that has every block of a part, but for some. */
  record Copy(WorkerInfo worker, boolean isDependable, Set<Long> lacking) {}

  private final List<List<Copy>> byPart;
  private final Prospects prospects;

  CopyCounts(List<List<Copy>> byPart, Prospects prospects) {
    this.byPart = byPart;
    this.prospects = prospects;
  }

  public int parts() {
    return byPart.size();
  }

  /** The machines that the block is readable on. */
  public int of(long block) {
    return keepersOf(block).copies();
  }

  public Keepers keepersOf(long block) {
    return keepers(GroupParts.of(block, parts()), copy -> !copy.lacking.contains(block));
  }

  /** Those of the part's blocks that are not {@link #lackedIn} it. */
  public Keepers usualKeepersIn(int part) {
    return keepers(part, _ -> true);
  }

  private Keepers keepers(int part, Predicate<Copy> hasIt) {
    List<WorkerInfo> readable = new ArrayList<>();
    List<WorkerInfo> dependable = new ArrayList<>();
    for (Copy copy : byPart.get(part)) {
      if (hasIt.test(copy)) {
        readable.add(copy.worker);
        if (copy.isDependable) {
          dependable.add(copy.worker);
        }
      }
    }
    return new Keepers(readable, dependable, prospects);
  }

  /** The part's blocks that one of its keepers lacks. */
  public Set<Long> lackedIn(int part) {
    Set<Long> blocks = new TreeSet<>();
    byPart.get(part).forEach(copy -> blocks.addAll(copy.lacking));
    return blocks;
  }

  /** The blocks that some keeper lacks. */
  public Stream<Long> lacked() {
    return IntStream.range(0, parts()).boxed().flatMap(part -> lackedIn(part).stream());
  }

  /** The keepers of each of the part's blocks, without most repeats. */
  public Stream<Keepers> in(int part) {
    // Where one keeper lacks blocks, any of them stands for all.
    List<Copy> lacking = byPart.get(part).stream().filter(copy -> !copy.lacking.isEmpty()).toList();
    return Stream.concat(
        Stream.of(usualKeepersIn(part)),
        lacking.stream()
            .flatMap(copy -> copy.lacking.stream())
            .limit(lacking.size() == 1 ? 1 : Long.MAX_VALUE)
            .map(this::keepersOf));
  }

  /** The same for all parts. */
  public Stream<Keepers> all() {
    return IntStream.range(0, parts()).boxed().flatMap(this::in);
  }

  public int fewest() {
    return all().mapToInt(Keepers::copies).min().orElse(0);
  }

  /** Whether every block {@link Keepers#canSpare can spare} these workers. */
  public boolean canSpare(Collection<WorkerInfo> leavers) {
    return all().allMatch(keepers -> keepers.canSpare(leavers));
  }
}
