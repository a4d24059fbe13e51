package roost.cli.nodes;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Starts JVMs of this installation. Only {@code bin/roost} knows their command lines. */
public final class Jvm {
  private Jvm() {}

  /** Starts {@code roost ROLE}, with these options for Java beside the role's own. */
  public static List<String> command(String role, List<String> options) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(home(), "bin", "roost").toString());
    options.forEach(option -> command.add("-J" + option));
    command.add(role);
    return command;
  }

  /**
   * Returns if this JVM was started with these options. Otherwise the process starts over with
   * them, under the same id: a heap can't be sized once Java has read the setting for it.
   */
  public static void requireOptions(List<String> options) throws IOException {
    // This charset hands any bytes back unchanged.
    String started = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
    List<String> words = new ArrayList<>(List.of(started.split("\0", -1)));
    words.removeLast();
    if (!words.containsAll(options)) {
      words.addAll(1, options);
      execute(words);
    }
  }

  /** The folders that those command lines need. */
  public static List<Path> installation() {
    return List.of(Path.of(home()), Path.of(System.getProperty("java.home")));
  }

  private static void execute(List<String> words) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle execv =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("execv"),
            FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment argv = arena.allocate(ADDRESS, words.size() + 1);
      for (int i = 0; i < words.size(); i++) {
        argv.setAtIndex(ADDRESS, i, arena.allocateFrom(words.get(i), ISO_8859_1));
      }
      int _ = (int) execv.invokeExact(argv.getAtIndex(ADDRESS, 0), argv);
    } catch (Throwable e) {
      throw new IllegalStateException("A native call failed", e);
    }
    throw new IOException("Cannot run " + words.getFirst());
  }

  public static String home() {
    return Objects.requireNonNull(System.getProperty("roost.home"), "Start Roost with bin/roost");
  }
}
