package roost.store.cache;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import roost.client.read.Distance;
import roost.client.read.HolderReader;
import roost.client.read.HolderReader.Source;
import roost.folders.SpaceLedger;
import roost.store.disk.LocalWorker;
import roost.store.read.ReadGuard;
import roost.store.read.ReadService;
import roost.store.read.ReadStream;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ManifestRequest;
import roost.wire.proto.ReadRequest;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;
import roost.wire.rpc.RpcServer;

/** Brings bytes to readers on this worker, and serves the chunks that it caches for its rack. */
public final class FetchService {
  private static final Logger LOG = LoggerFactory.getLogger(FetchService.class);
  private static final long CACHE_MEMORY_BYTES = 32 << 20;
  private static final long CACHE_DISK_BYTES = 8L << 30;
  private static final int CONCURRENT_FETCHES = 32;
  private static final int CHUNKS_AHEAD = 4;
  private static final Duration HINT_TIMEOUT = Duration.ofSeconds(1);

  private final LocalWorker localWorker;
  private final Rpc rpc;
  private final ReadService reads;
  private final HolderReader holders;
  private final Routes routes;
  private final ChunkCache cache;
  private final CacheSweeper sweeper;
  private final Semaphore fetches = new Semaphore(CONCURRENT_FETCHES, true);

  public FetchService(
      LocalWorker localWorker, MetaClient meta, ReadService reads, HolderReader holders) {
    this.localWorker = localWorker;
    this.rpc = meta.rpc();
    this.reads = reads;
    this.holders = holders;
    routes = new Routes(localWorker, meta, holders);
    cache = new ChunkCache(localWorker, CACHE_MEMORY_BYTES, CACHE_DISK_BYTES);
    localWorker.ledger().open(SpaceLedger.Kind.CACHE, cache::bytesOn, cache::giveWay);
    sweeper =
        new CacheSweeper(
            cache,
            group ->
                meta.call(
                    MetaMethods.MANIFEST, ManifestRequest.newBuilder().setGroup(group).build()));
  }

  public void serveOn(RpcServer server, ReadGuard guard) {
    guard.serve(server, StoreMethods.FETCH, this::fetch);
    server.stream(StoreMethods.READ_CACHED, this::readCached);
    server.handle(
        StoreMethods.WARM_CACHE,
        request -> {
          cached(request);
          return Empty.getDefaultInstance();
        });
  }

  public void trimCache() {
    cache.trim(System.nanoTime());
  }

  /** Call once a second. */
  public void sweepCache() throws IOException {
    sweeper.sweepOneGroup(System.nanoTime());
  }

  private void fetch(ReadRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    try (ReadStream stream = reads.answer(request, exchange)) {
      // A holder's disk feeds its rack's cache anyway, and need not read a shared range twice.
      boolean viaCache = request.getShared() && request.hasExtent() && !isOnlyReader(request);
      if (!viaCache && localWorker.holds(request.getLocation()) && sendsOwnCopy(stream)) {
        return;
      }
      ReadRequest elsewhere =
          viaCache
              ? request
              : request.toBuilder()
                  .setLocation(localWorker.withoutSelf(request.getLocation()))
                  .build();
      fetches.acquire();
      try {
        if (request.hasExtent()) {
          relayChunks(elsewhere, stream);
        } else {
          ReadRequest rest = part(elsewhere, stream.position(), stream.end());
          relay(rest, routes.direct(rest), stream);
        }
      } finally {
        fetches.release();
      }
    }
  }

  /** A cache would then only write the holder's own bytes to its disk once more. */
  private boolean isOnlyReader(ReadRequest request) throws InterruptedException {
    return localWorker.holds(request.getLocation()) && routes.isAloneInRack();
  }

  private boolean sendsOwnCopy(ReadStream stream) throws IOException, InterruptedException {
    try {
      reads.sendOwnCopy(stream);
      return true;
    } catch (IOException e) {
      if (stream.readerGone()) {
        throw e;
      }
      return false;
    }
  }

  private void relayChunks(ReadRequest request, ReadStream stream)
      throws IOException, InterruptedException {
    boolean needsCache = request.getShared() || !routes.rackHasCopy(request);
    long warmedTo = 0;
    while (stream.position() < stream.end()) {
      Chunk chunk = Chunk.at(request, stream.position());
      long ahead = Math.min(stream.end(), chunk.end() + (long) CHUNKS_AHEAD * Chunk.FULL_BYTES);
      for (warmedTo = Math.max(warmedTo, chunk.end()); needsCache && warmedTo < ahead; ) {
        warmedTo = warm(request, Chunk.at(request, warmedTo)).end();
      }
      ReadRequest part = part(request, stream.position(), Math.min(chunk.end(), stream.end()));
      relay(part, routes.forReader(chunk, part), stream);
    }
  }

  /** Has a later chunk's owner start loading, so that chunks come down their trees in parallel. */
  private Chunk warm(ReadRequest request, Chunk chunk) throws InterruptedException {
    ReadRequest hint = part(request, chunk.start(), chunk.end());
    routes
        .caches(chunk, localWorker.self().getRack())
        .findFirst()
        .ifPresent(owner -> Thread.startVirtualThread(() -> sendHint(owner, hint)));
    return chunk;
  }

  private void sendHint(Source owner, ReadRequest hint) {
    try {
      rpc.call(owner.worker().getAddress(), StoreMethods.WARM_CACHE, hint, HINT_TIMEOUT);
    } catch (RoostException e) {
      LOG.debug("{} took no hint: {}", owner.worker().getName(), e.getMessage());
    }
  }

  private void relay(ReadRequest part, List<Source> sources, ReadStream stream) throws IOException {
    holders.read(
        part, sources, (frames, _, cameFrom) -> stream.relay(frames, Distance.of(cameFrom)));
  }

  private void readCached(ReadRequest request, Exchange exchange)
      throws IOException, InterruptedException {
    try (ReadStream stream = reads.answer(request, exchange)) {
      CachedChunk entry = cached(request);
      if (stream.end() > entry.chunk().end()) {
        throw new RoostException(ErrorCode.INVALID, "A cached read must lie within one chunk");
      }
      cache.awaitLoad(entry);
      try {
        entry.send(stream);
      } catch (IOException e) {
        if (!stream.readerGone()) {
          cache.discard(entry);
        }
        throw e;
      }
    }
  }

  private CachedChunk cached(ReadRequest request) throws RoostException {
    Chunk chunk = Chunk.at(request, request.getOffset());
    return cache.get(chunk, request.getShared(), into -> load(chunk, request, into));
  }

  private Distance load(Chunk chunk, ReadRequest request, ByteBuffer into)
      throws IOException, InterruptedException {
    ReadRequest whole = part(request, chunk.start(), chunk.end());
    Set<Distance> origins = EnumSet.of(Distance.LOCAL);
    holders.read(
        whole,
        routes.forOwner(chunk, whole),
        (frames, _, cameFrom) -> {
          into.put(frames.duplicate());
          cache.noteProgress();
          origins.add(Distance.of(cameFrom));
        });
    return Collections.max(origins);
  }

  /** The request as this worker passes it on, for a range of its own choice. */
  private ReadRequest part(ReadRequest request, long start, long end) {
    return request.toBuilder()
        .clearTickets()
        .setOffset(start)
        .setStoredLength(end - start)
        .setRack(localWorker.self().getRack())
        .setMachine(localWorker.self().getMachine())
        .build();
  }
}
