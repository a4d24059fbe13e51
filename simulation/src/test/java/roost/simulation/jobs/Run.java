package roost.simulation.jobs;

import static roost.simulation.world.World.MILLI;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import roost.meta.jobs.JobRecords;
import roost.simulation.store.Frame;
import roost.simulation.store.Place;
import roost.simulation.store.Reader;
import roost.simulation.store.Writer;
import roost.simulation.world.RarePath;
import roost.simulation.world.World;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.proto.AttemptEnded;
import roost.wire.proto.AttemptFailure;
import roost.wire.proto.AttemptFailure.Blame;
import roost.wire.proto.AttemptId;
import roost.wire.proto.AttemptProgress;
import roost.wire.proto.Counter;
import roost.wire.proto.Extent;
import roost.wire.proto.FileData;
import roost.wire.proto.InputSplit;
import roost.wire.proto.Launch;
import roost.wire.proto.MapOutputs;
import roost.wire.proto.NamedFile;
import roost.wire.proto.NotePage;
import roost.wire.proto.NotesRequest;
import roost.wire.proto.Phase;
import roost.wire.proto.TaskResult;
import roost.wire.proto.WorkerEvent;
import roost.worker.runners.Runner;

/** One attempt at a task of {@link Sums}: it reads, takes its time, and writes. */
final class Run {
  private static final long PROGRESS_INTERVAL = 500 * MILLI;

  private final Agent agent;
  private final Runner runner;
  private final Launch launch;
  private final AttemptId id;
  private final HostedJob job;
  private final World world;
  private final TaskResult.Builder result;
  private final long nanos;
  private long nanosDone;
  private boolean over;

  Run(Agent agent, Runner runner, Launch launch) {
    this.agent = agent;
    this.runner = runner;
    this.launch = launch;
    id = launch.getAttempt();
    job = agent.jobs.get(id.getJob());
    world = agent.node.world;
    result = TaskResult.newBuilder().setAttempt(id);
    nanos = world.between(10 * MILLI, agent.agents.longestTaskNanos) * (world.chance(0.05) ? 8 : 1);
  }

  void start() {
    if (nanosDone >= nanos) {
      work();
    } else if (!over) {
      AttemptProgress.Builder progress =
          AttemptProgress.newBuilder().setAttempt(id).setFraction((float) nanosDone / nanos);
      agent.supervisor.progressed(runner, id);
      agent.link.send(WorkerEvent.newBuilder().setProgress(progress));
      long step = Math.min(PROGRESS_INTERVAL, nanos - nanosDone);
      nanosDone += step;
      agent.node.after(step, this::start);
    }
  }

  void kill() {
    fail(Blame.CLUSTER, "Killed");
  }

  private void work() {
    switch (id.getPhase()) {
      case SAMPLE -> sample();
      case MAP -> {
        List<InputSplit> splits = Mapping.splitsOf(agent, job, launch);
        if (splits == null) {
          fail(Blame.INVENTORY, "No source gave an inventory");
          return;
        }
        result.setInput(Mapping.inputOf(splits));
        Mapping mapping = new Mapping(agent, job, launch, splits, input(splits));
        Reader.read(agent.machines, agent.meta, mapping.toRead(), read -> map(mapping, read));
      }
      case GATHER -> fetch(records -> write("gathered", records, 1));
      case REDUCE -> withGathered(() -> fetch(this::writePart));
      case JOIN -> join();
      default -> withGathered(this::summarize);
    }
  }

  /** The result's summary is the number in the gatherer's file. */
  private void withGathered(Runnable next) {
    Reader.read(
        agent.machines,
        agent.meta,
        Place.of(launch.getGathered()),
        frames -> {
          if (frames == null) {
            fail(Blame.CLUSTER, "No holder gave what was gathered");
          } else {
            frames.forEach(frame -> result.setSummary(Long.toString(frame.content())));
            next.run();
          }
        });
  }

  private void fetch(LongConsumer next) {
    result.setDigest(launch.getDigest());
    Runnable failure = () -> fail(Blame.CLUSTER, "A home did not deliver");
    new Fetch(agent, job, launch, sum -> sum.ifPresentOrElse(next, failure)).next();
  }

  /** The frames that start in a split. */
  private static List<Place> input(List<InputSplit> splits) {
    List<Place> places = new ArrayList<>();
    for (InputSplit split : splits) {
      long position = 0;
      for (Extent extent : split.getFile().getData().getExtentsList()) {
        long end = position + extent.getLength();
        for (Place place : Place.of(FileData.newBuilder().addExtents(extent).build())) {
          if (split.getStart() <= position && position < split.getEnd()) {
            places.add(place);
          }
          position = Math.min(end, position + Frames.DATA_BYTES);
        }
      }
    }
    return places;
  }

