package roost.scheduler.core.workers;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import roost.scheduler.core.events.Action;
import roost.scheduler.core.events.Event;
import roost.scheduler.space.Ledgers;
import roost.wire.AwakeClock;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.SchedulerOrder;

/** The core's view of the outside: its epoch, its clock, groups' holders and the actions so far. */
public final class Context {
  /** Ticks come more often than this, so a longer gap is the scheduler's own pause. */
  private static final Duration LONGEST_STEP = Event.Tick.INTERVAL.multipliedBy(3);

  public final long epoch;
  public final Ledgers ledgers = new Ledgers();
  private final IntFunction<GroupLocation> locator;
  private final AwakeClock clock;
  private List<Action> actions = new ArrayList<>();
  private Map<Integer, List<String>> holders = new HashMap<>();

  public Context(long epoch, long startNanos, IntFunction<GroupLocation> locator) {
    this.epoch = epoch;
    this.clock = new AwakeClock(LONGEST_STEP, startNanos);
    this.locator = locator;
  }

  public void advanceTo(long nanos) {
    clock.advance(nanos);
    holders = new HashMap<>();
  }

  /** Nanoseconds that this scheduler has been awake, so that no one is blamed for its pauses. */
  public long now() {
    return clock.nanos();
  }

  public GroupLocation locate(int group) {
    return locator.apply(group);
  }

  /** Locates a group only once in an event, since that takes the metadata leader's lock. */
  public List<String> holdersOf(int group, Function<GroupLocation, List<String>> usable) {
    return holders.computeIfAbsent(group, _ -> usable.apply(locate(group)));
  }

  public void act(Action action) {
    actions.add(action);
  }

  public void note(String text) {
    act(new Action.Note(text));
  }

  /** An order for a worker with no session is dropped: its next attach makes up for it. */
  public void send(Worker worker, SchedulerOrder.Builder order) {
    if (worker.attached()) {
      act(new Action.Send(worker.session(), order.setEpoch(epoch).build()));
    }
  }

  public List<Action> takeActions() {
    List<Action> taken = actions;
    actions = new ArrayList<>();
    return taken;
  }
}
