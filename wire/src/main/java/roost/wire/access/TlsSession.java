package roost.wire.access;

import java.io.IOException;
import java.nio.ByteBuffer;

/** One end of a TLS connection over a blocking socket. One thread may read while another writes. */
public interface TlsSession {
  /** Room for the largest record, encrypted or not. */
  int RECORD_BYTES = 17 << 10;

  String BINDING_LABEL = "EXPORTER-Channel-Binding";
  int BINDING_BYTES = 32;

  /** Reads at least one byte from the socket, or writes all. */
  interface Transfer {
    void move(ByteBuffer buffer) throws IOException;
  }

  /** An implementation of TLS. */
  interface Opener {
    /** {@code early} holds what was read ahead from the socket. */
    TlsSession open(ByteBuffer early, Transfer receive, Transfer send);
  }

  /** Returns the session's channel binding, as RFC 9266 defines it. */
  byte[] shakeHands() throws IOException;

  /** Reads one record, which may be empty, into a buffer with room for {@link #RECORD_BYTES}. */
  void read(ByteBuffer into) throws IOException;

  /** Waits until there is something to read. */
  void awaitBytes() throws IOException;

  void write(ByteBuffer... buffers) throws IOException;
}
