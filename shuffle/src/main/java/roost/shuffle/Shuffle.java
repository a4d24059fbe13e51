package roost.shuffle;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import roost.shuffle.held.PieceStore;
import roost.throttle.Throttle;
import roost.wire.RoostException;
import roost.wire.methods.RunnerMethods;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Piece;
import roost.wire.proto.PieceBatch;
import roost.wire.proto.PutMapOutput;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.RelaySource;
import roost.wire.proto.SliceSet;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** A worker's shuffle service: takes output from maps, and serves it to reducers and to peers. */
public final class Shuffle {
  private static final int MOST_SERVED = 16;

  /** A peer stops reading while it spills or waits for its uplink. */
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(60);

  /** A task may take its time. If it hangs it is killed, which closes its streams. */
  private static final Duration RUNNER_TIMEOUT = Duration.ofDays(365);

  private final Site site;
  private final Map<Long, JobShuffle> jobs = new ConcurrentHashMap<>();
  private final Semaphore serving = new Semaphore(MOST_SERVED, true);

  /**
   * Makes a service that is idle until {@link #serveOn}.
   *
   * @param folders for spills, one on each disk
   * @param memoryBytes how much map output to keep in memory
   */
  public Shuffle(WorkerInfo self, List<Path> folders, long memoryBytes, Rpc rpc, Throttle throttle)
      throws IOException {
    site = new Site(self, rpc, throttle, new PieceStore(folders, throttle, memoryBytes));
  }

  public void serveOn(RpcServer server) {
    server.stream(RunnerMethods.PUT_MAP_OUTPUT, this::put);
    server.stream(RunnerMethods.READ_PARTITION, this::read);
    server.stream(ShuffleMethods.FETCH, (wanted, peer) -> serve(wanted, List.of(), peer));
    server.stream(
        ShuffleMethods.RELAY,
        (request, peer) -> serve(request.getWanted(), request.getSourcesList(), peer));
    server.stream(
        ShuffleMethods.PUSH,
        (offer, peer) -> job(offer.getSlices().getJob()).acceptPush(offer, peer));
  }

  /**
   * Serves a job until the result is closed.
   *
   * @param scheduler takes events, and is called with none of the shuffle's locks held
   */
  public JobShuffle open(long job, Consumer<WorkerEvent> scheduler) {
    return jobs.computeIfAbsent(
        job, _ -> new JobShuffle(job, site, scheduler, () -> jobs.remove(job)));
  }

  /** A running total of reads from spills, each of which may cost a seek. */
  public long spillReads() {
    return site.store().spillReads();
  }

  private void put(PutMapOutput request, Exchange runner) throws IOException, InterruptedException {
    runner.timeout(RUNNER_TIMEOUT);
    try {
      job(request.getAttempt().getJob()).put(request.getAttempt().getTask(), runner);
    } catch (RoostException e) {
      // Cut off while it sends, the runner would see only a lost connection, and try for ever.
      while (e.code() == ErrorCode.INVALID && !runner.receive(Piece.parser()).getLast()) {
        runner.readPayload();
      }
      throw e;
    }
  }

  private void read(ReadPartition request, Exchange runner)
      throws IOException, InterruptedException {
    runner.timeout(RUNNER_TIMEOUT);
    job(request.getAttempt().getJob())
        .read(request.getAttempt().getTask(), request.getDigest(), runner);
  }

  /** Sends what it has of the slices, after gathering from the sources if there are any. */
  private void serve(SliceSet request, List<RelaySource> sources, Exchange peer)
      throws IOException, InterruptedException {
    peer.timeout(PEER_TIMEOUT);
    JobShuffle job = job(request.getJob());
    PieceBatch last;
    try (Pulse _ = Pulse.start(peer, PieceBatch.getDefaultInstance())) {
      if (!sources.isEmpty()) {
        job.relay().gather(sources, Slices.from(request).partitions());
      }
      serving.acquire();
      try {
        last = job.streams().send(peer, Slices.from(request), request.getRack());
      } finally {
        serving.release();
      }
    }
    peer.send(last);
  }

  private JobShuffle job(long id) throws RoostException {
    JobShuffle job = jobs.get(id);
    if (job == null) {
      throw new RoostException(
          ErrorCode.NOT_FOUND, site.self().getName() + " holds nothing for job " + id);
    }
    return job;
  }
}
