package roost.runner.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import roost.api.FileId;
import roost.api.InputFormat;
import roost.wire.proto.FindInputFile;
import roost.wire.proto.FoundInputFile;

/** Finds stored files for one attempt, as they were when its job was submitted. Thread-safe. */
public final class InputFiles {
  /** Asks the scheduler, and throws {@link FileNotFoundException} if it has no such file. */
  interface Finder {
    FoundInputFile find(FindInputFile.Builder request) throws IOException;
  }

  private final Finder finder;
  private final Map<String, Optional<FoundInputFile>> sideFiles = new ConcurrentHashMap<>();

  InputFiles(Finder finder) {
    this.finder = finder;
  }

  FoundInputFile withId(FileId file) throws IOException {
    return finder.find(FindInputFile.newBuilder().setBlock(file.block()).setOffset(file.offset()));
  }

  Optional<FoundInputFile> beside(String path, String name) throws IOException {
    if (name.contains("/")) {
      throw new IllegalArgumentException("A side file is given by its name alone, not as " + name);
    }
    String wanted = path.substring(0, path.lastIndexOf('/') + 1) + name;
    if (!sideFiles.containsKey(wanted)) {
      try {
        sideFiles.put(wanted, Optional.of(finder.find(FindInputFile.newBuilder().setPath(wanted))));
      } catch (FileNotFoundException absent) {
        sideFiles.put(wanted, Optional.empty());
      }
    }
    return sideFiles.getOrDefault(wanted, Optional.empty());
  }

  /**
   * A digest of all but a file's own bytes that decides how it is read: its kind, and which side
   * files it has. It is 0 for a file with neither.
   */
  public long reading(String path, InputFormat<?> format) throws IOException {
    String name = path.substring(path.lastIndexOf('/') + 1);
    String kind = format.kind(name);
    List<String> sideNames = format.sideFiles(name);
    if (kind.isEmpty() && sideNames.isEmpty()) {
      return 0;
    }
    StringJoiner text = new StringJoiner("/").add(kind);
    for (String side : sideNames) {
      text.add(side).add(beside(path, side).map(InputFiles::address).orElse("absent"));
    }
    UUID hash = UUID.nameUUIDFromBytes(text.toString().getBytes(UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** No other file ever has it. */
  private static String address(FoundInputFile found) {
    return found.getFile().getData().getExtentsList().stream()
        .findFirst()
        .map(first -> first.getBlock() + ":" + first.getOffset())
        .orElse("empty");
  }
}
