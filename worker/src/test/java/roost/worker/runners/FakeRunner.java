package roost.worker.runners;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.AttemptId;
import roost.wire.proto.RunnerOrder;

/** Records what it is told. */
final class FakeRunner implements Runner {
  final List<RunnerOrder> orders = new CopyOnWriteArrayList<>();
  @Nullable AttemptId spoiledBy;
  boolean attached = true;
  boolean killed;
  boolean missesMounts;
  boolean missesADisk;
  boolean hasOwnTemporaryFolders;
  boolean holdsLeftovers;
  boolean wasSignalled;
  double memoryShare;
  private final long id;

  FakeRunner(long id) {
    this.id = id;
  }

  List<Integer> tasksRun() {
    return orders.stream()
        .filter(RunnerOrder::hasRun)
        .map(order -> order.getRun().getAttempt().getTask())
        .toList();
  }

  @Override
  public long id() {
    return id;
  }

  @Override
  public boolean attached() {
    return attached;
  }

  @Override
  public boolean wasSignalled() {
    return wasSignalled;
  }

  @Override
  public double memoryShare() {
    return memoryShare;
  }

  @Override
  public boolean hasOwnTemporaryFolders() {
    return hasOwnTemporaryFolders;
  }

  @Override
  public boolean holdsLeftovers() {
    return holdsLeftovers;
  }

  @Override
  public boolean missesADisk() {
    return missesADisk;
  }

  @Override
  public boolean missesMounts() {
    return missesMounts;
  }

  @Override
  public @Nullable AttemptId spoiledBy() {
    return spoiledBy;
  }

  @Override
  public void send(RunnerOrder order) {
    orders.add(order);
  }

  @Override
  public void kill() {
    killed = true;
  }
}
