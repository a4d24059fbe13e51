package roost.each;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import roost.mount.Readers;
import roost.mount.fuse.FuseSession;
import roost.mount.fuse.Tree;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * The runner's FUSE mount, which {@code confine.sh} has made. It shows the large files of the runs
 * that are under way, each under a number that is never used again. Only programs may look there.
 */
final class MountedInputs implements Tree {
  /** The device's descriptor and the mount's folder, with a space between. */
  static final String VARIABLE = "ROOST_INPUTS";

  private static final CompletableFuture<Optional<MountedInputs>> OF_THIS_RUNNER =
      new CompletableFuture<>();

  static {
    // Small files don't wait for this.
    Thread.ofPlatform().daemon().name("inputs").start(MountedInputs::serve);
  }

  private record Shown(Node node, Supplier<Content> content) {}

  final Readers readers = new Readers();
  private final Path folder;
  private final Map<String, Shown> files = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();

  private MountedInputs(Path folder) {
    this.folder = folder;
  }

  /** Until it is served, a program that looks at all mounts would wait, as {@code df} does. */
  static void start() {}

  /** Empty on a machine without FUSE. */
  static Optional<MountedInputs> ofThisRunner() {
    return OF_THIS_RUNNER.join();
  }

  private static void serve() {
    String[] given = System.getenv().getOrDefault(VARIABLE, "").split(" ", 2);
    try {
      if (given.length == 2) {
        MountedInputs inputs = new MountedInputs(Path.of(given[1]));
        FuseSession session = FuseSession.adopt(inputs, Integer.parseInt(given[0]), _ -> {});
        OF_THIS_RUNNER.complete(Optional.of(inputs));
        session.serve();
      }
    } catch (IOException e) {
      System.err.println("Programs get copies of large files. " + e.getMessage());
    } finally {
      OF_THIS_RUNNER.complete(Optional.empty());
    }
  }

  /** Returns where programs find the file, until it is {@link #hide hidden}. */
  Path show(long size, long modifiedMillis, Supplier<Content> content) {
    String path = "/" + numbers.incrementAndGet();
    files.put(path, new Shown(new Node(path, false, size, modifiedMillis, ""), content));
    return folder.resolve(path.substring(1));
  }

  void hide(Path shown) {
    files.remove("/" + shown.getFileName());
  }

  private Shown shown(String path) throws RoostException {
    Shown file = files.get(path);
    if (file == null) {
      throw new RoostException(ErrorCode.NOT_FOUND, "No run has the file " + path);
    }
    return file;
  }

  @Override
  public Node find(String path) throws RoostException {
    return shown(path).node;
  }

  @Override
  public List<Node> list(String path, String afterName, int most) {
    return List.of();
  }

  @Override
  public Optional<Content> open(Node file) throws RoostException {
    return Optional.of(shown(file.path()).content.get());
  }
}
