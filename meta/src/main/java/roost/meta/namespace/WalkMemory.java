package roost.meta.namespace;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The stretches that earlier plans read, so that a later night walks only the folders that have
 * changed. Thread-safe. See journal/planning.md.
 */
public final class WalkMemory {
  private static final int BYTES_PER_SPAN = 200;

  /** What one read of a span found, when its folder had last changed at this log index. */
  record Stretch(long changed, PackedFiles files, List<Span> rest) {
    long bytes(Span span) {
      return files.bytes() + (BYTES_PER_SPAN + 2L * span.route.length) * (1 + rest.size());
    }
  }

  private final long mostBytes;
  private final Map<Span, Stretch> stretches = new HashMap<>();
  private final List<Span> spans = new ArrayList<>();
  private final RandomGenerator random = new SplittableRandom(0);
  private long bytes;

  public WalkMemory(long mostBytes) {
    this.mostBytes = mostBytes;
  }

  synchronized @Nullable Stretch recall(Span span, long changed) {
    Stretch known = stretches.get(span);
    return known != null && known.changed == changed ? known : null;
  }

  synchronized void keep(Span span, Stretch stretch) {
    Stretch outdated = stretches.put(span, stretch);
    if (outdated == null) {
      spans.add(span);
    }
    bytes += stretch.bytes(span) - (outdated == null ? 0 : outdated.bytes(span));
    while (bytes > mostBytes) {
      forgetAny();
    }
  }

  /** Forgetting the oldest would leave a walk that is too large with nothing, every night. */
  private void forgetAny() {
    Collections.swap(spans, random.nextInt(spans.size()), spans.size() - 1);
    Span span = spans.removeLast();
    bytes -= Objects.requireNonNull(stretches.remove(span)).bytes(span);
  }
}
