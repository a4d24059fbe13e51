package roost.client.write;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.security.MessageDigest;
import java.util.List;
import java.util.function.Predicate;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import roost.client.read.PagePool;
import roost.wire.Checksums;
import roost.wire.proto.StrayCopy;
import roost.wire.proto.WorkerInfo;

/**
 * Packs files into frames, one file after another, so that they lie side by side. A file's {@link
 * Draft} is complete after the next {@link #sync}. For one thread at a time, and of no more use
 * once a call has failed.
 */
public final class Lane implements WritableByteChannel {
  private final Window window;
  private final CRC32C crc = new CRC32C();
  private @Nullable MessageDigest md5;
  private Draft file = new Draft();
  private @Nullable FramePage page;
  private @Nullable ByteBuffer frame;
  private boolean open = true;

  Lane(Batch batch, Pipelines pipelines, @Nullable WorkerInfo head, Predicate<StrayCopy> maySend) {
    window = new Window(batch, pipelines, head, maySend);
  }

  /** Makes new lanes start in one group, so that the pieces of one file stay together. */
  public static void startTogether(List<Lane> lanes) throws IOException {
    List<Window> others = lanes.stream().skip(1).map(lane -> lane.window).toList();
    lanes.get(0).window.shareGroupWith(others);
  }

  /** For a new lane that will write whole files, and so can give each its MD5. */
  public Lane withMd5() {
    md5 = Checksums.md5();
    return this;
  }

  /**
   * The room left in the current frame, which is never none. Fill some of it in place, and the
   * bytes before its position are part of the file.
   */
  public ByteBuffer room() throws IOException {
    if (frame != null && frame.hasRemaining()) {
      return frame;
    }
    endFrame();
    if (page != null && !page.hasRoomForFrame()) {
      FramePage full = page;
      page = null;
      window.send(full);
    }
    if (!tryTakePage()) {
      window.empty(null);
    }
    if (page == null) {
      page = new FramePage(PagePool.take());
    }
    frame = page.openFrame();
    return frame;
  }

  /** Whether it has a page to fill, or could get one. With that, it needs no more to go on. */
  boolean tryTakePage() {
    ByteBuffer free = page == null ? PagePool.tryTake() : null;
    if (free != null) {
      page = new FramePage(free);
    }
    return page != null;
  }

  /**
   * Syncs the whole frames, and frees all pages.
   *
   * @return the bytes of the frame that is not whole yet, which the caller must write again
   */
  byte[] givePagesBack() throws IOException {
    byte[] rest = {};
    if (frame != null && frame.hasRemaining()) {
      rest = new byte[frame.position()];
      frame.get(0, rest);
      frame = null;
    }
    endFrame();
    FramePage last = page;
    page = null;
    window.empty(last);
    return rest;
  }

  @Override
  public int write(ByteBuffer bytes) throws IOException {
    int total = bytes.remaining();
    while (bytes.hasRemaining()) {
      ByteBuffer room = room();
      int length = Math.min(room.remaining(), bytes.remaining());
      room.put(room.position(), bytes, bytes.position(), length);
      room.position(room.position() + length);
      bytes.position(bytes.position() + length);
    }
    return total;
  }

  /** Ends the current file and starts the next. */
  public Draft endFile() {
    endFrame();
    Draft ended = file;
    ended.setChecksums(
        (int) crc.getValue(), md5 == null ? ByteString.EMPTY : ByteString.copyFrom(md5.digest()));
    crc.reset();
    file = new Draft();
    return ended;
  }

  /** Waits until all ended files are synced on three machines, and gives the block back. */
  public void sync() throws IOException {
    FramePage last = page;
    page = null;
    window.sync(last);
  }

  @Nullable WorkerInfo head() {
    return window.head();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    frame = null;
    if (page != null) {
      page.release();
      page = null;
    }
    window.close();
  }

  private void endFrame() {
    if (page != null && frame != null && frame.position() > 0) {
      crc.update(frame.slice(0, frame.position()));
      if (md5 != null) {
        md5.update(frame.slice(0, frame.position()));
      }
      page.closeFrame(file, frame.position());
    }
    frame = null;
  }
}
