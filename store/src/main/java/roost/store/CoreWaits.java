package roost.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.wire.health.Speeds;
import roost.wire.proto.Heartbeat;

/**
 * Measures how long a thread of this process waits for a core, by the kernel's account. Unlike a
 * late wake-up, that leaves out collections and pauses. See journal/one-verdict.md.
 */
final class CoreWaits {
  private static final Logger LOG = LoggerFactory.getLogger(CoreWaits.class);
  private static final Duration NAP = Duration.ofMillis(200);
  private static final int NAPS_PER_SAMPLE = 5;
  private static final int SAMPLES = 5;

  /** A worker whose own tasks get this share of the cores is busy, however long they queue. */
  private static final double BUSY_SHARE = 1.0 / 4;

  /** The unit of the times in /proc/PID/stat. */
  private static final long NANOS_PER_TICK = 10_000_000;

  private record Sample(long waitMicros, boolean forOthers) {}

  private final Path proc;
  private final int cores;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private volatile List<Sample> latest = List.of();
  private long waitedNanos;
  private long turns;
  private long sampledAt;

  /** At the last sample, or negative if they were not counted then. */
  private long ownTicks = -1;

  CoreWaits(Path proc, int cores) {
    this.proc = proc;
    this.cores = cores;
  }

  /** For a platform thread of its own, until that is interrupted. */
  void run() {
    try {
      while (true) {
        for (int i = 0; i < NAPS_PER_SAMPLE; i++) {
          Thread.sleep(NAP);
        }
        sample(System.nanoTime());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  void sample(long now) {
    try {
      String[] account = read(proc.resolve("thread-self/schedstat")).split(" ", -1);
      long waited = Long.parseLong(account[1]);
      long taken = Long.parseLong(account[2]);
      long micros = (waited - waitedNanos) / Math.max(1, taken - turns) / 1000;
      waitedNanos = waited;
      turns = taken;
      // Counting takes a starved thread long, so the wait is known first.
      add(new Sample(micros, false));
      long ticks = micros < Speeds.SHORTEST_STARVED_WAIT_MICROS / 2 ? -1 : ticksOf("self");
      if (ownTicks >= 0
          && ticks >= 0
          && (ticks - ownTicks) * NANOS_PER_TICK < BUSY_SHARE * cores * (now - sampledAt)) {
        samples.removeLast();
        add(new Sample(micros, true));
      }
      ownTicks = ticks;
      sampledAt = now;
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("The wait for a core is unknown: {}", e.toString());
    }
  }

  private void add(Sample sample) {
    samples.add(sample);
    if (samples.size() > SAMPLES) {
      samples.remove();
    }
    latest = List.copyOf(samples);
  }

  /** The time that a process and all its descendants have run, those that have ended too. */
  private long ticksOf(String pid) throws IOException {
    String stat = read(proc.resolve(pid).resolve("stat"));
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    long ticks = Stream.of(fields).skip(11).limit(4).mapToLong(Long::parseLong).sum();
    try (Stream<Path> threads = Files.list(proc.resolve(pid).resolve("task"))) {
      for (Path thread : threads.toList()) {
        try {
          for (String child : read(thread.resolve("children")).split(" ", -1)) {
            ticks += child.isEmpty() ? 0 : ticksOf(child);
          }
        } catch (IOException | UncheckedIOException ignored) {
          // It has ended, and its parent will count it.
        }
      }
    }
    return ticks;
  }

  private static String read(Path file) throws IOException {
    return Files.readString(file, StandardCharsets.ISO_8859_1).strip();
  }

  /** For any thread. */
  void report(Heartbeat.Builder heartbeat) {
    List<Sample> known = latest;
    long[] waits = known.stream().mapToLong(Sample::waitMicros).sorted().toArray();
    if (waits.length > 0) {
      heartbeat
          .setCoreWaitMicros(waits[waits.length / 2])
          .setLongestCoreWaitMicros(waits[waits.length - 1])
          .setOthersTakeCores(2 * known.stream().filter(Sample::forOthers).count() > SAMPLES);
    }
  }
}
