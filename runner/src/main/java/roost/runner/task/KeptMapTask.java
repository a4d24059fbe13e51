package roost.runner.task;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.FileId;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.StoredSplit;
import roost.runner.input.Adoption;
import roost.runner.input.Cell;
import roost.runner.input.CellLedger;
import roost.shuffle.records.Keys;
import roost.shuffle.records.Origin;
import roost.shuffle.task.Digest;
import roost.wire.KeyRanges;
import roost.wire.proto.CellNotes;
import roost.wire.proto.JobRecord;

/**
 * The map of a {@link Pipeline#keep kept} pipeline. It adopts the cells that earlier jobs have
 * mapped, and maps the others one by one, so that later jobs can adopt those.
 */
final class KeptMapTask<R, K, V> implements Emitter<K, V> {
  private final Attempt attempt;
  private final Pipeline<R, K, V> pipeline;
  private final ShuffleWriter shuffle;
  private final Partitions<K> partitions;
  private final KeyRanges reduced;
  private final CellLedger ledger = new CellLedger();
  private final Bytes heldKey = new Bytes();

  private KeySample sample = new KeySample(0);

  /** A sum over the cells' records and notices, so the same whichever of them are adopted. */
  private long digest;

  private boolean inCell;
  private boolean finishing;

  private KeptMapTask(Attempt attempt, Pipeline<R, K, V> pipeline, ShuffleWriter shuffle) {
    this.attempt = attempt;
    this.pipeline = pipeline;
    this.shuffle = shuffle;
    reduced = new KeyRanges(attempt.job().setup().getJob().getSpec());
    partitions = Partitions.of(pipeline.partitioner(), attempt.job().layout());
  }

  static <R, K, V> void run(Attempt attempt, Pipeline<R, K, V> pipeline) throws IOException {
    JobRecord job = attempt.job().setup().getJob();
    if (attempt.job().layout().isKept()
        && !job.getSpec().getKeptForm().endsWith(" " + pipeline.keptVersion())) {
      throw new BadInputException(
          "This worker maps the job's input otherwise than its submitter's Roost would. Upgrade both to one version, or give --no-reuse.");
    }
    attempt.withholdReferences();
    try (ShuffleWriter shuffle = new ShuffleWriter(attempt)) {
      new KeptMapTask<>(attempt, pipeline, shuffle).run();
    }
  }

  private void run() throws IOException {
    List<Cell> cells = new ArrayList<>();
    for (Cell cell : Cell.ofAll(attempt.splits(), pipeline.input().splittable())) {
      String path = cell.split().getFile().getPath();
      cells.add(cell.withReading(attempt.inputFiles().reading(path, pipeline.input())));
    }
    Adoption adoption = Adoption.find(attempt, cells);
    map(adoption.adopt(attempt, cells, this::repeat));
    sendNotes();
    shuffle.finishKept(digest, adoption.claims(), ledger.cells());
  }

  /** Between cells, since it ends their digests. */
  private void sendNotes() throws IOException {
    Map<Integer, Long> digests = shuffle.takeCellDigests();
    digest += digests.values().stream().mapToLong(Long::longValue).sum();
    for (Map.Entry<Integer, CellNotes> cell : ledger.takeNotes().entrySet()) {
      shuffle.note(
          cell.getKey(),
          cell.getValue().toBuilder().setDigest(digests.getOrDefault(cell.getKey(), 0L)).build());
    }
  }

  /** Counts and posts what mapping the cell did. */
  private void repeat(Cell cell, CellNotes kept) throws IOException {
    report(cell, CellKeys.of(kept));
    digest += kept.getDigest();
    kept.getCountersList()
        .forEach(counter -> attempt.context().count(counter.getName(), counter.getValue()));
    for (ByteString notice : kept.getNoticesList()) {
      send(notice, StoredSplit.fileOf(cell.split()));
    }
    attempt.usage().setReusedInput(attempt.usage().getReusedInput() + cell.bytes());
  }

  private void report(Cell cell, CellKeys keys) {
    keys.draw(attempt.launch().getKeyShare(), ~cell.check(), reduced::contain, attempt.result());
  }

  private void map(List<Cell> cells) throws IOException {
    try (SplitReader<R, K, V> input =
        new SplitReader<>(attempt, pipeline, cells.stream().map(Cell::split).toList())) {
      Mapper<R, K, V> mapper = input.mapper(this);
      attempt.watchCounts(ledger::count);
      inCell = true;
      for (int i = 0; i < cells.size(); i++) {
        Cell cell = cells.get(i);
        shuffle.from(
            cell.isStored() ? ledger.nextNumber() : Origin.NO_CELL,
            StoredSplit.fileOf(cell.split()),
            cell.split().getStart());
        sample = new KeySample(new SplittableRandom(cell.check()).nextLong());
        input.read(i, mapper, this);
        CellKeys sampled = CellKeys.of(sample);
        report(cell, sampled);
        ledger.close(cell, sampled.keys(), sampled.weight());
        if (ledger.holdsManyNotes()) {
          sendNotes();
        }
      }
      inCell = false;
      finishing = true;
      attempt.watchCounts(
          (_, _) -> {
            throw refusal("count after its last split");
          });
      mapper.finish(this);
    }
  }

  @Override
  public void emit(K key, V value) throws IOException {
    if (!inCell) {
      throw refusal("emit outside a split");
    }
    attempt.progress().step();
    // One codec may encode the value into the same buffer.
    Keys.copy(pipeline.keys().encode(key), heldKey);
    int partition = partitions.of(key, heldKey);
    Bytes encodedValue = pipeline.values().encode(value);
    shuffle.add(partition, heldKey, encodedValue);
    sample.add(heldKey, encodedValue);
  }

  @Override
  public void label(long label) {
    shuffle.label(label);
  }

  @Override
  public void post(Bytes notice) throws IOException {
    if (finishing) {
      throw refusal("post after its last split");
    }
    ByteString copy = ByteString.copyFrom(notice.array(), notice.offset(), notice.length());
    if (!inCell || ledger.post(copy)) {
      send(copy, attempt.context().source());
    }
  }

  private void send(ByteString notice, FileId file) throws IOException {
    shuffle.post(notice, file);
    digest += new Digest().add(notice.asReadOnlyByteBuffer()).boundTo(file.block(), file.offset());
  }

  @Override
  public int partitionOf(K key) {
    throw refusal("ask for a key's reducer");
  }

  @Override
  public void emitTo(int partition, K key, V value) {
    throw refusal("choose a reducer");
  }

  private static IllegalStateException refusal(String act) {
    return new IllegalStateException(
        "The mapper of a kept pipeline may not " + act + ": a later job could not repeat that");
  }
}
