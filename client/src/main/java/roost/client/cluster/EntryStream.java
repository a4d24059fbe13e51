package roost.client.cluster;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.GroupLocation;
import roost.wire.proto.ListPage;
import roost.wire.proto.ListRequest;
import roost.wire.rpc.Exchange;

/**
 * A listing that outlasts its connection, holding one page at a time.
 *
 * <p>A snapshot dies with its stream, so after a break it lists again and skips what it has given.
 * It goes on only if the skipped entries are the same ones: then the whole is the new snapshot.
 */
public final class EntryStream implements AutoCloseable {
  private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(10);
  private static final int MOST_BREAKS_IN_A_ROW = 5;

  private final MetaClient meta;
  private final ListRequest request;
  private final Fingerprint given = new Fingerprint();
  private final List<GroupLocation> locations = new ArrayList<>();
  private @Nullable Exchange exchange;
  private Iterator<Entry> page = Collections.emptyIterator();
  private boolean onLastPage;

  public EntryStream(MetaClient meta, ListRequest request) throws IOException {
    this.meta = meta;
    this.request = request;
    start();
  }

  /** Null after the last entry. */
  public @Nullable Entry next() throws IOException {
    for (int breaks = 0; ; breaks++) {
      try {
        if (breaks > 0) {
          resume();
        }
        Entry entry = receive();
        if (entry != null) {
          given.add(entry);
        }
        return entry;
      } catch (RoostException e) {
        close();
        if (breaks > 0 && e.code() == ErrorCode.NOT_FOUND) {
          throw incomplete("its connection broke, and it was removed meanwhile");
        }
        if (e.code() != ErrorCode.CONNECTION_LOST && e.code() != ErrorCode.NOT_LEADER) {
          throw e;
        }
        if (breaks == MOST_BREAKS_IN_A_ROW) {
          throw incomplete(e.failure().getMessage());
        }
      }
    }
  }

  /** Where the groups live that the entries so far lie in, if extents were asked for. */
  public List<GroupLocation> locations() {
    return locations;
  }

  @Override
  public void close() {
    if (exchange != null) {
      exchange.close();
      exchange = null;
    }
  }

  private void start() throws IOException {
    locations.clear();
    meta.read(
        address -> {
          close();
          exchange = meta.rpc().open(address, MetaMethods.LIST, request, meta.readTimeout(address));
          try {
            turnPage();
          } catch (RoostException e) {
            close();
            throw e;
          }
          return address;
        });
  }

  private void resume() throws IOException {
    start();
    Fingerprint skipped = new Fingerprint();
    while (skipped.count < given.count) {
      Entry entry = receive();
      if (entry == null) {
        break;
      }
      skipped.add(entry);
    }
    if (!skipped.matches(given)) {
      onLastPage = false;
      page = Collections.emptyIterator();
      throw incomplete("its connection broke, and the entries changed meanwhile");
    }
  }

  private @Nullable Entry receive() throws RoostException {
    while (!page.hasNext() && !onLastPage) {
      turnPage();
    }
    return page.hasNext() ? page.next() : null;
  }

  private void turnPage() throws RoostException {
    if (exchange == null) {
      throw incomplete("it is closed");
    }
    ListPage next = exchange.receive(ListPage.parser());
    locations.addAll(next.getLocationsList());
    page = next.getEntriesList().iterator();
    onLastPage = next.getLast();
    exchange.timeout(PAGE_TIMEOUT);
    if (onLastPage) {
      exchange.finish();
    }
  }

  private RoostException incomplete(String reason) {
    return new RoostException(
        ErrorCode.UNAVAILABLE,
        "The listing of " + request.getPath() + " is incomplete: " + reason + ". List it again.");
  }

  /** Two 32-bit checksums with different polynomials, since both run in hardware. */
  private static final class Fingerprint {
    private final CRC32 first = new CRC32();
    private final CRC32C second = new CRC32C();
    private long count;

    void add(Entry entry) {
      byte[] bytes = entry.toByteArray();
      first.update(bytes);
      second.update(bytes);
      count++;
    }

    boolean matches(Fingerprint other) {
      return count == other.count
          && first.getValue() == other.first.getValue()
          && second.getValue() == other.second.getValue();
    }
  }
}
