package roost.worker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import roost.throttle.Throttle;
import roost.worker.agent.Bottleneck;

/** Measures this machine's load since it was last asked. Not thread-safe. */
final class LoadMeter {
  private static final int RECEIVED = 0;
  private static final int SENT = 8;

  /** The places in a core's line of /proc/stat, after its name. Later ones repeat earlier ones. */
  private static final int IDLE = 4;

  private static final int WAITING_FOR_DISKS = 5;
  private static final int LAST = 8;

  private record Ticks(int cores, long all, long idle) {}

  private final List<Throttle> disks;
  private long networkBytes;
  private Ticks ticks = new Ticks(0, 0, 0);

  LoadMeter(List<Throttle> disks) {
    this.disks = disks;
  }

  Bottleneck.Load measure() {
    int cores = Runtime.getRuntime().availableProcessors();
    long before = networkBytes;
    networkBytes = bytesOnInterfaces();
    return new Bottleneck.Load(
        cores, busyCores(), disks.stream().anyMatch(Throttle::diskIsWanted), networkBytes - before);
  }

  private double busyCores() {
    Ticks before = ticks;
    ticks = ticksOfOwnCores();
    return ticks.cores
        * (1 - (double) (ticks.idle - before.idle) / Math.max(1, ticks.all - before.all));
  }

  /** The JDK's figure is of all cores, also where this process may use only a few. */
  private static Ticks ticksOfOwnCores() {
    String mask =
        linesOf("/proc/self/status")
            .filter(line -> line.startsWith("Cpus_allowed:"))
            .findAny()
            .orElseThrow();
    BigInteger own = new BigInteger(mask.replaceAll(".*\\s|,", ""), 16);
    List<String[]> cores =
        linesOf("/proc/stat")
            .filter(line -> line.matches("cpu\\d.*"))
            .map(line -> line.substring("cpu".length()).split(" +", -1))
            .filter(counts -> own.testBit(Integer.parseInt(counts[0])))
            .toList();
    return new Ticks(cores.size(), sum(cores, 1, LAST), sum(cores, IDLE, WAITING_FOR_DISKS));
  }

  private static long sum(List<String[]> cores, int first, int last) {
    return cores.stream()
        .flatMap(counts -> Arrays.stream(counts, first, last + 1))
        .mapToLong(Long::parseLong)
        .sum();
  }

  private static long bytesOnInterfaces() {
    return linesOf("/proc/net/dev")
        .filter(line -> line.contains(":") && !line.strip().startsWith("lo:"))
        .map(line -> line.substring(line.lastIndexOf(':') + 1).strip().split(" +", -1))
        .mapToLong(counts -> Long.parseLong(counts[RECEIVED]) + Long.parseLong(counts[SENT]))
        .sum();
  }

  private static Stream<String> linesOf(String file) {
    try {
      return Files.readAllLines(Path.of(file)).stream();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
