package roost.client.read;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import roost.client.FileReader;
import roost.wire.Frames;
import roost.wire.Numbers;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;

/** Finds a file's bytes in frames: in those of a scan if it has them, else in a page of its own. */
final class ExtentReader implements FileReader {
  /** Gives the loaded page that holds a frame, or null. It stays loaded until the next call. */
  interface Pages {
    @Nullable Page find(long block, long offset) throws IOException;
  }

  private final FileData data;
  private final ReadScope scope;
  private final Object pagesLock;
  private final Pages planned;
  private @Nullable Page aside;

  /** The file's first frame, if that was loaded alone. Formats come back to it for their header. */
  private @Nullable Page top;

  private int extentIndex;
  private long extentStart;

  /** While a thread holds {@code pagesLock}, no other takes a planned page away. */
  ExtentReader(FileData data, ReadScope scope, Object pagesLock, Pages planned) {
    this.data = data;
    this.scope = scope;
    this.pagesLock = pagesLock;
    this.planned = planned;
  }

  @Override
  public long size() {
    return data.getSize();
  }

  @Override
  public int read(long position, byte[] into, int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, into.length);
    Objects.checkIndex(position, Long.MAX_VALUE);
    int total = Numbers.clamp(size() - position, 0, length);
    synchronized (pagesLock) {
      for (int done = 0; done < total; ) {
        ByteBuffer bytes = bytesAt(position + done, position + total);
        int count = bytes.remaining();
        bytes.get(into, offset + done, count);
        done += count;
      }
    }
    return total;
  }

  @Override
  public void transferTo(long start, long end, WritableByteChannel target) throws IOException {
    Objects.checkFromToIndex(start, end, size());
    synchronized (pagesLock) {
      for (long position = start; position < end; ) {
        ByteBuffer bytes = bytesAt(position, end);
        position += bytes.remaining();
        while (bytes.hasRemaining()) {
          target.write(bytes);
        }
      }
    }
  }

  /** The bytes from this position up to {@code end} or the end of their frame. */
  private ByteBuffer bytesAt(long position, long end) throws IOException {
    Extent extent = seek(position);
    long within = position - extentStart;
    long frame = Frames.frameOffset(extent, within);
    Page page = planned.find(extent.getBlock(), frame);
    if (page == null) {
      page = loadAside(extent, frame, Math.min(end - extentStart, extent.getLength()));
    }
    int at = (int) (frame - page.start);
    int skipped = (int) (within % Frames.DATA_BYTES);
    int length = (int) Math.min(extent.getLength() - (within - skipped), Frames.DATA_BYTES);
    if (page.buffer.getInt(at) != length) {
      throw new RoostException(
          ErrorCode.CORRUPT,
          "The frame at byte %d of block %s is not the one that the file names"
              .formatted(frame, Frames.blockName(extent.getBlock())),
          new UnreadableFrame());
    }
    return page.buffer.slice(
        at + Frames.HEADER_BYTES + skipped, (int) Math.min(length - skipped, end - position));
  }

  private Extent seek(long position) {
    while (position < extentStart) {
      extentStart -= data.getExtents(--extentIndex).getLength();
    }
    while (position >= extentStart + data.getExtents(extentIndex).getLength()) {
      extentStart += data.getExtents(extentIndex++).getLength();
    }
    return data.getExtents(extentIndex);
  }

  /** Loads just the frames asked for, but twice as many each time that reading goes straight on. */
  private Page loadAside(Extent extent, long frame, long wantedUpTo) throws IOException {
    Page last = aside;
    if (last != null && last.holds(extent.getBlock(), frame)) {
      return last;
    }
    if (top != null && top.holds(extent.getBlock(), frame)) {
      return top;
    }
    long length = Frames.frameOffset(extent, wantedUpTo - 1) + Frames.FULL_BYTES - frame;
    if (last != null && last.block == extent.getBlock() && last.end() == frame) {
      length = Math.max(length, 2L * (last.length() / Frames.FULL_BYTES) * Frames.FULL_BYTES);
    }
    long end = Math.min(frame + Math.min(length, PagePool.PAGE_BYTES), Frames.storedEnd(extent));
    Page page = new Page(extent.getBlock(), frame, end);
    page.addTicket(data, extentIndex);
    if (extentStart == 0 && frame == extent.getOffset() && page.length() <= Frames.FULL_BYTES) {
      scope.load(List.of(page), LoadTurns.Kind.LOOK);
      top = page;
      return page;
    }
    if (last != null && last.buffer.capacity() >= page.length()) {
      page.buffer = last.buffer;
    }
    aside = null;
    scope.load(List.of(page), LoadTurns.Kind.LOOK);
    aside = page;
    return page;
  }
}
