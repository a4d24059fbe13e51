package roost.worker.runners;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import roost.folders.Room;
import roost.folders.SymbolicLinks;
import roost.folders.WorkerFolder;
import roost.throttle.Handover;

/**
 * Keeps jobs' code from the node's secrets and from the worker, with Linux namespaces that need no
 * privilege. Of the worker's folders, an analyst's runner sees only its own and her jobs' staged
 * files.
 *
 * @param secrets folders that runners don't see
 * @param neighbours folders that other nodes of this machine may use. Runners don't see them
 *     either, unless they need them
 * @param installation folders of Roost and its JDK
 * @param uplinkFile a budget that runners are handed
 */
public record Confinement(
    Level level,
    List<Path> secrets,
    List<Path> neighbours,
    List<Path> installation,
    @Nullable Path uplinkFile) {

  private static final int LOOK_UP_SECONDS = 5;
  private static final int THREADS_OF_A_RUNNER = 4096;

  /** Many programs start a thread or two for each of the machine's cores. */
  private static final int THREADS_PER_SLOT = 512;

  private static final String SHARED_MEMORY = "/dev/shm";
  private static final List<String> TEMPORARY =
      Stream.concat(RunnerFolders.TEMPORARY.stream(), Stream.of(SHARED_MEMORY)).toList();

  /** A cover that takes a few writes, so that a runner with no folder there meets a full disk. */
  private static final String NEARLY_FULL = "size=64k";

  /** A user's own service manager listens here, and starts whatever it is asked to. */
  private static final Path SESSIONS = Path.of("/run/user");

  public enum Level {
    /**
     * Also hides other processes and their shared memory, and makes all other folders read-only or
     * private.
     */
    FULL,
    /** Hides the secrets, and makes Roost's own folders read-only. */
    FILES,
    OFF;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Why this machine can't confine at {@code level}, if so. */
  public static Optional<String> obstacle(Level level) throws IOException, InterruptedException {
    List<String> trial = wrap(level, 0, commonRules(level), List.of("true"));
    Process process = new ProcessBuilder(trial).redirectErrorStream(true).start();
    String said = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    return process.waitFor() == 0 ? Optional.empty() : Optional.of(said);
  }

  /** Fails unless runners can be started so, for a worker with these folders. */
  public void check(List<Path> disks) throws IOException, InterruptedException {
    if (level == Level.OFF) {
      return;
    }
    List<Path> needed = new ArrayList<>(installation);
    needed.addAll(disks);
    needed.addAll(List.of(Path.of("/"), Path.of("/etc")));
    for (Path folder : needed) {
      if (secrets.contains(realUnlessHung(folder))) {
        throw new IllegalArgumentException(
            "Jobs need %s, so they can't be kept from the node's file there. Give the file a folder"
                    .formatted(folder)
                + " of its own, such as /etc/roost.");
      }
    }
    Optional<String> obstacle = obstacle(level);
    if (obstacle.isPresent()) {
      throw new IOException(
          "Cannot confine jobs on this machine (%s). Allow unprivileged user namespaces, or, if"
                  .formatted(obstacle.get())
              + " every analyst may hold the cluster's secret, set worker.confine=off.");
    }
  }

  /**
   * The command line that runs {@code runner} confined, and hands it the budgets.
   *
   * @param own the runner's folders, on those disks that had room for one
   */
  public List<String> around(
      List<String> runner,
      WorkerFolder worker,
      List<LostDisk> lost,
      Path budgetFile,
      List<Path> own,
      Runner.Code code,
      int slots)
      throws IOException {
    Map<Path, String> rules = commonRules(level);
    List<Path> covered = new ArrayList<>(secrets);
    if (replacesTemporaryFolders(code)) {
      replaceTemporaryFolders(rules, own);
      TEMPORARY.forEach(folder -> covered.add(Path.of(folder)));
    }
    for (Path folder : neighbours) {
      // Made now, since the other node may start later. What can't be made is another account's.
      if ((folder.toFile().mkdirs() || Files.isDirectory(folder))
          && real(folder).getParent() != null) {
        rules.putIfAbsent(real(folder), "hidden");
        covered.add(real(folder));
      }
    }
    for (Path given : worker.disks()) {
      restoreCoveredLinks(rules, covered, given.toAbsolutePath());
    }
    for (Path folder : installation) {
      rules.put(real(folder), "read-only");
    }
    for (Path disk : worker.disks()) {
      rules.put(real(disk), code.seesWorker() ? "read-only" : "hidden");
      if (code.analyst() != null) {
        Path staged = WorkerFolder.scratch(disk).resolve(WorkerFolder.stagedFor(code.analyst()));
        if (RunnerFolders.make(staged)) {
          rules.put(real(staged), "read-only");
        }
      }
      if (Files.isDirectory(WorkerFolder.tasks(disk))) {
        rules.put(real(WorkerFolder.tasks(disk)), NEARLY_FULL);
      }
    }
    lost.forEach(disk -> rules.putIfAbsent(disk.cover(), "lost"));
    for (Path folder : own) {
      rules.put(real(folder), "writable");
    }
    if (code.mountsInputs() && !own.isEmpty()) {
      // Two levels down, since the runner looks at what lies in its folder, and must not at this.
      Path mount = own.getFirst().resolve("inputs/mount");
      if (RunnerFolders.make(mount)) {
        rules.put(real(mount), "inputs");
      }
    }
    if (uplinkFile != null) {
      rules.put(real(uplinkFile), "read-only");
    }
    secrets.forEach(folder -> rules.put(folder, "hidden"));
    List<String> line = Handover.DISKS.to(wrap(level, slots, rules, runner), budgetFile);
    return uplinkFile == null ? line : Handover.UPLINK.to(line, uplinkFile);
  }

  /** Not for Roost's own code, since an import's source may lie in the machine's. */
  public boolean replacesTemporaryFolders(Runner.Code code) {
    return level == Level.FULL && code.analyst() != null;
  }

  private void replaceTemporaryFolders(Map<Path, String> rules, List<Path> own) throws IOException {
    rules.put(real(Path.of(SHARED_MEMORY)), "size=50%");
    Path home = own.isEmpty() ? null : Room.inTurn(own, own.hashCode());
    for (String folder : RunnerFolders.TEMPORARY) {
      Path standIn = home == null ? null : RunnerFolders.standIn(home, folder);
      rules.put(
          real(Path.of(folder)),
          standIn != null && standIn.toFile().mkdir() ? "from=" + real(standIn) : NEARLY_FULL);
    }
  }

  /** Follows the path as the kernel does, since any link on the way may lie in a covered folder. */
  private static void restoreCoveredLinks(Map<Path, String> rules, List<Path> covered, Path path)
      throws IOException {
    Path reached = Path.of("/");
    for (Path name : path) {
      Path next = reached.resolve(name);
      if (Files.isSymbolicLink(next) && Files.exists(next)) {
        if (covered.stream().anyMatch(reached::startsWith)) {
          rules.put(next, "link=" + real(next));
        } else {
          restoreCoveredLinks(rules, covered, SymbolicLinks.targetOf(next));
        }
      }
      reached = real(next);
    }
  }

  /** Sorted, so that parents come first. */
  private static Map<Path, String> commonRules(Level level) throws IOException {
    Map<Path, String> rules = new TreeMap<>(Map.of(real(Path.of("/etc")), "read-only"));
    if (level == Level.FULL) {
      for (String folder : TEMPORARY) {
        rules.put(real(Path.of(folder)), "writable");
      }
      if (Files.isDirectory(SESSIONS)) {
        rules.put(SESSIONS, "hidden");
      }
    }
    return rules;
  }

  private static List<String> wrap(
      Level level, int slots, Map<Path, String> rules, List<String> command) throws IOException {
    if (level == Level.OFF) {
      return command;
    }
    // A slave sees later mounts, such as an import's source, and lets go of unmounted disks.
    List<String> line =
        new ArrayList<>(List.of("unshare", "--map-root-user", "--mount", "--propagation=slave"));
    if (level == Level.FULL) {
      line.addAll(List.of("--pid", "--ipc", "--kill-child", "--mount-proc"));
    }
    String script = IOUtils.toString(Confinement.class.getResource("confine.sh"), UTF_8);
    line.addAll(List.of("bash", "-c", script, "roost-confine"));
    line.add(Integer.toString(THREADS_OF_A_RUNNER + THREADS_PER_SLOT * slots));
    rules.forEach((folder, rule) -> line.addAll(List.of(rule, folder.toString())));
    line.add("--");
    line.addAll(command);
    return line;
  }

  /** A disk that hangs is the block store's to give up, and must not hold up the others here. */
  private static Path realUnlessHung(Path folder) throws InterruptedException {
    FutureTask<Path> lookUp = new FutureTask<>(() -> real(folder));
    Thread.ofPlatform().daemon().start(lookUp);
    try {
      return lookUp.get(LOOK_UP_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      return folder.toAbsolutePath().normalize();
    }
  }

  private static Path real(Path folder) throws IOException {
    return folder.toFile().getCanonicalFile().toPath();
  }
}
