package roost.simulation.admission;

import static roost.simulation.world.Violation.require;
import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import roost.simulation.world.Network;
import roost.simulation.world.Node;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;

/**
 * One seed of five members that restart at will. Up to two at a time come back with an old or empty
 * folder, and count among those two until they vote again. No committed entry may be lost.
 */
public final class AdmissionRun {
  static final List<String> NAMES = List.of("m1", "m2", "m3", "m4", "m5");
  private static final long FAULTY_NANOS = 120 * SECOND;
  private static final long PATIENCE = 120 * SECOND;

  private record Committed(Folder.Logged entry, long inTerm) {}

  final World world;
  final Network network;
  private final Map<String, Peer> peers = new TreeMap<>();
  private final Map<String, List<Folder>> backups = new TreeMap<>();
  private final Set<String> wounded = new TreeSet<>();
  private final List<Committed> history = new ArrayList<>();
  private final Set<Long> termsWithLeader = new HashSet<>();
  private final long longestGap;
  private final double spite;

  /**
   * The chance that the last quorum of voters is spared, without which most ballots are unanimous.
   */
  private final double mercy;

  private boolean calm;

  private AdmissionRun(World world) {
    this.world = world;
    network = new Network(world);
    longestGap = world.between(3 * SECOND, 20 * SECOND);
    spite = world.pick(List.of(0.0, 0.2, 0.5, 2.0));
    mercy = world.pick(List.of(0.0, 0.9, 1.0));
    for (String name : NAMES) {
      backups.put(name, new ArrayList<>(List.of(new Folder())));
      peers.put(name, new Peer(this, name, new Folder()));
    }
  }

  public static void run(World world) {
    AdmissionRun run = new AdmissionRun(world);
    run.strike();
    world.runFor(FAULTY_NANOS);
    run.calm = true;
    run.network.heal();
    int before = run.history.size();
    boolean whole =
        world.runUntil(
            () ->
                run.peers.values().stream()
                    .allMatch(peer -> peer.standing.voter() && peer.committed > before),
            PATIENCE);
    require(whole, "All five come to vote, and commit more");
  }

  Peer peer(String name) {
    return peers.get(name);
  }

  boolean hasDied(String member, Peer.Answer answer) {
    return peer(member).standing.incarnation() != answer.standing().getIncarnation();
  }

  void committed(Peer peer, int index) {
    Folder.Logged entry = peer.folder.log.get(index);
    if (index == history.size()) {
      history.add(new Committed(entry, peer.folder.term));
    }
    require(
        history.get(index).entry.equals(entry),
        "A committed entry never changes",
        peer.node.name,
        index);
  }

  void elected(Peer leader) {
    long term = leader.folder.term;
    world.note(() -> leader.node.name + " leads in term " + term);
    require(termsWithLeader.add(term), "A term has one leader", term);
    for (int index = 0; index < history.size(); index++) {
      require(
          history.get(index).inTerm > term || holds(leader.folder, index),
          "A leader has every committed entry",
          leader.node.name,
          index);
    }
  }

  private boolean holds(Folder folder, int index) {
    return index < folder.log.size() && folder.log.get(index).equals(history.get(index).entry);
  }

  /** The worst moment to lose a folder is just after a vote or an acknowledgement. */
  void promised(Peer peer, double chance) {
    if (world.chance(spite * chance)) {
      world.after(world.between(MILLI / 10, 50 * MILLI), () -> restart(peer.node.name, true));
    }
  }

  private void strike() {
    if (calm) {
      return;
    }
    world.after(world.between(100 * MILLI, longestGap), this::strike);
    String name = world.pick(NAMES);
    Node node = peer(name).node;
    backups.get(name).add(peer(name).folder.copy());
    switch (world.random.nextInt(9)) {
      case 0 -> restart(name, false);
      case 1, 2 -> restart(name, true);
      case 3 ->
          world
              .shuffled(NAMES)
              .subList(0, world.chance(0.7) ? 2 : 5)
              .forEach(each -> restart(each, true));
      case 4 -> {
        node.pause();
        world.after(outage(), node::resume);
      }
      case 5 ->
          network.setWeather(
              new Network.Weather(
                  world.pick(List.of(0.0, 0.05, 0.2)), world.pick(List.of(0.0, 0.1, 0.5)), 0));
      default -> {
        Set<String> side =
            Set.copyOf(world.shuffled(NAMES).subList(0, 1 + world.random.nextInt(2)));
        int ways = world.random.nextInt(4);
        world.note(() -> "FAULT " + new TreeSet<>(side) + " cut off");
        network.cut(new Network.Partition(side, ways != 1, ways != 2), outage());
      }
    }
  }

  private void restart(String name, boolean losingFolder) {
    Peer old = peer(name);
    boolean lastOfQuorum =
        peers.values().stream().filter(AdmissionRun::votes).count() == Peer.QUORUM && votes(old);
    if (calm || !old.node.isAlive() || (lastOfQuorum && world.chance(mercy))) {
      return;
    }
    wounded.removeIf(each -> votes(peer(each)));
    old.node.kill();
    if (losingFolder && (wounded.size() < 2 || wounded.contains(name))) {
      wounded.add(name);
      rollBack(
          old.folder,
          world.chance(0.5) ? backups.get(name).getLast() : world.pick(backups.get(name)));
    }
    world.note(
        () ->
            "FAULT " + name + " restarts at " + old.folder.last() + " in term " + old.folder.term);
    world.after(
        world.between(MILLI, 3 * SECOND), () -> peers.put(name, new Peer(this, name, old.folder)));
  }

  private static boolean votes(Peer peer) {
    return peer.node.isAlive() && peer.standing.voter();
  }

  private void rollBack(Folder folder, Folder backup) {
    int last = history.size() - 1;
    boolean held = last >= 0 && holds(folder, last);
    folder.restore(backup);
    if (held && !holds(folder, last)) {
      world.reach(RarePath.COMMITTED_ENTRY_FORGOTTEN);
      if (peers.values().stream().filter(peer -> holds(peer.folder, last)).count() == 1) {
        world.reach(RarePath.COMMITTED_ENTRY_ON_ONE_MEMBER);
      }
    }
  }

  private long outage() {
    return world.between(200 * MILLI, 10 * SECOND);
  }
}
