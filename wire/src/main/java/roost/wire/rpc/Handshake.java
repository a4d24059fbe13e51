package roost.wire.rpc;

import static java.nio.charset.StandardCharsets.UTF_8;
import static roost.wire.access.Credential.PROOF_BYTES;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import roost.wire.RoostException;
import roost.wire.access.Caller;
import roost.wire.access.Credential;
import roost.wire.access.Security;
import roost.wire.access.Tls;
import roost.wire.access.TlsSession;
import roost.wire.proto.ErrorCode;

/**
 * Opens a connection: greetings, then TLS if it is called for, then each end proves that it knows
 * the caller's key, which is never sent. The proofs cover the greetings and the TLS session, so
 * they are worthless on any other connection. Outside TLS, every part has a fixed size.
 */
final class Handshake {
  private static final byte[] PLAIN = {};

  private Handshake() {}

  static void asClient(Link link, Credential credential, Tls tls) throws RoostException {
    InetSocketAddress server = link.remoteAddress();
    Greeting ours = greet(link, tls, server, Rank.of(credential.role()));
    Greeting theirs = Greeting.read(link);
    byte[] binding = PLAIN;
    if (!ours.allowsPlainWith(theirs)) {
      requireKey(theirs, link);
      TlsSession.Opener library = tls.clientLibrary();
      binding =
          library == null
              ? link.encrypt(Tls.clientEngine(server.getHostString(), server.getPort()))
              : link.encrypt(library);
    }
    byte[] transcript = transcript(ours, theirs, binding);
    byte[] identity =
        Arrays.copyOf(credential.identity().getBytes(UTF_8), Credential.MOST_IDENTITY_BYTES);
    link.write(ByteBuffer.wrap(identity), ByteBuffer.wrap(credential.sign("client", transcript)));
    if (!MessageDigest.isEqual(credential.sign("server", transcript), read(link, PROOF_BYTES))) {
      throw new RoostException(
          ErrorCode.DENIED,
          ("%s does not accept the credential of '%s'. It is another cluster's, was withdrawn or replaced, or"
                  + " is from before a change of keys. Ask an admin for a new client file.")
              .formatted(link.peer(), credential));
    }
  }

  static Caller asServer(Link link, Security node, Reception reception) throws RoostException {
    Greeting ours = greet(link, node.tls(), link.localAddress(), Rank.CLIENT);
    Greeting theirs = Greeting.read(link);
    reception.greeted(link, theirs.rank());
    if (theirs.wantsEcho()) {
      Echo.answer(link, node);
      throw new RoostException(ErrorCode.CONNECTION_LOST, link.peer() + " came only for an echo");
    }
    byte[] binding = PLAIN;
    if (!ours.allowsPlainWith(theirs)) {
      requireKey(ours, link);
      TlsRecords.Tasks computing = reception.awaitKeyExchange(link, theirs.rank());
      binding = link.encrypt(node.tls().serverEngine(), computing);
    }
    byte[] transcript = transcript(theirs, ours, binding);
    String identity = new String(read(link, Credential.MOST_IDENTITY_BYTES), UTF_8).trim();
    byte[] proof = read(link, PROOF_BYTES);
    Optional<Credential> caller =
        node.credential()
            .issue(identity)
            .filter(known -> MessageDigest.isEqual(known.sign("client", transcript), proof));
    if (caller.isEmpty() || isSurelyWithdrawn(identity, node)) {
      link.write(ByteBuffer.allocate(PROOF_BYTES));
      throw new RoostException(ErrorCode.DENIED, link.peer() + " has no valid credential");
    }
    link.write(ByteBuffer.wrap(caller.get().sign("server", transcript)));
    return node.callerWith(caller.get());
  }

  private static boolean isSurelyWithdrawn(String identity, Security node) {
    try {
      return node.confirmsWithdrawal(identity);
    } catch (IOException unknown) {
      // Each request meets the same check, and its failure sends the caller to another node.
      return false;
    }
  }

  private static Greeting greet(Link link, Tls tls, InetSocketAddress server, Rank rank)
      throws RoostException {
    Greeting greeting =
        Greeting.of(
                tls, link.localAddress().getAddress(), link.remoteAddress().getAddress(), server)
            .from(rank);
    link.write(greeting.bytes());
    return greeting;
  }

  private static void requireKey(Greeting server, Link link) throws RoostException {
    if (!server.hasKey()) {
      throw new RoostException(
          ErrorCode.DENIED,
          "The connection with "
              + link.peer()
              + " needs TLS, and the node has no key. Give it a 'tls-key', or put tls=off in the"
              + " files of both ends.");
    }
  }

  private static byte[] transcript(Greeting client, Greeting server, byte[] binding) {
    ByteBuffer all = ByteBuffer.allocate(2 * Greeting.BYTES + binding.length);
    return all.put(client.bytes()).put(server.bytes()).put(binding).array();
  }

  private static byte[] read(Link link, int length) throws RoostException {
    byte[] bytes = new byte[length];
    link.read(ByteBuffer.wrap(bytes));
    return bytes;
  }
}
