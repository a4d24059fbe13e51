package roost.client.write;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import roost.client.read.PagePool;
import roost.wire.Frames;
import roost.wire.proto.StrayCopy;

/**
 * A page of frames on their way to a block. A frame gets its address and its checksum when it is
 * sent, so after a failure the same page can go to another block.
 */
final class FramePage {
  /** Takes each frame once it is synced. */
  interface Sink {
    void accept(Draft file, long offset, int length);
  }

  private final ByteBuffer page;

  /** The file of each frame that is not synced yet. */
  private final Deque<Draft> owners = new ArrayDeque<>();

  private int synced;
  private int sent;
  private int filled;

  FramePage(ByteBuffer page) {
    this.page = page;
  }

  boolean hasRoomForFrame() {
    return page.capacity() - filled >= Frames.FULL_BYTES;
  }

  /** Where the next frame's data goes. */
  ByteBuffer openFrame() {
    return page.slice(filled + Frames.HEADER_BYTES, Frames.DATA_BYTES);
  }

  void closeFrame(Draft owner, int length) {
    page.putInt(filled, length);
    filled += Frames.HEADER_BYTES + length;
    owners.addLast(owner);
  }

  boolean allSent() {
    return sent == filled;
  }

  int unsentBytes() {
    return filled - sent;
  }

  boolean allSynced() {
    return synced == filled;
  }

  /** Addresses as many unsent frames as fit between the offset and the block's capacity. */
  ByteBuffer sealFor(long block, long offset, long capacity) {
    int start = sent;
    while (sent < filled) {
      int length = page.getInt(sent);
      long at = offset + sent - start;
      if (at + Frames.HEADER_BYTES + length > capacity) {
        break;
      }
      Frames.seal(page, sent, length, block, at);
      sent += Frames.HEADER_BYTES + length;
    }
    return page.slice(start, sent - start);
  }

  /**
   * Hands over the frames that are synced.
   *
   * @param offset where this page's first frame that was not yet synced lies in the block
   * @return where the next such frame lies
   */
  long settle(long offset, long syncedEnd, Sink sink) {
    long at = offset;
    while (synced < sent && at + Frames.HEADER_BYTES + page.getInt(synced) <= syncedEnd) {
      int length = page.getInt(synced);
      sink.accept(owners.removeFirst(), at, length);
      synced += Frames.HEADER_BYTES + length;
      at += Frames.HEADER_BYTES + length;
    }
    return at;
  }

  /** Makes every frame that is not synced unsent again. Their files note where they had gone. */
  void rewind(StrayCopy stray) {
    if (sent > synced) {
      owners.forEach(file -> file.add(stray));
    }
    sent = synced;
  }

  void release() {
    PagePool.giveBack(page);
  }
}
