package roost.simulation.loss;

import static roost.simulation.world.Violation.require;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import roost.meta.namespace.FilePath;
import roost.meta.namespace.Tree;
import roost.simulation.store.Disk;
import roost.simulation.store.Frame;
import roost.simulation.store.Machines;
import roost.simulation.store.Place;
import roost.wire.proto.Command;
import roost.wire.proto.FileData;
import roost.wire.proto.JobState;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Reply;

/** The frames of all acknowledged files, whether or not the metadata still names them. */
final class SavedBytes implements Disk.Watcher {
  private final Machines machines;
  private final Map<Place, Frame> written = new HashMap<>();

  /** Each with the length of the log that first named it. */
  private final Map<Place, Integer> named = new TreeMap<>();

  private final Set<Place> acknowledged = new HashSet<>();

  private final Map<String, FileData> files = new TreeMap<>();

  SavedBytes(Machines machines) {
    this.machines = machines;
    machines.meta.addWitness(this::committed);
  }

  Set<Place> named() {
    return named.keySet();
  }

  /** Those that are named and were never removed. */
  List<String> paths() {
    return files.keySet().stream()
        .filter(path -> named.keySet().containsAll(Place.of(files.get(path))))
        .toList();
  }

  void acknowledged(FileData file) {
    Place.of(file).stream().filter(named::containsKey).forEach(acknowledged::add);
  }

  /** Returns whether an acknowledged file is among those that are lost. */
  boolean loseAllBut(int entries) {
    named.values().removeIf(length -> length > entries);
    return !named.keySet().containsAll(acknowledged);
  }

  private void committed(Command command, Reply reply) {
    if (reply.hasFailure() || reply.getOutdated()) {
      return;
    }
    for (NamedFile file : command.getCreateFiles().getFilesList()) {
      name(file.getPath(), file.getData());
    }
    if (command.hasEndJob() && reply.getJob().getState() == JobState.SUCCEEDED) {
      nameAllBelow(reply.getJob().getSpec().getOutput());
    }
    if (command.hasRemove() && files.containsKey(command.getRemove().getPath())) {
      for (Place place : Place.of(files.remove(command.getRemove().getPath()))) {
        named.remove(place);
        acknowledged.remove(place);
      }
    }
    if (command.getRelocate().getResume()) {
      acknowledged.retainAll(named.keySet());
    }
  }

  private void name(String path, FileData file) {
    files.put(path, file);
    for (Place place : Place.of(file)) {
      require(isKept(place), "A save names no freed bytes", place);
      named.putIfAbsent(place, machines.meta.logLength());
    }
  }

  private void nameAllBelow(String output) {
    try {
      Tree.current(machines.meta.view())
          .walk(FilePath.parse(output), true, (path, link) -> name(path, link.getFile()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void synced(String worker, Place place, Frame frame) {
    require(written.computeIfAbsent(place, _ -> frame).equals(frame), "No id comes again", place);
  }

  @Override
  public void erased(String worker, Place place) {
    require(
        !acknowledged.contains(place) || isKept(place),
        "Saved bytes stay until an admin gives them up",
        worker,
        place);
  }

  private boolean isKept(Place place) {
    return machines.all().stream().anyMatch(machine -> machine.disk.keeps(place));
  }
}
