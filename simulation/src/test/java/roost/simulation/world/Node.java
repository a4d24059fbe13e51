package roost.simulation.world;

import java.util.ArrayDeque;
import java.util.Queue;

/** One process, from its start to its death. All that it does goes through here. */
public final class Node {
  public final World world;
  public final String name;
  private final Queue<Runnable> heldUp = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;

  public Node(World world, String name) {
    this.world = world;
    this.name = name;
  }

  public boolean isAlive() {
    return alive;
  }

  /** Runs a step now, after the pause, or never. */
  public void run(Runnable step) {
    if (alive && (paused || !heldUp.isEmpty())) {
      heldUp.add(step);
    } else if (alive) {
      step.run();
    }
  }

  public void after(long nanos, Runnable step) {
    world.after(nanos, () -> run(step));
  }

  public void every(long nanos, Runnable step) {
    after(
        nanos,
        () -> {
          step.run();
          every(nanos, step);
        });
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    while (alive && !heldUp.isEmpty()) {
      heldUp.remove().run();
    }
  }

  public void kill() {
    alive = false;
  }
}
