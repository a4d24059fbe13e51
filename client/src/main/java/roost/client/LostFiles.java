package roost.client;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import roost.client.cluster.EntryStream;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.Health;
import roost.wire.proto.ListRequest;

/** Finds the files that missing blocks make unreadable. */
public final class LostFiles {
  /** A read tries for seconds before it fails, so many run at once. */
  private static final int READS_AT_ONCE = 64;

  public interface Sink {
    void accept(String path) throws IOException;
  }

  private final RoostClient client;
  private final Sink lost;
  private final List<String> doubtful = new ArrayList<>();

  public LostFiles(RoostClient client, Sink lost) {
    this.client = client;
    this.lost = lost;
  }

  public void find(Health health) throws IOException {
    Set<Integer> unheld = Set.copyOf(health.getUnheldGroupsList());
    Set<Integer> unchecked = Set.copyOf(health.getUncheckedGroupsList());
    Set<Long> damaged = Set.copyOf(health.getDamagedEverywhereList());
    ListRequest all =
        ListRequest.newBuilder().setPath("/").setRecursive(true).setWithExtents(true).build();
    try (EntryStream entries = new EntryStream(client.meta(), all)) {
      for (Entry entry = entries.next(); entry != null; entry = entries.next()) {
        List<Long> blocks =
            entry.getData().getExtentsList().stream().map(extent -> extent.getBlock()).toList();
        if (blocks.stream().map(Frames::group).anyMatch(unheld::contains)) {
          lost.accept(entry.getPath());
        } else if (blocks.stream()
            .anyMatch(
                block -> damaged.contains(block) || unchecked.contains(Frames.group(block)))) {
          // The damage may lie in a neighbour's bytes.
          doubtful.add(entry.getPath());
          if (doubtful.size() == READS_AT_ONCE) {
            readDoubtful();
          }
        }
      }
    }
    readDoubtful();
  }

  private void readDoubtful() throws IOException {
    Executor threads = Threads::start;
    List<CompletableFuture<Boolean>> verdicts =
        doubtful.stream()
            .map(path -> CompletableFuture.supplyAsync(() -> isUnreadable(path), threads))
            .toList();
    for (int i = 0; i < verdicts.size(); i++) {
      if (verdicts.get(i).join()) {
        lost.accept(doubtful.get(i));
      }
    }
    doubtful.clear();
  }

  private boolean isUnreadable(String path) {
    try (var in = client.open(path)) {
      in.transferTo(OutputStream.nullOutputStream());
      return false;
    } catch (IOException e) {
      return !(e instanceof RoostException refusal && refusal.code() == ErrorCode.NOT_FOUND);
    }
  }
}
