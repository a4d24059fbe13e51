package roost.hadoop;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.Objects;
import org.bouncycastle.tls.CipherSuite;
import org.bouncycastle.tls.DefaultTlsClient;
import org.bouncycastle.tls.ProtocolVersion;
import org.bouncycastle.tls.ServerOnlyTlsAuthentication;
import org.bouncycastle.tls.TlsAuthentication;
import org.bouncycastle.tls.TlsClientProtocol;
import org.bouncycastle.tls.TlsServerCertificate;
import org.bouncycastle.tls.crypto.TlsCipher;
import org.bouncycastle.tls.crypto.TlsCrypto;
import org.bouncycastle.tls.crypto.TlsCryptoParameters;
import org.bouncycastle.tls.crypto.impl.bc.BcTlsCrypto;
import org.bouncycastle.tls.crypto.impl.jcajce.JcaTlsCryptoProvider;
import org.jspecify.annotations.Nullable;
import roost.wire.access.TlsSession;

/** A caller's end of TLS. Before Java 25, the JDK's own can't give the channel binding. */
final class BouncyCastleTls implements TlsSession {
  private static final TlsCrypto JDK = new JcaTlsCryptoProvider().create(new SecureRandom());

  /** Leaves the records to the JDK's AES, which uses the processor's instructions for it. */
  private static final TlsCrypto CRYPTO =
      new BcTlsCrypto(JDK.getSecureRandom()) {
        @Override
        public TlsCipher createCipher(TlsCryptoParameters parameters, int cipher, int mac)
            throws IOException {
          return JDK.createCipher(parameters, cipher, mac);
        }
      };

  private final Incoming incoming;
  private final TlsClientProtocol protocol;
  private final byte[] received = new byte[RECORD_BYTES];
  private final ByteBuffer outgoing = ByteBuffer.allocate(16 << 10);

  BouncyCastleTls(ByteBuffer early, Transfer receive, Transfer send) {
    incoming = new Incoming(early, receive);
    protocol = new TlsClientProtocol(incoming, new Outgoing(send));
  }

  @Override
  public byte[] shakeHands() throws IOException {
    Caller caller = new Caller();
    protocol.connect(caller);
    return Objects.requireNonNull(caller.binding);
  }

  @Override
  public void read(ByteBuffer into) throws IOException {
    int count = protocol.readApplicationData(received, 0, received.length);
    if (count < 0) {
      throw new EOFException("closed by the peer");
    }
    into.put(received, 0, count);
  }

  @Override
  public void awaitBytes() throws IOException {
    if (protocol.applicationDataAvailable() == 0) {
      incoming.awaitBytes();
    }
  }

  @Override
  public synchronized void write(ByteBuffer... buffers) throws IOException {
    outgoing.clear();
    for (ByteBuffer buffer : buffers) {
      while (buffer.remaining() > outgoing.remaining()) {
        buffer.get(outgoing.array(), outgoing.position(), outgoing.remaining());
        protocol.writeApplicationData(outgoing.array(), 0, outgoing.capacity());
        outgoing.clear();
      }
      outgoing.put(buffer);
    }
    protocol.writeApplicationData(outgoing.array(), 0, outgoing.position());
  }

  private static final class Caller extends DefaultTlsClient {
    private byte @Nullable [] binding;

    Caller() {
      super(CRYPTO);
    }

    @Override
    protected ProtocolVersion[] getSupportedVersions() {
      return ProtocolVersion.TLSv13.only();
    }

    @Override
    protected int[] getSupportedCipherSuites() {
      return new int[] {CipherSuite.TLS_AES_128_GCM_SHA256};
    }

    /** Any certificate will do: a node proves itself by signing the binding with our credential. */
    @Override
    public TlsAuthentication getAuthentication() {
      return new ServerOnlyTlsAuthentication() {
        @Override
        public void notifyServerCertificate(TlsServerCertificate certificate) {}
      };
    }

    @Override
    public void notifyHandshakeComplete() throws IOException {
      super.notifyHandshakeComplete();
      binding = context.exportKeyingMaterial(BINDING_LABEL, new byte[0], BINDING_BYTES);
    }
  }

  private static final class Incoming extends InputStream {
    private final ByteBuffer buffer;
    private final Transfer receive;

    Incoming(ByteBuffer early, Transfer receive) {
      buffer = ByteBuffer.allocate(Math.max(early.remaining(), 2 * RECORD_BYTES)).put(early).flip();
      this.receive = receive;
    }

    void awaitBytes() throws IOException {
      if (!buffer.hasRemaining()) {
        try {
          receive.move(buffer.clear());
        } finally {
          buffer.flip();
        }
      }
    }

    @Override
    public int read() throws IOException {
      awaitBytes();
      return buffer.get() & 0xff;
    }

    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      awaitBytes();
      int count = Math.min(length, buffer.remaining());
      buffer.get(into, offset, count);
      return count;
    }
  }

  private static final class Outgoing extends OutputStream {
    private final Transfer send;

    Outgoing(Transfer send) {
      this.send = send;
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value});
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      send.move(ByteBuffer.wrap(bytes, offset, length));
    }
  }
}
