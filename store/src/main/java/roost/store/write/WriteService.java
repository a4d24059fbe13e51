package roost.store.write;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.store.disk.BufferPool;
import roost.store.disk.LocalWorker;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Receipts;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Command;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.OpenBlock;
import roost.wire.proto.OpenedBlock;
import roost.wire.proto.ReplicateRequest;
import roost.wire.proto.WriteGrant;
import roost.wire.proto.WriteRequest;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.RpcServer;

/** Serves write sessions, as the head of a pipeline or as a later member. */
public final class WriteService {
  private static final Logger LOG = LoggerFactory.getLogger(WriteService.class);
  private static final int HOPS = 3;
  private static final int BUFFERS_PER_HOP = 32;

  /** The member before may be throttled for long. If it is lost, nobody is waiting for us. */
  private static final Duration MEMBER_TIMEOUT = Duration.ofMinutes(5);

  private static final Duration LONGEST_WAIT_TO_OPEN = Duration.ofSeconds(35);

  private final LocalWorker localWorker;
  private final MetaClient meta;
  private final long incarnation;
  private final KnownEras eras;
  private final Receipts receipts;
  private final LongConsumer onWritten;
  private final OpenBlocks openBlocks = new OpenBlocks();
  private final Semaphore opening = new Semaphore(1, true);
  private final Replicas replicas;
  private final SmallWrites smallWrites;
  private final Set<Hop> hops = ConcurrentHashMap.newKeySet();

  /** A hop holds a buffer while it waits for the next. With one pool, that could form a cycle. */
  private final List<BufferPool> buffersByHop =
      Stream.generate(() -> new BufferPool(BUFFERS_PER_HOP)).limit(HOPS).toList();

  /** {@code onWritten} gets the block of each session that ends here, well or badly. */
  public WriteService(
      LocalWorker localWorker,
      MetaClient meta,
      long incarnation,
      KnownEras eras,
      LongConsumer onWritten) {
    this.eras = eras;
    this.onWritten = onWritten;
    this.localWorker = localWorker;
    this.meta = meta;
    receipts = new Receipts(meta.rpc().credential());
    smallWrites = new SmallWrites(localWorker, meta.rpc(), receipts);
    this.incarnation = incarnation;
    this.replicas = new Replicas(localWorker, eras);
  }

  public void serveOn(RpcServer server) {
    server.stream(
        StoreMethods.WRITE,
        (request, exchange) -> smallWrites.serve(request, exchange, () -> head(request, exchange)));
    server.stream(StoreMethods.REPLICATE, this::follow);
  }

  /** The blocks that this head may still append to. */
  public List<Long> openBlocks() {
    long now = System.nanoTime();
    openBlocks.retireIdle(now);
    replicas.forgetUnused(now);
    return openBlocks.ids();
  }

  /** Tasks don't commit their own output, so no writer need ever tell the head of a seal. */
  public void retireSealed(List<Long> blocks) {
    openBlocks.retireSealed(blocks);
  }

  /** Sends the writers that pass through this slow worker elsewhere. It doesn't wait. */
  public void breakOffSessions() {
    hops.forEach(hop -> Thread.startVirtualThread(() -> hop.breakOff("it is too slow")));
  }

  /** Call it once in each period. */
  public void endSessionsOfLostMembers(Duration period) {
    hops.forEach(hop -> hop.endIfSenderIsLost(meta.rpc(), period));
  }

  private void head(WriteRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    WriteGrant lent = openBlocks.lend(request);
    WriteGrant grant = lent != null ? lent : lendInTurn(request);
    try {
      exchange.send(grant);
    } catch (RoostException e) {
      openBlocks.fail(grant, List.of());
      throw e;
    }
    ReplicateRequest place =
        ReplicateRequest.newBuilder()
            .setBlock(grant.getBlock())
            .setEra(eras.eraOf(Frames.number(grant.getBlock())))
            .setOffset(grant.getOffset())
            .setCapacity(grant.getCapacity())
            .addAllPipeline(grant.getPipelineList())
            .build();
    Upstream writer =
        new Upstream(exchange, request.getRack(), new SessionReceipts(receipts, grant));
    OptionalLong end = relay(place, writer);
    if (end.isPresent()) {
      openBlocks.giveBack(grant, end.getAsLong(), System.nanoTime());
    } else {
      boolean ownFault = writer.culprit().equals(localWorker.self().getName());
      openBlocks.fail(grant, ownFault ? List.of() : List.of(writer.culprit()));
    }
    conclude(writer, end);
  }

