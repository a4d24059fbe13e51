package roost.client.read;

import java.util.ArrayList;
import java.util.List;
import roost.client.FileRange;
import roost.wire.Frames;
import roost.wire.proto.Extent;

/** Cuts the frames of a list of ranges into pages, in reading order. Does no I/O. */
final class ScanPlan {
  final List<Page> pages = new ArrayList<>();
  private final int[] firstPage;
  private final int[] lastPage;

  ScanPlan(List<FileRange> ranges) {
    firstPage = new int[ranges.size()];
    lastPage = new int[ranges.size()];
    for (int i = 0; i < ranges.size(); i++) {
      firstPage[i] = add(ranges.get(i));
      lastPage[i] = pages.size() - 1;
    }
  }

  /** The page in which the range starts. For an empty range, an earlier one or -1. */
  int firstPage(int range) {
    return firstPage[range];
  }

  int lastPage(int range) {
    return lastPage[range];
  }

  private int add(FileRange range) {
    int first = -1;
    long extentStart = 0;
    for (int index = 0; index < range.data().getExtentsCount(); index++) {
      Extent extent = range.data().getExtents(index);
      long from = Math.max(range.start() - extentStart, 0);
      long to = Math.min(range.end() - extentStart, extent.getLength());
      if (from < to) {
        long end = Frames.storedEnd(extent);
        long lastFrame = Frames.frameOffset(extent, to - 1);
        for (long at = Frames.frameOffset(extent, from); at <= lastFrame; at += Frames.FULL_BYTES) {
          addFrame(extent.getBlock(), at, Math.min(at + Frames.FULL_BYTES, end));
          pages.get(pages.size() - 1).addTicket(range.data(), index);
          first = first < 0 ? pages.size() - 1 : first;
        }
      }
      extentStart += extent.getLength();
    }
    return first;
  }

  private void addFrame(long block, long start, long end) {
    if (!pages.isEmpty()) {
      Page page = pages.get(pages.size() - 1);
      if (page.holds(block, start)) {
        return;
      }
      if (page.leadsTo(block, start) && end - page.start <= PagePool.PAGE_BYTES) {
        Page.append(page.runs, new Page.Run(start, end));
        return;
      }
    }
    pages.add(new Page(block, start, end));
  }
}
