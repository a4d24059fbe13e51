package roost.cli.nodes;

import java.util.concurrent.CountDownLatch;

/** Keeps a started node's process alive. Nodes are crash-safe, so a signal simply ends them. */
public final class Foreground {
  /** What a node prints once it has started. */
  public static final String READY = " is serving";

  private Foreground() {}

  static int serve(String name) throws InterruptedException {
    System.err.println(name + READY);
    new CountDownLatch(1).await();
    return 0;
  }
}
