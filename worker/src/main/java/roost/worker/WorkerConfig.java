package roost.worker;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.throttle.Throttle;
import roost.wire.access.Security;
import roost.worker.runners.Confinement;

/**
 * What a worker needs in order to start.
 *
 * @param folders one on each disk
 * @param listen the {@code host:port} to bind
 * @param advertise the {@code host:port} that other nodes use; empty for the bound address
 * @param slots how many tasks run at once
 * @param uplinkFile holds the uplink budget that the rack's workers share, if there is one
 * @param runnerCommand the whole command line that starts a runner JVM
 */
public record WorkerConfig(
    String name,
    String rack,
    String machine,
    List<Path> folders,
    String listen,
    String advertise,
    List<String> metaAddresses,
    Security security,
    int slots,
    WorkerMemory memory,
    Throttle.Limits limits,
    @Nullable Path uplinkFile,
    List<String> runnerCommand,
    Confinement confinement) {

  public WorkerConfig {
    if (slots < 1) {
      throw new IllegalArgumentException("A worker needs at least one slot, but got " + slots);
    }
    folders = folders.stream().map(folder -> folder.toAbsolutePath().normalize()).toList();
    metaAddresses = List.copyOf(metaAddresses);
    runnerCommand = List.copyOf(runnerCommand);
  }

  /** The shuffle's whole budget, in this JVM's heap. */
  public long shuffleBytes() {
    return memory.shuffleBytes();
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "worker %s in rack %s on machine %s: folders %s, address %s, %d slots, %s, %s"
        .formatted(name, rack, machine, folders, listen, slots, memory, limits);
  }
}
