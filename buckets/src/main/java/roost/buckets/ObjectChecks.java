package roost.buckets;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import roost.client.tree.Bucket;
import roost.client.tree.Bucket.Item;
import software.amazon.awssdk.http.SdkHttpHeaders;

/**
 * Compares objects with their store's checksums. The SDK's own check misses resumed reads, ETags,
 * uploads in parts and Amazon's default checksum. Thread-safe. See journal/import-checksums.md.
 */
final class ObjectChecks {
  /** Asks the store about the parts in which an object was uploaded. */
  interface Parts {
    /** Empty unless the store confirms that there are {@code count}, and tells this one's size. */
    OptionalLong sizeOf(Item item, int number, int count) throws IOException;
  }

  private final Parts parts;

  /** What each object's last reading came to, if that failed its check. */
  private final Map<Item, String> mismatches = new ConcurrentHashMap<>();

  ObjectChecks(Parts parts) {
    this.parts = parts;
  }

  /** For the answer to a request for the whole object. */
  List<Tally> begin(Item item, SdkHttpHeaders answer) throws IOException {
    List<Tally> tallies = new ArrayList<>();
    for (StatedChecksum stated : StatedChecksum.namedIn(answer)) {
      tallyOf(item, stated).ifPresent(tallies::add);
    }
    // Bytes that fit a true checksum can't be wrong for an ETag, which may be something else.
    Optional<StatedChecksum> etag = StatedChecksum.etagOf(answer);
    if (tallies.isEmpty() && etag.isPresent()) {
      tallyOf(item, etag.get()).ifPresent(tallies::add);
    }
    return tallies;
  }

  /** Follows the last byte. Two readings that agree overrule an ETag that may be no checksum. */
  void end(Item item, List<Tally> tallies) throws Bucket.Damaged {
    String before = mismatches.remove(item);
    for (Tally tally : tallies) {
      String found = tally.hex();
      if (!found.equals(tally.stated.hex())
          && !(tally.stated.mayBeOpaque() && found.equals(before))) {
        mismatches.put(item, found);
        throw new Bucket.Damaged(
            "its bytes don't fit the store's %s. If that lasts, have it uploaded again"
                .formatted(tally.stated.name()));
      }
    }
  }

  private Optional<Tally> tallyOf(Item item, StatedChecksum stated) throws IOException {
    List<Long> sizes = stated.parts() <= 1 ? List.of(item.size()) : partSizes(item, stated.parts());
    return sizes.stream().mapToLong(Long::longValue).sum() == item.size()
        ? Optional.of(new Tally(stated, sizes))
        : Optional.empty();
  }

  /**
   * None if the store doesn't tell. Most clients cut equal parts, so it asks for each size only
   * once that guess has failed.
   */
  private List<Long> partSizes(Item item, int count) throws IOException {
    List<Long> sizes = new ArrayList<>();
    for (int number = 1; number <= count; number++) {
      OptionalLong size = parts.sizeOf(item, number, count);
      if (size.isEmpty()) {
        return List.of();
      }
      long last = item.size() - (count - 1) * size.getAsLong();
      if (number == 1 && last > 0 && last <= size.getAsLong() && !mismatches.containsKey(item)) {
        sizes.addAll(Collections.nCopies(count - 1, size.getAsLong()));
        sizes.add(last);
        return sizes;
      }
      sizes.add(size.getAsLong());
    }
    return sizes;
  }
}
