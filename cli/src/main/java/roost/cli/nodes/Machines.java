package roost.cli.nodes;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerInfo;
import roost.wire.proto.WorkerState;

/** The machines that have yet to restart, each with all of its nodes, since a reboot stops all. */
final class Machines {
  /** {@code members} are its metadata nodes. */
  record Machine(String host, List<String> members, List<String> workers) {
    List<String> nodes() {
      return Stream.concat(members.stream(), workers.stream()).toList();
    }
  }

  private final Consent consent;
  private final List<Machine> left;

  /** Empty for all. */
  private final List<String> named;

  /** The hosts of nodes that may be running, which could be other names of any machine. */
  private final Set<String> unresolved;

  private Machines(
      Consent consent, List<Machine> left, List<String> named, Set<String> unresolved) {
    this.unresolved = unresolved;
    this.named = named;
    this.consent = consent;
    this.left = left;
  }

  /** Those of these nodes, or all. */
  static Machines of(Consent consent, List<String> nodes) throws IOException {
    Map<String, Machine> byLabel = new LinkedHashMap<>();
    Map<String, String> labelByPlace = new HashMap<>();
    List<String> retired = new ArrayList<>();
    Set<String> unresolved = new TreeSet<>();
    for (WorkerState state : consent.workers().getWorkersList()) {
      WorkerInfo worker = state.getWorker();
      if (state.getDrain().getDone() && worker.getSilent()) {
        retired.add(worker.getName());
      }
      Consumer<String> ifUnresolved = worker.getSilent() ? _ -> {} : unresolved::add;
      String label =
          labelByPlace.computeIfAbsent(
              placeOf(worker.getAddress(), worker.getMachine(), ifUnresolved),
              _ -> worker.getMachine());
      at(label, worker.getAddress(), byLabel).workers.add(worker.getName());
    }
    for (Map.Entry<String, String> member : consent.census().addresses().entrySet()) {
      String name = member.getKey();
      String label =
          labelByPlace.computeIfAbsent(
              placeOf(member.getValue(), name, unresolved::add), _ -> name);
      at(label, member.getValue(), byLabel).members.add(name);
    }
    List<Machine> all = new ArrayList<>(byLabel.values());
    List<String> known = nodesOf(all);
    for (String name : nodes) {
      if (!known.contains(name)) {
        throw new RoostException(
            ErrorCode.NOT_FOUND,
            "There is no node named '" + name + "'. `roost status` lists them");
      }
    }
    all.forEach(machine -> machine.workers.removeAll(retired));
    all.removeIf(machine -> machine.nodes().isEmpty());
    all.removeIf(machine -> !nodes.isEmpty() && Collections.disjoint(machine.nodes(), nodes));
    return new Machines(consent, all, nodes, unresolved);
  }

  private static Machine at(String label, String address, Map<String, Machine> byLabel) {
    return byLabel.computeIfAbsent(
        label, _ -> new Machine(hostOf(address), new ArrayList<>(), new ArrayList<>()));
  }

  /** Equal for the nodes of one host. On loopback, nodes only stand for machines. */
  private static String placeOf(String address, String label, Consumer<String> ifUnresolved) {
    try {
      InetAddress host = InetAddress.getByName(hostOf(address));
      return host.isLoopbackAddress() ? label : host.getHostAddress();
    } catch (UnknownHostException e) {
      ifUnresolved.accept(hostOf(address));
      return hostOf(address);
    }
  }

  private static String hostOf(String address) {
    return address.substring(0, Math.max(0, address.lastIndexOf(':'))).replaceAll("[\\[\\]]", "");
  }

  static List<String> nodesOf(List<Machine> machines) {
    return machines.stream().flatMap(machine -> machine.nodes().stream()).toList();
  }

  List<Machine> left() {
    return List.copyOf(left);
  }

  void remove(List<Machine> done) {
    left.removeAll(done);
  }

  /** The nodes that share a machine with a named one, and were not named. */
  List<String> neighbours() {
    return nodesOf(left).stream().filter(name -> !named.contains(name)).toList();
  }

  /**
   * Those with metadata nodes go one by one, and the leader's last of them. They go first, unless
   * only their worker was named: on the way back from an upgrade, the newer leader should stay.
   */
  List<List<Machine>> waves(List<Machine> without) throws IOException {
    if (!unresolved.isEmpty()) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE,
          "Cannot tell which nodes share a machine, since this one can't look up %s. Mend that, and try again."
              .formatted(String.join(", ", unresolved)));
    }
    List<Machine> due = left.stream().filter(machine -> !without.contains(machine)).toList();
    Map<Boolean, List<List<Machine>>> byHaste =
        ofMembers(due).stream()
            .collect(
                Collectors.partitioningBy(
                    machine -> named.isEmpty() || !Collections.disjoint(machine.members, named),
                    Collectors.mapping(List::of, Collectors.toList())));
    return Stream.of(
            byHaste.getOrDefault(true, List.of()),
            ofWorkers(due),
            byHaste.getOrDefault(false, List.of()))
        .flatMap(List::stream)
        .toList();
  }

  private List<Machine> ofMembers(List<Machine> due) {
    List<String> leaders =
        consent.census().members().values().stream()
            .filter(MemberStatus::getLeader)
            .map(MemberStatus::getName)
            .toList();
    return due.stream()
        .filter(machine -> !machine.members.isEmpty())
        .sorted(Comparator.comparing(machine -> !Collections.disjoint(machine.members, leaders)))
        .toList();
  }

  private List<List<Machine>> ofWorkers(List<Machine> due) throws IOException {
    Map<String, Machine> byWorker = new LinkedHashMap<>();
    due.stream()
        .filter(machine -> machine.members.isEmpty())
        .forEach(machine -> machine.workers.forEach(name -> byWorker.put(name, machine)));
    return consent.waves(List.copyOf(byWorker.keySet())).stream()
        .map(wave -> wave.stream().map(byWorker::get).distinct().toList())
        .distinct()
        .toList();
  }
}