  /** Its keys are random, so that boundaries from another sample would give other parts. */
  private void sample() {
    if (job.setup.getJob().getSpec().getInPieces()) {
      result.getPieceCostBuilder().setNanosPerByte(1e8).setFiles(1);
    }
    for (int i = 0; i < launch.getSplitsCount(); i++) {
      result.addKeysPerSplit(1).addSampledKeys(agent.meta.newId());
    }
    succeed();
  }

  private void map(Mapping mapping, List<Frame> read) {
    if (read == null) {
      fail(Blame.CLUSTER, "No holder gave the input");
    } else if (job.has(Sums.DOOMED)) {
      fail(Blame.TASK, Sums.DOOMED);
    } else {
      result.addCounters(Counter.newBuilder().setName(Sums.RECORDS).setValue(mapping.records()));
      if (job.setup.getReduces() == 0) {
        writePart(read.stream().mapToLong(Sums::value).sum());
      } else {
        // Random too, so that parts which were cut twice would differ.
        result.addSampledKeys(agent.meta.newId()).addKeyWeights(1);
        shuffle(mapping.output(read, job.has(Sums.FICKLE) ? world.random.nextLong(3) : 0));
      }
    }
  }

  private void shuffle(Output output) {
    MapOutputs named = job.home.named();
    if (named != null
        && named.getPlan() == id.getPlan()
        && named.getMapDigestsCount() > 0
        && named.getMapDigests(id.getTask()) != output.end().getDigest()) {
      world.reach(RarePath.MAP_RERUN_GAVE_OTHER_BYTES);
    }
    if (over) {
      world.reach(RarePath.KILLED_ATTEMPT_LEFT_OUTPUT);
    }
    job.hold(output);
    result.setDigest(output.end().getDigest()).setOutput(output.id());
    succeed();
  }

  /** Each attempt's part has another size, so that its note tells the attempts apart. */
  private void writePart(long sum) {
    long size = world.random.nextLong(1, 90_000);
    result.setNote(ByteString.copyFromUtf8(Long.toString(sum + size)));
    write(Sums.partName(job.layout().partOf(id.getTask())), sum, size);
  }

  /** The trailer tells exactly which pieces it was given. */
  private void join() {
    List<Long> sizes =
        launch.getPiecesList().stream().map(piece -> piece.getData().getSize()).toList();
    write(Sums.partName(id.getTask()), Sums.hash(sizes), 1);
  }

  /** The summary tells exactly which parts and totals the finisher was given. */
  private void summarize() {
    List<Long> given = new ArrayList<>();
    NotesRequest.Builder request =
        NotesRequest.newBuilder()
            .setJob(id.getJob())
            .setPhase(job.setup.getReduces() > 0 ? Phase.REDUCE : Phase.MAP);
    NotePage page;
    try {
      page = new JobRecords(agent.meta.service.view()).notes(request.build());
    } catch (RoostException e) {
      fail(Blame.CLUSTER, e.getMessage());
      return;
    }
    page.getNotesList().forEach(note -> given.add(Long.parseLong(note.toStringUtf8())));
    List<Counter> counters = new ArrayList<>(launch.getCountersList());
    counters.addAll(job.setup.getJob().getEarlierStages().getCountersList());
    given.add(counters.stream().mapToLong(Counter::getValue).sum());
    write(Sums.SUMMARY, Sums.hash(given), 1);
  }

  private void write(String name, long content, long size) {
    Writer writer = new Writer(agent.machines, agent.meta, Frame.of(content, size));
    writer.write(
        List.of(),
        data -> {
          writer.close();
          if (data == null) {
            fail(Blame.CLUSTER, "The output could not be written");
          } else {
            result.addFiles(NamedFile.newBuilder().setPath(name).setData(data));
            succeed();
          }
        });
  }

  private void succeed() {
    end(AttemptEnded.newBuilder().setResult(result));
  }

  private void fail(Blame blame, String message) {
    end(
        AttemptEnded.newBuilder()
            .setFailure(AttemptFailure.newBuilder().setBlame(blame).setMessage(message)));
  }

  private void end(AttemptEnded.Builder ended) {
    if (!over) {
      over = true;
      agent.supervisor.ended(runner, ended.setAttempt(id).build());
    }
  }
}
