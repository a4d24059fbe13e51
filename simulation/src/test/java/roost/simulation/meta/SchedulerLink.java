package roost.simulation.meta;

import static roost.simulation.world.World.MILLI;
import static roost.simulation.world.World.SECOND;

import java.util.List;
import java.util.function.Supplier;
import roost.scheduler.core.events.Event;
import roost.simulation.world.Node;
import roost.simulation.world.Pipe;
import roost.wire.proto.Attach;
import roost.wire.proto.SchedulerOrder;
import roost.wire.proto.WorkerEvent;

/** Keeps one session between a worker and a scheduler, which may be a deposed one. */
public final class SchedulerLink {
  private static final long BEAT = 250 * MILLI;
  private static final long SILENCE_TIMEOUT = 2 * SECOND;

  /** The worker's side. */
  public interface Party {
    Attach.Builder state();

    void attached();

    void obey(SchedulerOrder order);
  }

  private final MetaService service;
  private final Node node;
  private final Party party;
  private Session session;
  private long epoch;

  public SchedulerLink(MetaService service, Node node, Party party) {
    this.service = service;
    this.node = node;
    this.party = party;
    node.after(node.world.between(MILLI, BEAT), () -> node.every(BEAT, this::beat));
  }

  public boolean isAttached() {
    return session != null && session.answered;
  }

  /** Dropped if no scheduler is attached. */
  public void send(WorkerEvent.Builder event) {
    if (isAttached()) {
      session.report(event.build());
    }
  }

  public void breakOff() {
    if (session != null) {
      Session ended = session;
      ended.up.send(() -> ended.scheduler.close(ended.id));
      session = null;
    }
  }

  private void beat() {
    if (session != null && node.world.now() - session.lastHeard > SILENCE_TIMEOUT) {
      breakOff();
    }
    if (session == null) {
      attach();
    }
    send(WorkerEvent.newBuilder());
  }

  private void attach() {
    List<Leader> leaders =
        service.members.stream()
            .map(member -> member.leader)
            .filter(leader -> leader != null && leader.scheduler.epoch >= epoch)
            .toList();
    if (!leaders.isEmpty()) {
      Session next = new Session(node.world.pick(leaders));
      Attach attach = party.state().setEpoch(epoch).build();
      session = next;
      next.up.send(() -> next.id = next.scheduler.open(next, attach));
    }
  }

  final class Session {
    private final SchedulerShell scheduler;
    private final Pipe up;
    private final Pipe down;
    private long id;
    private long lastHeard = node.world.now();
    private boolean answered;

    private Session(Leader leader) {
      scheduler = leader.scheduler;
      up = new Pipe(service.network, node, leader.node);
      down = new Pipe(service.network, leader.node, node);
    }

    /** The order is built as it arrives, since thousands of launches don't fit in memory. */
    void order(Supplier<SchedulerOrder> order) {
      down.send(() -> receive(order.get()));
    }

    void closedByScheduler() {
      down.send(() -> session = equals(session) ? null : session);
    }

    private void report(WorkerEvent event) {
      up.send(() -> scheduler.post(new Event.Heard(id, event)));
    }

    private void receive(SchedulerOrder order) {
      if (equals(session)) {
        lastHeard = node.world.now();
        epoch = order.getEpoch();
        if (!answered) {
          answered = true;
          party.attached();
        }
        party.obey(order);
      }
    }
  }
}
