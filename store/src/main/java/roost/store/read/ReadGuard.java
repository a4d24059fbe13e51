package roost.store.read;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import roost.wire.Frames;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Receipts;
import roost.wire.access.Tickets;
import roost.wire.methods.AccessMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.HeartbeatReply;
import roost.wire.proto.ReadChunk;
import roost.wire.proto.ReadRequest;
import roost.wire.proto.ReadRight;
import roost.wire.proto.ReadTicket;
import roost.wire.proto.Revocations;
import roost.wire.proto.RightHeld;
import roost.wire.proto.WriteReceipt;
import roost.wire.rpc.Method;
import roost.wire.rpc.RpcServer;

/**
 * Lets a caller read only what her tickets cover. A ticket expires when any right is taken away,
 * and the metadata service is then asked whether hers is left. So no clock takes part, and reads
 * outlast a change of leader. Thread-safe.
 */
public final class ReadGuard {
  /** A worker that hears no leader for this long may have missed a revocation. */
  private static final Duration TRUSTED_SILENCE = Duration.ofMinutes(1);

  private static final int MOST_REMEMBERED = 10_000;

  private final Credential secret;
  private final MetaClient meta;
  private final Set<RightHeld> confirmed = ConcurrentHashMap.newKeySet();
  private final Map<RightHeld, CompletableFuture<Boolean>> beingAsked = new ConcurrentHashMap<>();
  private final AtomicReference<Revocations> revocations =
      new AtomicReference<>(Revocations.getDefaultInstance());
  private volatile long rememberedValidFrom;
  private volatile long heardNanos = System.nanoTime() - TRUSTED_SILENCE.toNanos();

  public ReadGuard(MetaClient meta) {
    this.meta = meta;
    secret = meta.rpc().credential();
  }

  public Revocations revocations() {
    return Objects.requireNonNull(revocations.get());
  }

  /**
   * Asks the metadata service, and forgets those whom it has readmitted since the last heartbeat.
   */
  public boolean isStillWithdrawn(String owner) throws IOException {
    Revocations heard = revocations();
    List<String> now =
        meta.call(AccessMethods.PEOPLE, Empty.getDefaultInstance()).getWithdrawnList();
    revocations.compareAndSet(
        heard, heard.toBuilder().clearWithdrawn().addAllWithdrawn(now).build());
    return now.contains(owner);
  }

  /** What the worker remembers may have later revocations, which the metadata has lost. */
  public void hear(HeartbeatReply reply, Revocations remembered) {
    rememberedValidFrom = Tickets.validFrom(remembered);
    if (reply.hasRevocations()) {
      revocations.set(reply.getRevocations());
    }
    heardNanos = System.nanoTime();
  }

  public void serve(
      RpcServer server,
      Method<ReadRequest, ReadChunk> method,
      RpcServer.StreamHandler<ReadRequest> handler) {
    server.streamWithCaller(
        method,
        caller ->
            (request, exchange) -> {
              if (caller.needsTickets()) {
                requireCovered(request, caller);
              }
              handler.handle(request, exchange);
            });
  }

  private void requireCovered(ReadRequest request, Caller caller) throws IOException {
    Tickets tickets = new Tickets(secret, caller.identity());
    Receipts receipts = new Receipts(secret);
    NavigableMap<Long, Long> endsByStart = new TreeMap<>();
    for (ReadTicket ticket : request.getTicketsList()) {
      for (WriteReceipt receipt : ticket.getReceiptsList()) {
        if (receipt.getBlock() == request.getBlock() && receipts.isGenuine(receipt)) {
          endsByStart.merge(receipt.getStart(), receipt.getEnd(), Math::max);
        }
      }
      if (ticket.getBlock() == request.getBlock() && tickets.isGenuine(ticket)) {
        if (ticket.hasRight()) {
          requireHeld(ticket.getRight(), caller);
        }
        endsByStart.merge(ticket.getStart(), ticket.getEnd(), Math::max);
      }
    }
    long covered = request.getOffset();
    for (Map.Entry<Long, Long> range : endsByStart.entrySet()) {
      covered = range.getKey() <= covered ? Math.max(covered, range.getValue()) : covered;
    }
    if (covered - request.getOffset() < request.getStoredLength()) {
      throw new RoostException(
          ErrorCode.DENIED,
          "%s has no ticket for byte %d of block %s. Open the file by its path"
              .formatted(caller.owner(), covered, Frames.blockName(request.getBlock())));
    }
  }

  void requireHeld(ReadRight right, Caller caller) throws IOException {
    boolean informed = System.nanoTime() - heardNanos < TRUSTED_SILENCE.toNanos();
    long revoked = Math.max(Tickets.validFrom(revocations()), rememberedValidFrom);
    if (informed && right.getChecked() >= revoked) {
      return;
    }
    RightHeld question =
        RightHeld.newBuilder()
            .setOwner(caller.owner())
            .setIdentity(caller.identity())
            .setRight(right.toBuilder().setChecked(revoked))
            .setSince(right.getChecked())
            .build();
    RightHeld general = forAnyFile(question);
    if (!informed) {
      ask(question, general);
    } else if (!isConfirmed(question, general)) {
      askAfterAnother(question, general);
    }
  }

  /**
   * A revocation makes all readers' tickets expire at once, and one answer serves most of them. So
   * they wait for the first to ask. If that leaves theirs open, they ask side by side.
   */
  private void askAfterAnother(RightHeld question, RightHeld general) throws IOException {
    CompletableFuture<Boolean> own = new CompletableFuture<>();
    CompletableFuture<Boolean> first = beingAsked.putIfAbsent(general, own);
    try {
      if (first != null) {
        var _ = first.join();
      }
      if (!isConfirmed(question, general)) {
        ask(question, general);
      }
    } finally {
      beingAsked.remove(general, own);
      own.complete(true);
    }
  }

  private boolean isConfirmed(RightHeld question, RightHeld general) {
    return confirmed.contains(general) || confirmed.contains(question);
  }

  private void ask(RightHeld question, RightHeld general) throws IOException {
    boolean alone = meta.call(AccessMethods.CHECK_RIGHT, question).getOnlyForThisFile();
    if (confirmed.size() >= MOST_REMEMBERED) {
      confirmed.clear();
    }
    confirmed.add(alone ? question : general);
  }

  private static RightHeld forAnyFile(RightHeld question) {
    RightHeld.Builder general = question.toBuilder();
    general.getRightBuilder().getPlaceBuilder().clearFile();
    return general.build();
  }
}
