package roost.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.function.IOConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.folders.WorkerFolder;
import roost.wire.RoostException;
import roost.wire.Versions;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.RegisterWorker;

/**
 * The disks that one incarnation of a worker uses, and those that it does without. The set never
 * changes: after a {@link #loss} the worker starts again, and so checks all that it thought it had.
 */
public final class DiskSet implements Closeable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskSet.class);

  private final List<FolderClaim> claims = new ArrayList<>();
  private final Map<Path, String> lost;
  private final Map<Path, String> mounts = new ConcurrentHashMap<>();
  private final Duration patience;
  private final DiskWatch watch = new DiskWatch();

  private DiskSet(Map<Path, String> lost, Duration patience) {
    this.patience = patience;
    this.lost = new TreeMap<>(lost);
  }

  /**
   * Claims the folders whose disks work. Fails if none does, or if any is someone else's.
   *
   * @param folders absolute, each on its own disk
   * @param lost folders to leave alone, with the causes, since a failing disk may pass a check
   */
  public static DiskSet acquire(List<Path> folders, String name, Map<Path, String> lost)
      throws IOException {
    return acquire(folders, name, lost, DiskWatch.PATIENCE);
  }

  static DiskSet acquire(List<Path> folders, String name, Map<Path, String> lost, Duration patience)
      throws IOException {
    requireApart(folders);
    DiskSet disks = new DiskSet(lost, patience);
    try {
      disks.claim(folders, name);
      return disks;
    } catch (IOException e) {
      IOUtils.closeQuietly(disks, e::addSuppressed);
      throw e;
    }
  }

  public WorkerFolder folder() {
    return new WorkerFolder(claims.stream().map(FolderClaim::root).toList());
  }

  /** Each folder that it does without, and where its disk was last mounted, if that is known. */
  public Map<Path, Optional<Path>> lostMounts() {
    return lost.keySet().stream()
        .collect(
            Collectors.toMap(
                folder -> folder, folder -> Optional.ofNullable(mounts.get(folder)).map(Path::of)));
  }

  /** Completes when a disk in use fails, with all lost folders and the causes. */
  public CompletableFuture<Map<Path, String>> loss() {
    return watch
        .failure()
        .thenApply(
            failure -> {
              Map<Path, String> all = new TreeMap<>(lost);
              all.put(failure.folder(), failure.cause());
              return all;
            });
  }

  /** Whether a probe is stuck. On an idle worker nothing else reaches the device. */
  boolean isHung(long now) {
    return watch.isHung(now);
  }

  /** Each lost folder and its cause, in words. */
  List<String> lost() {
    return lost.entrySet().stream().map(disk -> disk.getKey() + ": " + disk.getValue()).toList();
  }

  /** What the folders say of themselves. */
  RegisterWorker.Builder registration() {
    RegisterWorker.Builder request =
        RegisterWorker.newBuilder().setClusterId(clusterId()).setSoftware(Versions.software());
    mounts.forEach((folder, mount) -> request.putMounts(folder.toString(), mount));
    claims.stream()
        .filter(claim -> claim.identity().clusterId().isEmpty())
        .forEach(claim -> request.addNewFolders(claim.root().toString()));
    return request;
  }

  /** Empty until the worker has first registered. */
  String clusterId() {
    return identities().stream().map(FolderIdentity::clusterId).max(String::compareTo).orElse("");
  }

  /** Ties the folders to a cluster, for good. */
  void join(String clusterId) throws IOException {
    for (FolderIdentity identity : identities()) {
      identity.requireCluster(clusterId);
    }
    for (FolderIdentity identity : identities()) {
      identity.join(clusterId);
    }
  }

  private void claim(List<Path> folders, String name) throws IOException {
    folders.stream()
        .filter(folder -> !lost.containsKey(folder))
        .forEach(folder -> claims.add(new FolderClaim(folder, name)));
    onEach(claim -> claim.identity().read());
    // A folder that never joined may be a bare mount point, so the others' word comes last.
    identities().stream()
        .sorted(Comparator.comparing(FolderIdentity::clusterId))
        .forEach(identity -> mounts.putAll(identity.mounts()));
    mounts.keySet().retainAll(folders);
    onEach(claim -> claim.requireUsable(mounts.get(claim.root())));
    onEach(claim -> claim.identity().requireCluster(clusterId()));
    onEach(FolderClaim::lock);
    onEach(FolderClaim::identify);
    clearScratch();
    onEach(FolderClaim::prepare);
    onEach(claim -> mounts.put(claim.root(), claim.mount()));
    onEach(claim -> claim.identity().remember(mounts));
    if (claims.isEmpty()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "Worker %s has no disk that works (%s). Mount or replace one, and start it again."
              .formatted(name, String.join("; ", lost())));
    }
    lost().forEach(disk -> LOG.error("Running without the disk of {}", disk));
    watch.start(claims.stream().map(FolderClaim::presence).toList());
  }

  private List<FolderIdentity> identities() {
    return claims.stream().map(FolderClaim::identity).toList();
  }

  /** This may take long on a sound disk, so probes tell whether it hangs. */
  private void clearScratch() throws RoostException {
    DiskSteps clearing = new DiskSteps(claims, FolderClaim::clearScratch);
    while (!clearing.await(claims, patience)) {
      onEach(claim -> DiskProbe.check(claim.presence(), true));
    }
    dropFailed(clearing);
  }

  private void onEach(IOConsumer<FolderClaim> step) throws RoostException {
    DiskSteps steps = new DiskSteps(claims, step);
    steps.await(claims, patience);
    dropFailed(steps);
  }

  private void dropFailed(DiskSteps steps) throws RoostException {
    for (FolderClaim claim : List.copyOf(claims)) {
      try {
        steps.check(claim);
      } catch (RoostException refusal) {
        throw refusal;
      } catch (IOException e) {
        lost.put(claim.root(), cause(e));
        claims.remove(claim);
        Thread.ofPlatform().daemon().start(() -> IOUtils.closeQuietly(claim));
      }
    }
  }

  static String cause(IOException failure) {
    return switch (failure) {
      case AccessDeniedException _ -> "Permission denied";
      case FileSystemException e -> Objects.requireNonNullElse(e.getReason(), e.toString());
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }

  private static void requireApart(List<Path> folders) {
    for (int i = 0; i < folders.size(); i++) {
      for (int j = 0; j < folders.size(); j++) {
        if (i != j && folders.get(i).startsWith(folders.get(j))) {
          throw new IllegalArgumentException(
              "The folder %s is, or lies in, %s. Give one folder for each disk."
                  .formatted(folders.get(i), folders.get(j)));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    watch.stop();
    IOUtils.close(claims.toArray(Closeable[]::new));
  }
}
