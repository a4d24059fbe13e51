package roost.client.cluster;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;
import roost.wire.proto.Entry;

/** A listing in a local file. One can't stay open for hours of work, and may not fit in memory. */
public final class EntrySpool implements AutoCloseable {
  private final FileChannel file;
  private final OutputStream out;
  private @Nullable InputStream in;

  public EntrySpool() throws IOException {
    file = FileChannel.open(Files.createTempFile("roost", ".list"), READ, WRITE, DELETE_ON_CLOSE);
    out = new BufferedOutputStream(Channels.newOutputStream(file));
  }

  /** Only before the first {@link #next}. */
  public void add(Entry entry) throws IOException {
    entry.writeDelimitedTo(out);
  }

  /** Null after the last entry. */
  public @Nullable Entry next() throws IOException {
    if (in == null) {
      out.flush();
      in = new BufferedInputStream(Channels.newInputStream(file.position(0)));
    }
    return Entry.parseDelimitedFrom(in);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
