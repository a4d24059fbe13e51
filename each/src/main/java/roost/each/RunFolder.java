package roost.each;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import roost.api.Split;
import roost.folders.Trees;
import roost.mount.StoredFile;
import roost.mount.fuse.Tree;
import roost.runner.attempt.Attempt;
import roost.stream.InputCopy;
import roost.stream.Supervisors;
import roost.wire.EachJobs;
import roost.wire.proto.FoundInputFile;

/**
 * One run's working folder. To the program, each input is a plain read-only file there: a small one
 * is a copy, and a large one is a mounted file, bound to its name in a namespace of the program's.
 */
final class RunFolder implements AutoCloseable {
  private static final String SHOW = Supervisors.script(RunFolder.class, "show.sh");
  private static final Set<PosixFilePermission> READ_ONLY =
      PosixFilePermissions.fromString("r--r--r--");

  final Path path;
  private final Attempt attempt;

  /** All inputs have one time, since tools distrust an index that is older than its file. */
  private final Instant submitted;

  private final List<InputCopy> copies = new ArrayList<>();
  private final Map<Path, Path> placesOfMounted = new LinkedHashMap<>();
  private final AtomicInteger reads = new AtomicInteger();

  RunFolder(Attempt attempt, Path path) throws IOException {
    this.attempt = attempt;
    this.path = Files.createDirectory(path);
    submitted = Instant.ofEpochMilli(attempt.job().setup().getJob().getSubmittedMillis());
  }

  Path out() {
    return path.resolve(RunNames.OUT);
  }

  void addInput(String name, FoundInputFile file, Split bytes) throws IOException {
    Path place = path.resolve(name);
    Optional<MountedInputs> mount =
        bytes.fileSize() > EachJobs.LARGEST_COPY_BYTES
            ? MountedInputs.ofThisRunner()
            : Optional.empty();
    if (mount.isEmpty()) {
      copies.add(InputCopy.at(bytes, place, submitted));
      Files.setPosixFilePermissions(place, READ_ONLY);
      return;
    }
    MountedInputs inputs = mount.get();
    Files.createFile(place);
    long modified = submitted.minus(InputCopy.AGE).toEpochMilli();
    placesOfMounted.put(inputs.show(bytes.fileSize(), modified, () -> open(inputs, file)), place);
  }

  /** A read that fails also fails the attempt, whatever the program makes of its EIO. */
  private Tree.Content open(MountedInputs inputs, FoundInputFile file) {
    StoredFile stored =
        new StoredFile(
            inputs.readers,
            attempt.machine().client(),
            file.getFile().getData(),
            file.getLocationsList(),
            attempt.inputBytes());
    return new Tree.Content() {
      @Override
      public void read(long position, ByteBuffer into) throws IOException {
        reads.incrementAndGet();
        try {
          attempt.faults().run(() -> stored.read(position, into));
        } catch (RuntimeException | Error e) {
          throw attempt
              .faults()
              .record(new IOException("Cannot read " + file.getFile().getPath(), e));
        } finally {
          reads.decrementAndGet();
        }
      }

      @Override
      public void close() {
        stored.close();
      }
    };
  }

  /** Whether the program is waiting for the cluster. */
  boolean isBeingRead() {
    return reads.get() > 0;
  }

  /** The command line that runs a program with the mounted files in their places. */
  List<String> around(List<String> command) {
    if (placesOfMounted.isEmpty()) {
      return command;
    }
    List<String> line =
        new ArrayList<>(
            List.of(
                "/usr/bin/unshare",
                "--map-root-user",
                "--mount",
                "/bin/bash",
                "-c",
                SHOW,
                "roost"));
    placesOfMounted.forEach((file, place) -> line.addAll(List.of("" + file, "" + place)));
    line.add("--");
    line.addAll(command);
    return line;
  }

  void verifyInputs() throws IOException {
    attempt.faults().check();
    for (InputCopy copy : copies) {
      var _ = copy.verify();
    }
  }

  /** The files that the program left in {@code out}, by their paths below it. */
  SortedMap<String, Path> outputs() throws IOException, BadRun {
    SortedMap<String, Path> files = new TreeMap<>();
    if (!Files.exists(out(), NOFOLLOW_LINKS)) {
      return files;
    }
    try (Stream<Path> all = Files.walk(out())) {
      for (Path file : (Iterable<Path>) all::iterator) {
        BasicFileAttributes kind =
            Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS);
        if (!kind.isDirectory()) {
          files.put(nameOf(file, kind), file);
        }
      }
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof AccessDeniedException closed) {
        throw new BadRun("it left a folder that can't be read: " + closed.getFile());
      }
      throw e;
    }
    return files;
  }

  private String nameOf(Path file, BasicFileAttributes kind) throws BadRun {
    String name = out().relativize(file).toString();
    String problem =
        !kind.isRegularFile() || name.isEmpty()
            ? "is a link or a special file, and Roost stores only plain files and folders"
            : !out().resolve(name).equals(file)
                ? "has a name that is not UTF-8"
                : !Files.isReadable(file)
                    ? "may not be read"
                    : (name + "/").startsWith(EachJobs.RECORDS + "/")
                        ? "has a name that is Roost's"
                        : "";
    if (!problem.isEmpty()) {
      throw new BadRun(path.relativize(file) + " " + problem);
    }
    return name;
  }

  @Override
  public void close() {
    placesOfMounted.keySet().forEach(file -> MountedInputs.ofThisRunner().orElseThrow().hide(file));
    try {
      Trees.delete(path);
    } catch (IOException e) {
      attempt.context().log("roost: what is left in " + path + " goes with the task: " + e);
    }
  }
}
