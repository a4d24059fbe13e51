package roost.client.tree;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LocalDraftTest {
  @TempDir Path folder;
  private final CyclicBarrier together = new CyclicBarrier(2);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ofTwoDraftsForOneNameExactlyOneGetsItAndIsNeverSeenEmpty(boolean hardLinks)
      throws Exception {
    try (ExecutorService threads = Executors.newFixedThreadPool(2)) {
      for (int round = 0; round < 2000; round++) {
        Path target = folder.resolve("f" + round);
        Future<Boolean> first = threads.submit(publishing("first", target, hardLinks));
        Future<Boolean> second = threads.submit(publishing("second", target, hardLinks));
        while (!first.isDone() || !second.isDone()) {
          assertThat(Files.exists(target) && Files.size(target) == 0).isFalse();
        }
        assertThat(first.get()).isNotEqualTo(second.get());
        assertThat(target).hasContent(first.get() ? "first" : "second");
      }
    }
  }

  @Test
  void aDurableFileIsSyncedUnderItsDraftsNameAndThenItsFolder(@TempDir Path other)
      throws IOException {
    Path draft = Files.writeString(folder.resolve("draft"), "rows");
    Path events = other.resolve("syncs.jfr");

    try (Recording syncs = new Recording()) {
      syncs.enable("jdk.FileForce").withoutThreshold();
      syncs.start();
      LocalDraft.publishDurably(draft, folder.resolve("export"));
      syncs.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .containsSubsequence(draft.toString(), folder.toString());
  }

  private Callable<Boolean> publishing(String text, Path target, boolean hardLinks)
      throws IOException {
    Path draft = Files.writeString(folder.resolve(text), text);
    return () -> {
      together.await();
      try {
        if (hardLinks) {
          LocalDraft.publish(draft, target);
        } else {
          LocalDraft.renameIfFree(draft, target);
        }
        return true;
      } catch (FileAlreadyExistsException e) {
        return false;
      }
    };
  }
}
