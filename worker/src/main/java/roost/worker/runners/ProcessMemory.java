package roost.worker.runners;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The memory of some processes that Linux can't take back from them. */
record ProcessMemory(List<Long> pids) {
  static final ProcessMemory NONE = new ProcessMemory(List.of());

  /** Finding descendants reads the whole table of processes, so only today's are counted. */
  static ProcessMemory of(ProcessHandle root) {
    return new ProcessMemory(
        Stream.concat(Stream.of(root), root.descendants()).map(ProcessHandle::pid).toList());
  }

  ProcessMemory without(ProcessMemory others) {
    return new ProcessMemory(pids.stream().filter(pid -> !others.pids.contains(pid)).toList());
  }

  long bytes() {
    return pids.stream().mapToLong(ProcessMemory::bytesOf).sum();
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
