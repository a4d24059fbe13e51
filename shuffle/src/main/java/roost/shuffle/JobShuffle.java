package roost.shuffle;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import roost.shuffle.files.ShuffleFolder;
import roost.shuffle.home.Excerpts;
import roost.shuffle.home.JobHome;
import roost.shuffle.home.Lots;
import roost.shuffle.kept.KeptSearch;
import roost.shuffle.kept.KeptShuffle;
import roost.shuffle.kept.NotesRelay;
import roost.shuffle.source.JobLog;
import roost.shuffle.source.JobSource;
import roost.shuffle.source.Shelf;
import roost.shuffle.streams.Pulse;
import roost.shuffle.streams.Uplink;
import roost.wire.JobTrust;
import roost.wire.KeyRanges;
import roost.wire.Layout;
import roost.wire.RoostException;
import roost.wire.Runs;
import roost.wire.methods.ShuffleMethods;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FindKept;
import roost.wire.proto.FoundKept;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSetup;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.OutputsMissing;
import roost.wire.proto.PartitionHome;
import roost.wire.proto.PartitionSizes;
import roost.wire.proto.Priority;
import roost.wire.proto.ReadNotes;
import roost.wire.proto.ReadPartition;
import roost.wire.proto.SectionPiece;
import roost.wire.proto.SpaceUse;
import roost.wire.proto.WorkerEvent;
import roost.wire.proto.WorkerInfo;
import roost.wire.rpc.Exchange;
import roost.wire.rpc.Rpc;

/** One job's part of a worker's shuffle. Orders do no I/O. Thread-safe. */
public final class JobShuffle implements AutoCloseable {

  /** The job's maps wait for that, and on a slow disk they would wait long. */
  private static final Duration LONGEST_VERIFYING = Duration.ofSeconds(1);

  /** What there is once the job's layout is known. */
  private record Parts(
      JobSource source, JobHome home, List<Lots> scratchLots, @Nullable KeptShuffle kept) {}

  private final long id;
  private final Services services;
  private final Consumer<WorkerEvent> scheduler;
  private final Runnable onClose;
  private final ShuffleFolder scratch;
  private final Uplink uplink;
  private final Readers readers;
  private final NotesRelay notes;
  private volatile JobSetup setup = JobSetup.getDefaultInstance();
  private volatile @Nullable Parts parts;
  private @Nullable MapOutputs named;
  private boolean hadMappers;
  private volatile long keptBytesBefore;
  private final AtomicLong verifiedBytes = new AtomicLong();

  JobShuffle(
      long id,
      Services services,
      ShuffleFolder scratch,
      Consumer<WorkerEvent> scheduler,
      Runnable onClose) {
    this.id = id;
    this.services = services;
    this.scratch = scratch;
    this.scheduler = scheduler;
    this.onClose = onClose;
    readers = new Readers(services.rpc());
    notes = new NotesRelay(services.rpc(), services.self().getRack());
    uplink = new Uplink(services.self().getRack(), services.throttle());
  }

  public synchronized void setUp(JobSetup setup) {
    JobRecord job = setup.getJob();
    if (setup.getReduces() == 0 || (job.getSpec().getRangePartitioned() && !job.hasBoundaries())) {
      return;
    }
    Layout layout = new Layout(job, setup.getReduces());
    Parts known = parts != null ? parts : open(job, layout);
    parts = known;
    this.setup = setup;
    hadMappers |= setup.getMappersCount() > 0;
    Set<Integer> own = new HashSet<>();
    Set<Integer> elsewhere = new HashSet<>();
    for (PartitionHome home : setup.getHomesList()) {
      boolean here = home.getWorker().getName().equals(services.self().getName());
      (here ? own : elsewhere).addAll(home.getPartitionsList());
    }
    known.source.expect(own.size() + elsewhere.size(), setup.getMappersCount());
    known.home.assign(layout, own, elsewhere, setup.getMappersList());
    if (named != null) {
      name(known, named);
    }
  }

