package roost.each;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;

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
import roost.wire.Layout;
import roost.wire.proto.FoundInputFile;

/**
 * One run's working folder. To the program, inputs and references are plain read-only files and
 * folders there. Each is bound to its name in a namespace of the program's, even an input that is a
 * copy, so that a small one behaves as a large one does. An unconfined runner has only copies.
 */
final class RunFolder implements AutoCloseable {
  private static final String SHOW = Supervisors.script(RunFolder.class, "show.sh");
  private static final boolean BINDS = isConfined();

  /** The last step of every start. Its {@code $1} is a file that shows that it was reached. */
  private static final String START = ": >\"$1\" && exec -- \"${@:2}\"";

  private static final Set<PosixFilePermission> READ_ONLY =
      PosixFilePermissions.fromString("r--r--r--");

  /** The job's end removes these. */
  private static final Set<String> RESERVED = Set.of(EachJobs.RECORDS, Layout.FRAGMENTS_FOLDER);

  final Path path;
  private final Attempt attempt;

  /** All inputs have one time, since tools distrust an index that is older than its file. */
  private final Instant submitted;

  private final List<InputCopy> copies = new ArrayList<>();
  private final List<Path> mounted = new ArrayList<>();
  private final Map<Path, Path> shownAt = new LinkedHashMap<>();
  private final AtomicInteger reads = new AtomicInteger();

  RunFolder(Attempt attempt, Path path) throws IOException {
    this.attempt = attempt;
    this.path = Files.createDirectory(path);
    submitted = Instant.ofEpochMilli(attempt.job().setup().getJob().getSubmittedMillis());
  }

  /** {@code confine.sh} leaves a runner in a user namespace that has one user. */
  private static boolean isConfined() {
    try {
      return Files.readString(Path.of("/proc/self/uid_map")).matches("\\s*\\d+\\s+\\d+\\s+1\\s*");
    } catch (IOException noNamespaces) {
      return false;
    }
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
      shownAt.put(place, place);
      return;
    }
    MountedInputs inputs = mount.get();
    Files.createFile(place);
    long modified = submitted.minus(InputCopy.AGE).toEpochMilli();
    mounted.add(inputs.show(bytes.fileSize(), modified, () -> open(inputs, file)));
    shownAt.put(place, mounted.getLast());
  }

  /** No symbolic link would do, since {@code find} and {@code tar} don't follow one. */
  void addReference(Path staged) throws IOException {
    Path place = path.resolve(staged.getFileName());
    if (BINDS) {
      shownAt.put(
          Files.isDirectory(staged) ? Files.createDirectory(place) : Files.createFile(place),
          staged);
    } else if (Files.getFileStore(staged).equals(Files.getFileStore(path))) {
      mirror(staged, place, Files::createLink);
    } else {
      Path ofTask = path.resolveSibling("references").resolve(staged.getFileName());
      if (!Files.exists(ofTask)) {
        mirror(staged, ofTask, (copy, file) -> Files.copy(file, copy, COPY_ATTRIBUTES));
      }
      mirror(ofTask, place, Files::createLink);
    }
  }

  private interface Maker {
    Path make(Path place, Path original) throws IOException;
  }

  private void mirror(Path original, Path place, Maker maker) throws IOException {
    try (Stream<Path> all = Files.walk(original)) {
      for (Path file : all.filter(Files::isRegularFile).toList()) {
        Path target = place.resolve(original.relativize(file));
        Files.createDirectories(target.resolveSibling(""));
        var _ = maker.make(target, file);
        attempt.context().progress();
      }
    }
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

  /** The command line that runs a program with all files in their places. */
  List<String> around(List<String> command) {
    List<String> line = new ArrayList<>();
    if (BINDS) {
      line.addAll(List.of("/usr/bin/unshare", "--map-root-user", "--mount"));
      line.addAll(List.of("/bin/bash", "-c", SHOW, "roost"));
      shownAt.forEach((place, shown) -> line.addAll(List.of("" + shown, "" + place)));
      line.add("--");
    }
    line.addAll(List.of("/bin/bash", "-c", START, "roost", "" + beside("started")));
    line.addAll(command);
    return line;
  }

  /** Ask it once. If not, the run's status is not the program's. */
  boolean hasStarted() throws IOException {
    return Files.deleteIfExists(beside("started"));
  }

  /** A disk that has run out of inodes, or a quota, shows free bytes all the same. */
  void requireRoomForFiles() throws IOException {
    Files.delete(Files.write(beside("probe"), new byte[1]));
  }

  private Path beside(String suffix) {
    return Path.of(path + "." + suffix);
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
                    : RESERVED.contains(name.split("/", -1)[0]) ? "has a name that is Roost's" : "";
    if (!problem.isEmpty()) {
      throw new BadRun(path.relativize(file) + " " + problem);
    }
    return name;
  }

  @Override
  public void close() {
    mounted.forEach(file -> MountedInputs.ofThisRunner().orElseThrow().hide(file));
    try {
      Trees.delete(path);
    } catch (IOException e) {
      attempt.context().log("roost: what is left in " + path + " goes with the task: " + e);
    }
  }
}
