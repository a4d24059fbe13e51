package roost.shuffle;

import java.io.Closeable;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/**
 * The streams on which one job's reducers read. A reducer may take its time, so they have no
 * timeout, and each holds memory for a merge. So they are ended with the job, or when the worker at
 * their other end shows no life. Thread-safe.
 */
final class Readers implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Readers.class);
  private static final Duration LOOK_EVERY = Duration.ofMillis(200);

  /** Well after the scheduler has given the worker up. */
  private static final Duration LONGEST_SILENCE = Rpc.SILENCE.multipliedBy(2);

  private static final int MORE_THAN_PULSES = 64 << 10;

  /** For how long a worker has shown no life, counted from this moment at the earliest. */
  interface Silence {
    Duration of(String address, long sinceNanos);
  }

  private final Silence silence;
  private final Set<Exchange> open = new HashSet<>();
  private boolean closed;

  Readers(Rpc rpc) {
    this((address, since) -> rpc.silence(address, Duration.ofNanos(System.nanoTime() - since)));
  }

  Readers(Silence silence) {
    this.silence = silence;
  }

  /** Watches a stream until the result is closed. The address is empty for a runner's. */
  synchronized Closeable watch(Exchange reader, String address) throws RoostException {
    if (closed) {
      throw new RoostException(ErrorCode.UNAVAILABLE, "The job has ended");
    }
    open.add(reader);
    if (!address.isEmpty()) {
      Thread.startVirtualThread(() -> watchPeer(reader, address));
    }
    return () -> forget(reader);
  }

  private void watchPeer(Exchange reader, String address) {
    long since = System.nanoTime();
    long sent = reader.bytesSent();
    while (isOpen(reader)) {
      // A reader says nothing, and its full link may lose pings. But only a live one takes bytes.
      if (reader.bytesSent() - sent > MORE_THAN_PULSES) {
        sent = reader.bytesSent();
        since = System.nanoTime();
      }
      if (silence.of(address, since).compareTo(LONGEST_SILENCE) > 0) {
        LOG.warn("Ending the stream of a reducer on {}, which shows no life", address);
        reader.close();
        return;
      }
      Throttle.awaitTime(System.nanoTime() + LOOK_EVERY.toNanos());
    }
  }

  private synchronized boolean isOpen(Exchange reader) {
    return open.contains(reader);
  }

  private synchronized void forget(Exchange reader) {
    open.remove(reader);
  }

  @Override
  public synchronized void close() {
    closed = true;
    open.forEach(Exchange::close);
  }
}
