package roost.consensus.raft;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Addresses;

/** Tells by their addresses which nodes share a machine. Thread-safe. */
final class Hosts {
  /** Nodes at such addresses only play at being machines, as those of a local cluster do. */
  private static final Pattern LOOPBACK = Pattern.compile("localhost|127\\.[0-9.]+|\\[?[0:]+1]?");

  private final Map<String, Set<String>> resolved = new ConcurrentHashMap<>();

  Predicate<WorkerInfo> besideAny(List<String> addresses) {
    Set<String> taken = new HashSet<>();
    addresses.forEach(address -> taken.addAll(namesOf(address)));
    return worker ->
        taken.contains(worker.getMachine())
            || !Collections.disjoint(taken, namesOf(worker.getAddress()));
  }

  private Set<String> namesOf(String address) {
    String host = Addresses.parse(address).getHostString();
    return LOOPBACK.matcher(host).matches()
        ? Set.of()
        : Objects.requireNonNullElse(resolved.computeIfAbsent(host, Hosts::lookUp), Set.of(host));
  }

  private static @Nullable Set<String> lookUp(String host) {
    try {
      Set<String> names = new HashSet<>(Set.of(host));
      Arrays.stream(InetAddress.getAllByName(host))
          .map(InetAddress::getHostAddress)
          .forEach(names::add);
      return names;
    } catch (UnknownHostException e) {
      return null;
    }
  }
}
