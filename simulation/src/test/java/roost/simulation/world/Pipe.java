package roost.simulation.world;

/** One direction of a connection: messages keep their order, and after a lost one none arrives. */
public final class Pipe {
  private final Network network;
  private final Node from;
  private final Node to;
  private long lastArrival;
  private boolean broken;

  public Pipe(Network network, Node from, Node to) {
    this.network = network;
    this.from = from;
    this.to = to;
  }

  public void send(Runnable delivery) {
    // A connection rides out most losses.
    broken = broken || (network.drops(from, to) && from.world.chance(0.3));
    if (!broken) {
      long now = from.world.now();
      lastArrival = Math.max(lastArrival, now + network.delay());
      to.after(lastArrival - now, delivery);
    }
  }
}
