package roost.wire.members;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import roost.wire.Threads;
import roost.wire.methods.MemberMethods;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.MemberMove;
import roost.wire.proto.MemberStatus;
import roost.wire.proto.WorkerList;
import roost.wire.proto.WorkerState;
import roost.wire.rpc.Rpc;

/** What the metadata nodes say of themselves and of the workers. Each map is sorted by name. */
public final class Census {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, MemberStatus> members = new ConcurrentSkipListMap<>();
  private final Map<String, String> unanswered = new ConcurrentSkipListMap<>();
  private final Map<String, WorkerState> workers = new ConcurrentSkipListMap<>();
  private volatile @Nullable WorkerList workerList;

  private Census() {}

  /**
   * Asks each metadata node directly, so that it answers without a quorum too. One that is silent
   * or was replaced is also sought where the others say that it has moved.
   */
  public static Census take(Map<String, String> addressesByName, Rpc rpc) {
    Census census = new Census();
    census.askAll(addressesByName, rpc);
    census.askAll(census.moved(), rpc);
    return census;
  }

  /** A status counts for the node that gives it, since a file may list them in another order. */
  private void askAll(Map<String, String> addressesByName, Rpc rpc) {
    addresses.putAll(addressesByName);
    members.keySet().removeAll(addressesByName.keySet());
    Map<String, MemberStatus> answers = new ConcurrentSkipListMap<>();
    List<Runnable> questions = new ArrayList<>();
    addressesByName.forEach(
        (name, address) -> questions.add(() -> ask(name, address, rpc, answers)));
    Threads.runAll(questions);
    answers.forEach(
        (asked, status) -> {
          String name = status.getName();
          if (!name.equals(asked)) {
            unanswered.put(asked, "'" + name + "' answers at this address");
          }
          if (name.equals(asked) || (addresses.containsKey(name) && !members.containsKey(name))) {
            members.put(name, status);
            addresses.put(name, addressesByName.get(asked));
          }
        });
    unanswered.keySet().removeAll(members.keySet());
  }

  private Map<String, String> moved() {
    Map<String, String> moved = new TreeMap<>();
    for (MemberStatus member : members.values()) {
      if (member.getCaughtUp()) {
        member
            .getMovedMap()
            .forEach(
                (name, address) -> {
                  if (unanswered.containsKey(name) || isRetired(name, member)) {
                    moved.put(name, address);
                  }
                });
      }
    }
    moved.entrySet().removeAll(addresses.entrySet());
    return moved;
  }

  private boolean isRetired(String name, MemberStatus witness) {
    MemberMove move = witness.getMovesOrDefault(name, MemberMove.getDefaultInstance());
    return move.getRetiredList().contains(addresses.get(name));
  }

  private void ask(String name, String address, Rpc rpc, Map<String, MemberStatus> answers) {
    Empty nothing = Empty.getDefaultInstance();
    try {
      MemberStatus status = rpc.call(address, MemberMethods.STATUS, nothing, TIMEOUT);
      answers.put(name, status);
      if (status.getLeader()) {
        WorkerList list = rpc.call(address, MetaMethods.WORKERS, nothing, TIMEOUT);
        list.getWorkersList().forEach(worker -> workers.put(worker.getWorker().getName(), worker));
        workerList = list;
      }
    } catch (IOException e) {
      unanswered.put(name, String.valueOf(e.getMessage()));
    }
  }

  /** Where each metadata node was last sought. */
  public Map<String, String> addresses() {
    return addresses;
  }

  public Map<String, MemberStatus> members() {
    return members;
  }

  /** Why a metadata node gave no status. */
  public Map<String, String> unanswered() {
    return unanswered;
  }

  /** Empty without a leader. */
  public Map<String, WorkerState> workers() {
    return workers;
  }

  /** The leader's whole answer, if there is one. */
  public @Nullable WorkerList workerList() {
    return workerList;
  }
}
