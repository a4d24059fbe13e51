package roost.wire;

import java.io.IOException;

/** Whoever a change is made for, such as the client of the S3 endpoint. It may give up. */
public interface Asker {
  /** The calling thread itself, which can't give up unnoticed. */
  Asker CALLER = () -> {};

  /** Fails with FENCED if nobody waits for the answer any more. */
  void requireWaiting() throws IOException;
}
