package roost.runner.attempt;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import roost.runner.sort.SpillSpace;
import roost.throttle.Throttle;
import roost.wire.Trees;
import roost.wire.proto.Traffic;

/** An attempt's local folder, made on first use: its throttled spills and its working folder. */
final class Scratch implements SpillSpace, Closeable {
  private final Path root;
  private final Throttle throttle;
  private final ClusterFaults faults;
  private final Progress progress;

  Scratch(Path root, Throttle throttle, ClusterFaults faults, Progress progress) {
    this.root = root;
    this.throttle = throttle;
    this.faults = faults;
    this.progress = progress;
  }

  Path workFolder() throws IOException {
    return faults.call(() -> Files.createDirectories(root.resolve("work")));
  }

  @Override
  public OutputStream create(int spill) throws IOException {
    faults.run(() -> Files.createDirectories(root));
    return faults.watch(faults.call(() -> Files.newOutputStream(file(spill))), charge(spill));
  }

  @Override
  public InputStream open(int spill) throws IOException {
    return faults.watch(faults.call(() -> Files.newInputStream(file(spill))), charge(spill));
  }

  @Override
  public void delete(int spill) throws IOException {
    faults.run(() -> Files.deleteIfExists(file(spill)));
  }

  @Override
  public void failed(IOException cause) {
    faults.record(cause);
  }

  private Path file(int spill) {
    return root.resolve("spill-" + spill);
  }

  private ClusterFaults.Meter charge(int spill) {
    long fileId = file(spill).hashCode();
    AtomicLong offset = new AtomicLong();
    return bytes -> {
      throttle.disk(Traffic.FOREGROUND, fileId, offset.getAndAdd(bytes), bytes);
      progress.step();
    };
  }

  @Override
  public void close() throws IOException {
    Trees.delete(root);
  }
}
