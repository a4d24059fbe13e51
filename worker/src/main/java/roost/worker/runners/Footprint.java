package roost.worker.runners;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The memory of some processes that Linux can't take back from them. */
record Footprint(List<Long> pids) {
  static final Footprint NONE = new Footprint(List.of());

  /** Finding descendants reads the whole table of processes, so only today's are counted. */
  static Footprint of(ProcessHandle root) {
    return new Footprint(
        Stream.concat(Stream.of(root), root.descendants()).map(ProcessHandle::pid).toList());
  }

  Footprint without(Footprint others) {
    return new Footprint(pids.stream().filter(pid -> !others.pids.contains(pid)).toList());
  }

  long bytes() {
    return pids.stream().mapToLong(Footprint::bytesOf).sum();
  }

  private static long bytesOf(long pid) {
    try {
      return Files.readAllLines(Path.of("/proc", "" + pid, "status"), ISO_8859_1).stream()
          .filter(line -> line.startsWith("RssAnon:"))
          .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
          .sum();
    } catch (IOException gone) {
      return 0;
    }
  }
}
