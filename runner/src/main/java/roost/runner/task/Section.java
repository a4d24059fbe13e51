package roost.runner.task;

import java.io.ByteArrayInputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import roost.api.Bytes;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.ClusterFaults;
import roost.shuffle.records.KeyGroups;
import roost.shuffle.records.RecordCursor;
import roost.shuffle.records.SectionReader;
import roost.shuffle.task.SectionInput;
import roost.wire.Layout;
import roost.wire.methods.RunnerMethods;
import roost.wire.proto.ReadPartition;
import roost.wire.rpc.Exchange;

/** What a home sends of one partition. Its first bytes may come while the task does other work. */
final class Section implements AutoCloseable {
  /** Takes a key with its values, and returns whether to go on. */
  interface KeyTaker<V> {
    boolean take(KeyGroups<V> key) throws IOException;
  }

  private final long identity;
  private final Attempt attempt;
  private final Exchange worker;
  private final InputStream rest;
  private final FutureTask<byte[]> head;

  Section(Attempt attempt, ReadPartition request, int bytesAhead, SectionInput.Listener progress)
      throws IOException {
    this.attempt = attempt;
    identity = SectionInput.identityOf(request);
    worker =
        attempt
            .faults()
            .ofShuffle()
            .call(() -> attempt.machine().openShuffle(RunnerMethods.READ_PARTITION, request));
    InputStream all = new SectionInput(worker, progress);
    rest = all;
    head = new FutureTask<>(() -> bytesAhead == 0 ? new byte[0] : all.readNBytes(bytesAhead));
    if (bytesAhead == 0) {
      head.run();
    } else {
      Thread.startVirtualThread(head);
    }
  }

  /** One of a task's reads, which count alike for its progress. */
  static Section of(Attempt attempt, List<Layout.Read> reads, int index, int bytesAhead)
      throws IOException {
    return new Section(
        attempt,
        request(attempt, reads.get(index)).build(),
        bytesAhead,
        fraction -> attempt.progress().reached((index + fraction) / reads.size()));
  }

  static ReadPartition.Builder request(Attempt attempt) {
    return ReadPartition.newBuilder()
        .setJob(attempt.id().getJob())
        .setDigest(attempt.launch().getDigest());
  }

  static ReadPartition.Builder request(Attempt attempt, Layout.Read read) {
    ReadPartition.Builder request = request(attempt).setPartition(read.partition());
    if (!read.keys().from().isEmpty()) {
      request.setFromKey(read.keys().from());
    }
    Optional.ofNullable(read.keys().to()).ifPresent(request::setToKey);
    return request;
  }

  /** Reads it and closes it. Returns false if the taker has stopped that. */
  <V> boolean read(Function<Bytes, V> decode, KeyTaker<V> taker) throws IOException {
    return read(UnaryOperator.identity(), decode, taker);
  }

  /** The same for some of its records. */
  <V> boolean read(UnaryOperator<RecordCursor> filter, Function<Bytes, V> decode, KeyTaker<V> taker)
      throws IOException {
    ClusterFaults faults = attempt.faults().ofShuffle();
    try (worker) {
      InputStream bytes = bytes();
      RecordCursor all = faults.call(() -> new SectionReader(bytes, identity, 0, faults::record));
      KeyGroups<V> groups = new KeyGroups<>(filter.apply(all), decode);
      while (groups.nextKey()) {
        attempt.progress().step();
        if (!taker.take(groups)) {
          return false;
        }
      }
      bytes.transferTo(OutputStream.nullOutputStream());
      return true;
    }
  }

  private InputStream bytes() throws IOException {
    ClusterFaults faults = attempt.faults().ofShuffle();
    InputStream first = new ByteArrayInputStream(faults.call(this::awaitHead));
    return faults.watch(
        new SequenceInputStream(first, timed(rest)), _ -> attempt.progress().step());
  }

  private InputStream timed(InputStream in) {
    return new FilterInputStream(in) {
      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        try (var _ = attempt.progress().inputWait.run()) {
          return super.read(into, offset, length);
        }
      }
    };
  }

  private byte[] awaitHead() throws IOException {
    try (var _ = attempt.progress().inputWait.run()) {
      return head.get();
    } catch (InterruptedException _) {
      throw new InterruptedIOException("The attempt has been stopped");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
    }
  }

  @Override
  public void close() {
    worker.close();
  }
}
