package roost.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import roost.consensus.notary.Panels;
import roost.consensus.storage.BufferedTransaction;
import roost.consensus.storage.MemberFolder;
import roost.consensus.storage.RocksStore;
import roost.wire.Attestations;
import roost.wire.RoostException;
import roost.wire.methods.StoreMethods;
import roost.wire.proto.Attestation;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NotaryCall;
import roost.wire.proto.Panel;
import roost.wire.proto.Roster;
import roost.wire.rpc.RpcServer;

/** Four notaries on loopback, which keep their attestations in memory. */
final class TestNotaries implements AutoCloseable {
  private static final byte[] ROSTER_KEY = {0, 'r'};

  final List<String> names = List.of("w1", "w2", "w3", "w4");
  final Set<String> down = ConcurrentHashMap.newKeySet();
  final Map<String, Attestation> kept = new ConcurrentHashMap<>();
  private final RpcServer server = new RpcServer("127.0.0.1:0", TestNode.SECURITY);

  TestNotaries() throws IOException {
    server.handle(StoreMethods.ATTEST, this::serve);
    server.start();
  }

  private Attestation serve(NotaryCall call) throws RoostException {
    if (down.contains(call.getTo())) {
      throw new RoostException(ErrorCode.UNREACHABLE, call.getTo() + " is down");
    }
    return call.hasAttestation()
        ? kept.merge(call.getTo(), call.getAttestation(), Attestations::furthest)
        : kept.getOrDefault(call.getTo(), Attestation.getDefaultInstance());
  }

  /** Puts their seating in the folders of stopped members, as release 3ae707c4 left it. */
  void sitFor(TestGroup group) throws IOException {
    Panel.Builder panel = Panel.newBuilder().setNeeded(2);
    names.forEach(name -> panel.addNotariesBuilder().setName(name).setAddress(server.address()));
    for (String member : group.names) {
      try (MemberFolder folder = MemberFolder.open(group.folder(member), group.names);
          RocksStore store = new RocksStore(folder.current().state());
          View.Snapshot state = store.snapshot()) {
        Roster.Builder roster = rosterIn(state).toBuilder();
        roster.getSeatingBuilder().setSitting(panel);
        BufferedTransaction change = new BufferedTransaction(state);
        change.put(ROSTER_KEY, roster.build().toByteArray());
        store.commit(change);
        store.flush();
      }
    }
  }

  void awaitRetirement(TestGroup group) {
    group.awaitTrue(
        "the notaries to retire",
        () -> {
          try (View.Snapshot state = group.leader().member.readLocal()) {
            return Panels.namedBy(rosterIn(state).getSeating())
                .equals(List.of(Panel.getDefaultInstance()));
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private static Roster rosterIn(View state) throws IOException {
    return Roster.parseFrom(Objects.requireNonNullElse(state.get(ROSTER_KEY), new byte[0]));
  }

  @Override
  public void close() throws IOException {
    server.close();
  }
}