  /** Each call at once costs the leader a handshake, and a load makes all heads call together. */
  private WriteGrant lendInTurn(WriteRequest request) throws IOException, InterruptedException {
    long arrival = System.nanoTime();
    if (!opening.tryAcquire(LONGEST_WAIT_TO_OPEN.toSeconds(), TimeUnit.SECONDS)) {
      throw new RoostException(
          ErrorCode.UNAVAILABLE, "Cannot open a block. The metadata service does not answer");
    }
    try {
      WriteGrant lent = openBlocks.lend(request);
      return lent != null
          ? lent
          : openBlocks.add(openBlock(request, arrival), request, System.nanoTime());
    } finally {
      opening.release();
    }
  }

  private void follow(ReplicateRequest place, Exchange exchange) throws IOException {
    int hop = place.getHop();
    if (place.getPipelineCount() != HOPS
        || hop < 1
        || hop >= HOPS
        || !localWorker.is(place.getPipeline(hop))) {
      throw new RoostException(
          ErrorCode.INVALID,
          localWorker.self().getName() + " is not member " + hop + " of this pipeline");
    }
    exchange.timeout(MEMBER_TIMEOUT);
    Upstream previous = new Upstream(exchange, place.getPipeline(hop - 1).getRack());
    conclude(previous, relay(place, previous));
  }

  private OpenedBlock openBlock(WriteRequest request, long arrivalNanos) throws IOException {
    OpenBlock.Builder open =
        OpenBlock.newBuilder()
            .setHead(localWorker.self().getName())
            .setIncarnation(incarnation)
            .addAllAvoid(request.getAvoidList())
            .setAvoidAgeMillis(
                request.getAvoidAgeMillis()
                    + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - arrivalNanos))
            .setPreferGroup(request.getPreferGroup());
    OpenedBlock opened;
    try {
      opened = meta.mutate(Command.newBuilder().setOpenBlock(open)).getOpenedBlock();
    } catch (RoostException e) {
      // Whether an empty block was opened is nothing that a writer needs to know.
      throw e.code() == ErrorCode.OUTCOME_UNKNOWN
          ? new RoostException(ErrorCode.UNAVAILABLE, "Cannot open a block. " + e.getMessage(), e)
          : e;
    }
    if (opened.getPipelineCount() != HOPS || !localWorker.is(opened.getPipeline(0))) {
      throw new IllegalStateException("Not a pipeline of three from this worker: " + opened);
    }
    eras.note(opened.getEra());
    return opened;
  }

  /** Returns the block's synced end, or nothing if the session failed and upstream was told. */
  private OptionalLong relay(ReplicateRequest place, Upstream upstream) {
    Hop hop = new Hop(localWorker, place, upstream, buffersByHop.get(place.getHop()));
    hops.add(hop);
    try {
      eras.note(place.getEra());
      return OptionalLong.of(hop.run(meta.rpc(), replicas));
    } catch (IOException | InterruptedException | RuntimeException e) {
      String reason = Objects.requireNonNullElse(e.getMessage(), e.toString());
      upstream.fail(
          localWorker.self().getName(), e instanceof RoostException ? reason : e.toString());
      LOG.info(
          "A write to block {} ended early: {}",
          Frames.blockName(place.getBlock()),
          upstream.cause());
      return OptionalLong.empty();
    } finally {
      hops.remove(hop);
      onWritten.accept(place.getBlock());
    }
  }

  private static void conclude(Upstream upstream, OptionalLong end) throws RoostException {
    if (end.isPresent()) {
      upstream.acknowledge(end.getAsLong());
    } else {
      upstream.drain();
    }
    upstream.requireUnbroken();
  }
}