  private Parts open(JobRecord job, Layout layout) {
    Lots records = new Lots(scratch, services.memory());
    Lots notices = new Lots(scratch, services.memory());
    KeptShuffle kept =
        layout.isKept()
            ? services.kept().acquire(JobTrust.keptForm(job), job.getBoundaries().getKept())
            : null;
    keptBytesBefore = kept == null ? 0 : kept.folder().bytes();
    if (kept != null && job.hasKeptInput()) {
      kept.continueSeries(Runs.jobOf(job.getId()), job.getKeptInput());
    }
    JobSource source =
        kept == null
            ? new JobSource(
                services.outputs(),
                new Shelf(scratch, Shelf.NO_NOTICES),
                scratch,
                layout.notes(),
                (_, _) -> false)
            : new JobSource(services.outputs(), kept.shelf(), scratch, layout.notes(), kept::keep);
    JobHome.Shelves shelves =
        kept == null
            ? new JobHome.Shelves(records, () -> true, notices, layout.notices())
            : new JobHome.Shelves(kept.lots(), kept::hasOneJob, notices, layout.notices());
    JobHome.Listener listener =
        new JobHome.Listener() {
          @Override
          public void send(WorkerEvent event) {
            scheduler.accept(event);
          }

          @Override
          public void adopted(Set<Long> outputs) {
            if (kept != null) {
              kept.adopted(outputs);
            }
          }
        };
    Excerpts.Search search =
        () -> KeptSearch.sourcesOf(job.getBoundaries().getKept().getId(), services.meta());
    Excerpts excerpts = new Excerpts(job, shelves, search, services.puller(), uplink);
    return new Parts(
        source,
        new JobHome(id, layout, services.puller(), uplink, shelves, excerpts, listener),
        List.of(records, notices),
        kept);
  }

  /** Takes the scheduler's word on which output of each map counts. */
  public synchronized void sources(MapOutputs outputs) {
    named = outputs;
    Parts known = parts;
    if (known != null) {
      name(known, outputs);
      // While a map runs again, an output that is not named may yet be.
      boolean rerunning =
          outputs.getOutline().getRerunning() || outputs.getSourcesList().contains(-1);
      if (!outputs.getRecalled() && !rerunning) {
        known.source.dropAllBut(
            Set.copyOf(
                outputs.hasOutline()
                    ? outputs.getOutline().getOwnList()
                    : outputs.getOutputsList()));
      }
    }
  }

  private static void name(Parts parts, MapOutputs outputs) {
    parts.home.name(outputs);
    if (!outputs.getRecalled()) {
      parts.source.outputsNamed();
    }
  }

  /** Takes the scheduler's word on which of this worker's outputs later jobs may adopt. */
  public void keep(List<Long> outputs) {
    Parts known = parts;
    if (known != null) {
      outputs.forEach(known.source::accepted);
    }
  }

  /** Tells a new scheduler which partitions are ready. */
  public void reportAgain() {
    Parts known = parts;
    if (known != null) {
      known.home.reportAgain();
    }
  }

  /** How much a map should gather before it hands it over. */
  public int batchBytes() {
    return services.batchBytes();
  }

  public boolean holds(long output) {
    return services.outputs().get(output) != null;
  }

  public List<Integer> homePartitions() {
    Parts known = parts;
    return known == null ? List.of() : known.home.partitions().stream().sorted().toList();
  }

  /** What the job's map output takes of the disks. */
  public SpaceUse.Builder use() {
    Parts known = parts;
    long kept = known == null || known.kept == null ? 0 : known.kept.folder().bytes();
    return SpaceUse.newBuilder()
        .setShuffleBytes(scratch.bytes())
        .setKeptBytes(Math.max(0, kept - keptBytesBefore));
  }

  public PartitionSizes sizes() {
    Parts known = parts;
    PartitionSizes.Builder sizes = PartitionSizes.newBuilder().setJob(id);
    if (known != null) {
      sizes.addAllMappedBytes(known.source.mappedBytes()).putAllRunBytes(known.home.runBytes());
    }
    return sizes.build();
  }

  /** What has come from other racks since the last call. */
  public long takeCrossRackBytes() {
    return uplink.takeReceived();
  }

  Priority priority() {
    return setup.getJob().getSpec().getPriority();
  }

  /**
   * Whether to read so much kept output, only to find damage early. A job over a few keys would
   * read far more for that than for its answer.
   */
  boolean mayVerify(long bytes) {
    long most = services.throttle().bytesIn(LONGEST_VERIFYING);
    return !KeyRanges.isFollowUp(setup.getJob().getSpec())
        && (most == 0 || verifiedBytes.addAndGet(bytes) <= most);
  }

  @Nullable JobLog log() {
    Parts known = parts;
    return known == null ? null : known.source.log();
  }

