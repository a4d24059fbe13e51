package roost.client.write;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import roost.client.cluster.Namespace;
import roost.wire.Asker;
import roost.wire.Flights;
import roost.wire.RoostException;
import roost.wire.Threads;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;

/** Lets small files that are closed at the same time share a sync and a commit. Thread-safe. */
final class SmallFiles {
  static final int LARGEST_BYTES = 256 << 10;

  private static final int MOST_FLIGHTS = 6;
  private static final int FILES_PER_FLIGHT = 128;

  /** The audit trail takes more for a folder that is saved in bulk, and leaves their names out. */
  private static final int FILES_PER_COMMAND = 64;

  private record Closing(
      NamedFile described, ByteBuffer content, Asker asker, CompletableFuture<String> saved) {
    String path() {
      return described.getPath();
    }

    void requireWaiting() throws IOException {
      if (saved.isCancelled()) {
        throw new RoostException(ErrorCode.FENCED, "The close of " + path() + " was interrupted");
      }
      asker.requireWaiting();
    }

    boolean isWaiting() {
      try {
        requireWaiting();
        return true;
      } catch (IOException gone) {
        return false;
      }
    }
  }

  /** Those who share one command. If it fails with FENCED, each gets a command of her own. */
  private static final class Closers implements Asker {
    /** A command that is held back more often has a name that others keep changing. */
    private static final int MOST_CHECKS = 4;

    private final List<Closing> files;
    private int checks;

    Closers(List<Closing> files) {
      this.files = files;
    }

    @Override
    public void requireWaiting() throws IOException {
      for (Closing file : files) {
        file.requireWaiting();
      }
    }

    /** Those who still wait need the outcome, and the repeat does no more than the lost try may. */
    @Override
    public void requireWaitingForOutcome() throws IOException {
      for (Closing file : files) {
        if (file.isWaiting()) {
          return;
        }
      }
      requireWaiting();
    }

    @Override
    public void requireConditions() throws IOException {
      if (files.size() > 1 && ++checks > MOST_CHECKS) {
        throw new RoostException(ErrorCode.FENCED, "Others keep changing one of these names");
      }
      for (Asker asker : files.stream().map(Closing::asker).distinct().toList()) {
        asker.requireConditions();
      }
    }
  }

  private final BlockWriter writer;
  private final HedgedWrite hedged;
  private final Flights<Closing> flights =
      new Flights<>(MOST_FLIGHTS, FILES_PER_FLIGHT, (files, makeRoom) -> fly(files));

  SmallFiles(BlockWriter writer, UsualHead usualHead) {
    hedged = new HedgedWrite(usualHead);
    this.writer = writer;
  }

  void save(NamedFile described, byte[] content, Asker asker) throws IOException {
    Closing file =
        new Closing(described, ByteBuffer.wrap(content), asker, new CompletableFuture<>());
    flights.add(file);
    try {
      file.saved().get();
    } catch (InterruptedException e) {
      file.saved().cancel(false);
      Thread.currentThread().interrupt();
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "Interrupted while closing " + file.path() + ", which may be saved");
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RoostException failure
          ? new RoostException(failure.code(), failure.failure().getMessage(), failure)
          : new IOException("Cannot save " + file.path() + ": " + e.getCause(), e.getCause());
    }
  }

  private void fly(List<Closing> files) {
    try (Batch batch = writer.batch()) {
      List<NamedFile> synced = write(batch, files);
      if (files.size() <= FILES_PER_COMMAND) {
        commit(batch, files, synced);
      } else {
        commitBy(FILES_PER_COMMAND, batch, files, synced);
      }
    } catch (IOException | RuntimeException | Error e) {
      files.forEach(file -> file.saved().completeExceptionally(e));
    }
  }

  private List<NamedFile> write(Batch batch, List<Closing> files) throws IOException {
    List<Draft> drafts = hedged.write(batch, files.stream().map(Closing::content).toList());
    List<NamedFile> synced = new ArrayList<>();
    for (int i = 0; i < files.size(); i++) {
      Closing file = files.get(i);
      synced.add(drafts.get(i).named(file.path()).toBuilder().mergeFrom(file.described()).build());
    }
    return synced;
  }

  private static void commit(Batch batch, List<Closing> files, List<NamedFile> synced) {
    try {
      batch.commit(synced, named -> Namespace.create(named, List.of()), new Closers(files));
      files.forEach(file -> file.saved().complete(file.path()));
    } catch (IOException e) {
      boolean ofOneFile =
          e instanceof RoostException refusal
              && (refusal.code() == ErrorCode.ALREADY_EXISTS
                  || refusal.code() == ErrorCode.NOT_FOUND
                  || refusal.code() == ErrorCode.INVALID
                  || refusal.code() == ErrorCode.FENCED
                  || refusal.code() == ErrorCode.DENIED);
      if (ofOneFile && files.size() > 1) {
        // A refused command changed nothing, and one file's name must not fail the others.
        commitBy(1, batch, files, synced);
      } else {
        files.forEach(file -> file.saved().completeExceptionally(e));
      }
    }
  }

  /** Commits the files at once, with so many in each command. */
  private static void commitBy(int each, Batch batch, List<Closing> files, List<NamedFile> synced) {
    List<Runnable> commits = new ArrayList<>();
    for (int from = 0; from < files.size(); from += each) {
      int to = Math.min(from + each, files.size());
      List<Closing> some = files.subList(from, to);
      List<NamedFile> named = synced.subList(from, to);
      commits.add(() -> commit(batch, some, named));
    }
    Threads.runAll(commits);
    for (Closing file : files) {
      if (!file.saved().isDone()) {
        file.saved().completeExceptionally(new IOException("its commit ended without an answer"));
      }
    }
  }
}
