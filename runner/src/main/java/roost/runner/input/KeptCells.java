package roost.runner.input;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import roost.api.Bytes;
import roost.runner.attempt.Machine;
import roost.runner.attempt.Progress;
import roost.wire.Frames;
import roost.wire.KeptFile;
import roost.wire.KeptFile.Entry;
import roost.wire.proto.Traffic;

/** Those of a task's cells that this machine has kept. Any fault just makes a cell absent. */
final class KeptCells {
  private record Span(long start, long end) {
    Span join(Span other) {
      return new Span(Math.min(start, other.start), Math.max(end, other.end));
    }
  }

  private final Machine machine;
  private final Progress progress;
  private final Consumer<String> log;
  private final Map<Integer, Entry> byIndex = new HashMap<>();

  /** What the task needs of each file, which is read in one go. */
  private final Map<KeptFile, Span> spans = new HashMap<>();

  private @Nullable KeptFile loadedFile;
  private byte[] loaded = {};

  KeptCells(Machine machine, Progress progress, Consumer<String> log) {
    this.machine = machine;
    this.progress = progress;
    this.log = log;
  }

  void find(String form, List<Cell> cells) {
    Map<Long, NavigableMap<Long, Integer>> wanted = new HashMap<>();
    for (int i = 0; i < cells.size(); i++) {
      wanted
          .computeIfAbsent(cells.get(i).block(), _ -> new TreeMap<>())
          .put(cells.get(i).offset(), i);
    }
    for (int group : wanted.keySet().stream().map(Frames::group).distinct().toList()) {
      for (KeptFile file : KeptFile.list(machine.folder(), group)) {
        NavigableMap<Long, Integer> indexes = wanted.get(file.block());
        Long next = indexes == null ? null : indexes.ceilingKey(file.first());
        if (indexes != null
            && next != null
            && next <= file.last()
            && file.form() == form.hashCode()) {
          for (Entry entry : entriesOf(file)) {
            Integer index = indexes.get(entry.cell().getOffset());
            if (index != null
                && entry.form().equals(form)
                && entry.cell().getSource() == cells.get(index).source()) {
              byIndex.put(index, entry);
              spans.merge(file, new Span(entry.position(), entry.end()), Span::join);
            }
          }
        }
      }
    }
  }

  private List<Entry> entriesOf(KeptFile file) {
    try {
      List<Entry> entries = file.entries();
      charge(file, new Span(0, entries.isEmpty() ? 0 : entries.getFirst().position()));
      return entries;
    } catch (IOException e) {
      discard(file, e.toString());
      return List.of();
    }
  }

  boolean has(int index) {
    return byIndex.containsKey(index);
  }

  /** A cell's checked content, valid until the next call. */
  @Nullable Bytes read(int index) {
    Entry entry = byIndex.get(index);
    Span span = entry == null ? null : spans.get(entry.file());
    if (entry == null || span == null) {
      return null;
    }
    KeptFile file = entry.file();
    try {
      if (!file.equals(loadedFile)) {
        charge(file, span);
        loaded = file.read(span.start, span.end);
        loadedFile = file;
      }
    } catch (IOException e) {
      discard(file, e.toString());
      return null;
    }
    if (!entry.isSoundIn(loaded, span.start)) {
      discard(file, "a cell fails its checksum");
      return null;
    }
    return new Bytes().set(loaded, (int) (entry.position() - span.start), entry.cell().getLength());
  }

  private void charge(KeptFile file, Span span) {
    machine
        .throttle()
        .on(file.path())
        .disk(Traffic.FOREGROUND, file.id(), span.start, span.end - span.start);
    progress.advance();
  }

  /** The worker replaces the file once it is offered those cells again. */
  private void discard(KeptFile file, String cause) {
    spans.remove(file);
    log.accept("Reading the input in place of " + file.path() + ": " + cause);
  }
}
