package roost.simulation.store;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.store.KnownIds;
import roost.store.reconcile.GroupPlanner.Copy;
import roost.store.reconcile.Range;
import roost.wire.Frames;
import roost.wire.GroupParts;

/** A worker's block files. It outlives the worker's processes. */
public final class Disk {
  /** Hears what the product does to a disk. */
  public interface Watcher {
    void synced(String worker, Place place, Frame frame);

    void erased(String worker, Place place);
  }

  private record Slot(Frame frame, boolean synced, boolean flipped) {}

  /** What a folder held at one moment. */
  public static final class Image {
    private final NavigableMap<Place, Slot> slots = new TreeMap<>();
    private final NavigableMap<Long, Copy> files = new TreeMap<>();
    private final KnownIds ids = new KnownIds("a simulated disk");
  }

  private final World world;
  private final String worker;
  private final Watcher watcher;
  private final Map<Place, Long> lostAt = new HashMap<>();
  private Image now = new Image();
  private boolean full;

  Disk(World world, String worker, Watcher watcher) {
    this.world = world;
    this.worker = worker;
    this.watcher = watcher;
  }

  /** A copy of a disk has forgotten them. */
  public KnownIds ids() {
    return now.ids;
  }

  public boolean isFull() {
    return full;
  }

  public void setFull(boolean full) {
    this.full = full;
  }

  /** Null unless its checksum is good. */
  Frame read(Place place) {
    Slot slot = now.slots.get(place);
    return slot == null || slot.flipped ? null : slot.frame;
  }

  /** Whether a good frame here would survive a power cut. */
  public boolean keeps(Place place) {
    Slot slot = now.slots.get(place);
    return slot != null && slot.synced && !slot.flipped;
  }

  public Set<Place> places() {
    return now.slots.keySet();
  }

  public boolean isEmpty() {
    return now.files.isEmpty();
  }

  List<Place> placesIn(long block, List<Range> ranges) {
    return ranges.stream()
        .map(
            range ->
                now.slots.subMap(new Place(block, range.start()), new Place(block, range.end())))
        .flatMap(slots -> slots.keySet().stream())
        .toList();
  }

  boolean covers(long block, Range range) {
    long position = range.start();
    for (Frame frame; position < range.end(); position += frame.storedLength()) {
      frame = read(new Place(block, position));
      if (frame == null) {
        return false;
      }
    }
    return true;
  }

  Set<Long> blocks() {
    return now.files.keySet();
  }

  SortedMap<Long, Copy> list(int group) {
    return new TreeMap<>(now.files.subMap(Frames.blockId(group, 0), Frames.blockId(group + 1, 0)));
  }

  void write(Place place, Frame frame) {
    now.slots.put(place, new Slot(frame, false, false));
    Copy file = file(place.block());
    long length = Math.max(file.length(), place.offset() + frame.storedLength());
    now.files.put(place.block(), new Copy(length, file.unfinished()));
  }

  void sync(long block) {
    for (Map.Entry<Place, Slot> entry : slotsOf(block).entrySet()) {
      Slot slot = entry.getValue();
      if (!slot.synced) {
        entry.setValue(new Slot(slot.frame, true, slot.flipped));
        watcher.synced(worker, entry.getKey(), slot.frame);
      }
    }
  }

  void setUnfinished(long block, boolean unfinished) {
    now.files.put(block, new Copy(file(block).length(), unfinished));
  }

  void delete(long block) {
    punch(block, List.of(new Range(0, Long.MAX_VALUE)));
    now.files.remove(block);
  }

  void punch(long block, List<Range> holes) {
    for (Place place : placesIn(block, holes)) {
      now.slots.remove(place);
      watcher.erased(worker, place);
    }
  }

  public void flip(Place place) {
    now.slots.computeIfPresent(place, (_, slot) -> new Slot(slot.frame, slot.synced, true));
  }

  /** Any unsynced frame may go, while its file keeps its length. */
  void losePower() {
    if (now.slots.values().removeIf(slot -> !slot.synced && world.chance(0.7))) {
      world.reach(RarePath.UNSYNCED_BYTES_DROPPED);
    }
    List.copyOf(blocks()).forEach(this::sync);
  }

  /** As a snapshot of the volume would have it, with junk where bytes were not synced. */
  public Image image() {
    Image image = new Image();
    image.files.putAll(now.files);
    image.slots.putAll(now.slots);
    image.slots.replaceAll((_, slot) -> new Slot(slot.frame, true, slot.flipped || !slot.synced));
    return image;
  }

  /** Whether the frame is spoilt or gone in a way that its file's length doesn't show. */
  boolean hidesLossOf(Place place) {
    Copy file = file(place.block());
    return !keeps(place)
        && file.length() > place.offset()
        && (!file.unfinished() || now.slots.containsKey(place));
  }

  /** What is left after the loss of one of so many disks, which blocks go round by number. */
  public Image without(int disk, int disks) {
    Image image = image();
    image.files.keySet().removeIf(block -> GroupParts.of(block, disks) == disk);
    image.slots.keySet().removeIf(place -> !image.files.containsKey(place.block()));
    return image;
  }

  /** Whether the frame went with a disk that was replaced after that moment. */
  boolean hasLostSince(Place place, long nanos) {
    return lostAt.getOrDefault(place, Long.MIN_VALUE) > nanos;
  }

  public void restore(Image image) {
    now.slots.keySet().forEach(place -> lostAt.put(place, world.now()));
    now = image;
  }

  private Copy file(long block) {
    return now.files.getOrDefault(block, new Copy(0, false));
  }

  private SortedMap<Place, Slot> slotsOf(long block) {
    return now.slots.subMap(new Place(block, 0), new Place(block + 1, 0));
  }
}
