package roost.wire;

import java.io.IOException;

/** Whoever a change is made for, such as the client of the S3 endpoint. It may give up. */
public interface Asker {
  /** The calling thread itself, which can't give up unnoticed. */
  Asker CALLER = () -> {};

  interface Conditions {
    void require() throws IOException;
  }

  /** Fails with FENCED if nobody waits for the answer any more. */
  void requireWaiting() throws IOException;

  /** The same before a try whose reply was lost is repeated, which alone can tell its outcome. */
  default void requireWaitingForOutcome() throws IOException {
    requireWaiting();
  }

  /**
   * Fails unless the change suits what is at its names now. If they change before it is applied,
   * this is asked again.
   */
  default void requireConditions() throws IOException {}

  /** The same asker, with these conditions in place of its own. */
  default Asker onlyIf(Conditions conditions) {
    return new Conditional(this, conditions);
  }

  /** Equal ones need only one check between them. */
  record Conditional(Asker asker, Conditions conditions) implements Asker {
    @Override
    public void requireWaiting() throws IOException {
      asker.requireWaiting();
    }

    @Override
    public void requireWaitingForOutcome() throws IOException {
      asker.requireWaitingForOutcome();
    }

    @Override
    public void requireConditions() throws IOException {
      conditions.require();
    }
  }
}
