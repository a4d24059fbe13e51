package roost.each;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import roost.stream.ProcessFamily;

/**
 * Learns who asks a run's orphans to stop, with a {@link SignalWatch} for each. It goes by the
 * whole run, since a shell exits with the status of its child. Its caller holds a lock.
 */
final class StopRequests {
  /** HUP, INT and TERM. */
  static final Set<Integer> SIGNALS = Set.of(1, 2, 15);

  private final ProcessFamily family;
  private final Map<Long, SignalWatch> watches = new HashMap<>();

  /** Who may still stop each process, now that the program has ended. */
  private final Map<Long, LongPredicate> entitled = new ConcurrentHashMap<>();

  private final Set<Integer> ofStrangers = ConcurrentHashMap.newKeySet();
  private final Set<Integer> ofOthers = ConcurrentHashMap.newKeySet();

  StopRequests(ProcessFamily family) {
    this.family = family;
  }

  void watch(long pid) {
    watches.computeIfAbsent(pid, this::startWatch);
  }

  private SignalWatch startWatch(long pid) {
    // A container numbers its senders in its own way.
    boolean knowsSenders = namespaceOf(Long.toString(pid)).equals(namespaceOf("self"));
    return new SignalWatch(
        pid,
        (signal, sender) -> {
          if (!SIGNALS.contains(signal)) {
            return;
          }
          if (knowsSenders && isStranger(sender)) {
            ofStrangers.add(signal);
          }
          if (!entitled.getOrDefault(pid, _ -> true).test(sender)) {
            ofOthers.add(signal);
          }
        });
  }

  /** One outside the runner's namespace has no id. One that has gone may be the script's pkill. */
  private boolean isStranger(long sender) {
    return sender == 0 || (!family.has(sender) && exists(sender));
  }

  /** Holds for later requests. The first call for a process decides. */
  void allowOnly(long pid, LongPredicate senders) {
    entitled.putIfAbsent(pid, senders);
  }

  /** Nobody else may wait for the process meanwhile. */
  boolean isWatching(long pid) {
    SignalWatch watch = watches.get(pid);
    return watch != null && !watch.hasEnded();
  }

  /** Whether it has surely come from outside the run. */
  boolean aStrangerSent(int signal) {
    return ofStrangers.contains(signal);
  }

  /** Whether the process was watched to its end, and only those who may have sent the signal. */
  boolean wasOwnDoing(long pid, int signal) {
    SignalWatch watch = watches.get(pid);
    return SIGNALS.contains(signal)
        && watch != null
        && watch.sawItsEnd()
        && !ofOthers.contains(signal);
  }

  /** Their ids may be used again. */
  void forgetCollected() {
    watches.entrySet().removeIf(watch -> watch.getValue().hasEnded() && !exists(watch.getKey()));
    entitled.keySet().retainAll(watches.keySet());
  }

  void beginNextRun() {
    forgetCollected();
    ofStrangers.clear();
    ofOthers.clear();
  }

  private static boolean exists(long pid) {
    return Files.exists(Path.of("/proc/" + pid));
  }

  private static String namespaceOf(String process) {
    try {
      return Files.readSymbolicLink(Path.of("/proc", process, "ns/pid")).toString();
    } catch (IOException unknown) {
      return process;
    }
  }
}
