package roost.runner.imports;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.TaskContext;
import roost.client.tree.ImportEntry;
import roost.client.tree.TreeImport;
import roost.runner.attempt.Attempt;
import roost.runner.imports.ImportOrder.Flag;

/**
 * The import's map, which lists the source and deals its new files out. Those pairs have one key,
 * so a reducer gets them in the order of dealing. For --delete, the source's files and the stored
 * ones meet under digests of their names.
 */
final class Deal implements Mapper<Bytes, Bytes, Finding> {
  private final Bytes key = new Bytes();
  private final ImportOrder order;
  private final Attempt attempt;
  private long newFiles;
  private long newBytes;
  private long replacedFiles;
  private int nextForProblems;
  private volatile boolean dealtAny;

  Deal(ImportOrder order, Attempt attempt) {
    this.order = order;
    this.attempt = attempt;
  }

  @Override
  public void map(Bytes record, Emitter<Bytes, Finding> out) {
    throw new IllegalArgumentException("An import takes no input from Roost");
  }

  @Override
  public void finish(Emitter<Bytes, Finding> out) throws IOException {
    TaskContext context = attempt.context();
    try (TaskProgress progress = new TaskProgress(attempt, order, problem -> pass(problem, out))) {
      progress.run(
          importer -> {
            requireAll(importer.absentAmong(order.excluded()));
            importer.leaveForLater(order.unfinished());
            importer.countSince(attempt.id().getJob());
            Set<String> excluded =
                importer.deal(
                    attempt.id().getJob(), order.reduces(), order.excluded(), shares(out));
            if (!dealtAny) {
              importer.makeTarget(attempt.id().getJob());
            }
            if (order.has(Flag.DELETE) && progress.filesFound() > 0) {
              importer
                  .vanished()
                  .list(
                      excluded, (key, path, tag) -> tell(key, new Finding.Stored(path, tag), out));
            } else if (order.has(Flag.DELETE)) {
              pass(order.source() + ": it has no files, so --delete removed nothing", out);
            }
          });
      context.count(ImportJob.FILES_FOUND, progress.filesFound());
    }
    context.count(ImportJob.FILES_NEW, newFiles);
    context.count(ImportJob.BYTES_NEW, newBytes);
    if (replacedFiles > 0) {
      context.count(ImportJob.FILES_CHANGED, replacedFiles);
    }
  }

  /** A slip in a name would let in what it is meant to keep out. */
  private void requireAll(List<Path> absent) throws BadInputException {
    if (!absent.isEmpty()) {
      throw new BadInputException(
          "Excluded, but not in %s: %s. Nothing was copied. Correct or drop each exclusion."
              .formatted(
                  order.source(), absent.stream().map(Path::toString).collect(joining(", "))));
    }
  }

  private synchronized void tell(long tag, Finding finding, Emitter<Bytes, Finding> out)
      throws IOException {
    out.emit(Bytes.of(ByteBuffer.allocate(Long.BYTES).putLong(tag).array()), finding);
  }

  private TreeImport.Shares shares(Emitter<Bytes, Finding> out) {
    return new TreeImport.Shares() {
      @Override
      public void add(int share, ImportEntry entry) throws IOException {
        hand(share, new Finding.Missing(entry), out);
        newFiles += entry.folder() ? 0 : 1;
        newBytes += entry.size();
      }

      @Override
      public void addChanged(int share, ImportEntry entry) throws IOException {
        hand(share, new Finding.Changed(entry), out);
      }

      @Override
      public void wasStored(ImportEntry entry, boolean replaced) {
        if (replaced) {
          replacedFiles++;
        } else {
          newFiles++;
          newBytes += entry.size();
        }
      }

      @Override
      public void found(long tag) throws IOException {
        if (order.has(Flag.DELETE)) {
          tell(tag, new Finding.Present(), out);
        }
      }

      @Override
      public void addUndated(int share, ImportEntry entry) throws IOException {
        hand(share, new Finding.Missing(entry), out);
      }
    };
  }

  /** Neighbouring reducers share a worker, and neighbouring shares must not. */
  private synchronized void hand(int share, Finding finding, Emitter<Bytes, Finding> out)
      throws IOException {
    int reducer = share % order.workers() * ImportJob.SHARES_PER_WORKER + share / order.workers();
    out.emitTo(reducer, key, finding);
    dealtAny = true;
  }

  private synchronized void pass(String problem, Emitter<Bytes, Finding> out) throws IOException {
    out.emitTo(nextForProblems, key, new Finding.Problem(problem));
    nextForProblems = (nextForProblems + 1) % order.reduces();
  }
}