  void put(long output, Exchange runner) throws IOException, InterruptedException {
    if (setup.getMaps() > services.mostMaps()) {
      throw new RoostException(
          ErrorCode.INVALID,
          "%s has memory for the shuffle of %,d maps, not %,d. Lower --maps, or raise its --memory."
              .formatted(services.self().getName(), services.mostMaps(), setup.getMaps()));
    }
    parts().source.put(output, runner);
  }

  /** A task chooses neither the shuffle, nor the addresses that this worker calls. */
  FoundKept findKept(FindKept request) {
    JobSetup known = setup;
    Set<String> wanted =
        request.getSourcesList().stream().map(WorkerInfo::getName).collect(Collectors.toSet());
    FindKept.Builder own =
        request.toBuilder()
            .setShuffle(known.getJob().getBoundaries().getKept().getId())
            .clearSources();
    known.getMappersList().stream()
        .filter(mapper -> wanted.contains(mapper.getName()))
        .forEach(own::addSources);
    return KeptSearch.ask(services.rpc(), own.build());
  }

  void readNotes(ReadNotes request, Exchange runner) throws RoostException {
    JobSetup known = setup;
    WorkerInfo source =
        known.getMappersList().stream()
            .filter(mapper -> mapper.getName().equals(request.getSource()))
            .findFirst()
            .orElseThrow(() -> new RoostException(ErrorCode.UNAVAILABLE, "That source has gone"));
    notes.relay(request, new Layout(known.getJob(), known.getReduces()).notes(), source, runner);
  }

  /** Serves a partition from here, or passes it on from its home if a runner asks. */
  void read(ReadPartition request, Exchange reader, boolean passOn)
      throws IOException, InterruptedException {
    WorkerInfo home =
        setup.getHomesList().stream()
            .filter(each -> each.getPartitionsList().contains(request.getPartition()))
            .map(PartitionHome::getWorker)
            .findFirst()
            .orElse(services.self());
    try (Closeable _ = readers.watch(reader, passOn ? "" : request.getAddress());
        Pulse _ = Pulse.start(reader, SectionPiece.getDefaultInstance())) {
      if (!passOn) {
        // So that no failure here looks like a cut.
        reader.send(SectionPiece.getDefaultInstance());
      }
      if (passOn && !home.getName().equals(services.self().getName())) {
        relay(request, home, reader);
      } else {
        parts()
            .home
            .read(
                request,
                (piece, bytes) -> {
                  uplink.send(request.getRack(), bytes.remaining());
                  reader.send(piece, bytes);
                });
      }
    }
    reader.send(SectionPiece.newBuilder().setLast(true).build());
  }

  private void relay(ReadPartition request, WorkerInfo home, Exchange reader)
      throws RoostException {
    ReadPartition fromHere =
        request.toBuilder()
            .setRack(services.self().getRack())
            .setAddress(services.self().getAddress())
            .build();
    boolean answered = false;
    try (Exchange source =
        services
            .rpc()
            .open(home.getAddress(), ShuffleMethods.READ_SECTION, fromHere, Rpc.SILENCE)) {
      for (SectionPiece piece = source.receive(SectionPiece.parser());
          !piece.getLast();
          piece = source.receive(SectionPiece.parser())) {
        answered = true;
        byte[] bytes = source.readPayload();
        uplink.received(home.getRack(), bytes.length);
        reader.send(piece, ByteBuffer.wrap(bytes));
      }
      source.finish();
    } catch (RoostException e) {
      if (!answered) {
        OutputsMissing.Builder report =
            OutputsMissing.newBuilder().setJob(id).setSource(home.getName()).setUnreachable(true);
        scheduler.accept(WorkerEvent.newBuilder().setOutputsMissing(report).build());
      }
      throw e;
    }
  }

  private Parts parts() throws RoostException {
    Parts known = parts;
    if (known == null) {
      throw new RoostException(ErrorCode.UNAVAILABLE, "Job " + id + " has no shuffle yet");
    }
    return known;
  }

  @Override
  public synchronized void close() {
    onClose.run();
    readers.close();
    Parts known = parts;
    if (known == null) {
      return;
    }
    known.home.close();
    known.source.close();
    known.scratchLots.forEach(Lots::discardAll);
    if (known.kept != null && hadMappers) {
      services.kept().release(known.kept);
    } else if (known.kept != null) {
      services.kept().releaseUnchanged(known.kept);
    }
    scratch.deleteSoon();
  }
}
