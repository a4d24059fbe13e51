package roost.runner.attempt;

import com.google.protobuf.ByteString;
import java.io.BufferedInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import roost.api.TaskContext;
import roost.client.ReadMeter;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.NamedFile;
import roost.wire.proto.Phase;
import roost.wire.proto.RunnerJob;

/** The side of an attempt that a job's code sees. */
final class AttemptContext implements TaskContext {
  private static final int MOST_NOTE_BYTES = 1 << 20;

  final Attempt attempt;
  final Counters counters = new Counters();
  final ReadMeter openedBytes = new ReadMeter();
  final AtomicLong opens = new AtomicLong();
  volatile ByteString note = ByteString.EMPTY;

  private final RunnerJob setup;
  private final Phase phase;
  private final List<String> inputs;

  AttemptContext(Attempt attempt, List<String> inputs) {
    this.attempt = attempt;
    this.inputs = inputs;
    setup = attempt.job().setup();
    phase = attempt.id().getPhase();
  }

  @Override
  public int task() {
    return attempt.id().getTask();
  }

  @Override
  public int tasks() {
    return switch (phase) {
      case REDUCE -> setup.getReduces();
      case FINISH -> 1;
      default -> setup.getMaps();
    };
  }

  @Override
  public List<String> inputs() {
    return inputs;
  }

  @Override
  public List<String> referenceNames() {
    return setup.getJob().getStagedList().stream()
        .map(NamedFile::getPath)
        .filter(name -> !name.equals(setup.getJob().getSpec().getJar()))
        .toList();
  }

  @Override
  public Path reference(String name) {
    if (!referenceNames().contains(name)) {
      throw new IllegalArgumentException(
          "The job has no reference named %s, only %s. Pass it with --ref."
              .formatted(name, referenceNames()));
    }
    return Path.of(setup.getStagedFolder(), name);
  }

  @Override
  public <T> T shared(Class<T> type, Builder<T> builder) throws IOException {
    return attempt
        .job()
        .shared(
            type,
            () -> {
              try {
                return builder.build();
              } finally {
                // What came of a failed read, a value or an error, must not reach other attempts.
                attempt.faults().check();
              }
            });
  }

  @Override
  public InputStream open(String path) throws IOException {
    opens.incrementAndGet();
    InputStream in;
    try {
      in = attempt.machine().client().open(path, openedBytes);
    } catch (IOException e) {
      if (e instanceof RoostException refusal
          && (refusal.code() == ErrorCode.NOT_FOUND || refusal.code() == ErrorCode.INVALID)) {
        throw new FileNotFoundException(e.getMessage());
      }
      throw attempt.faults().record(e);
    }
    return new BufferedInputStream(attempt.faults().watch(in, _ -> attempt.progress().step()));
  }

  @Override
  public OutputStream output() throws IOException {
    return part("");
  }

  @Override
  public OutputStream output(String folder) throws IOException {
    return part(OutputFiles.checkPath(folder) + "/");
  }

  boolean writesParts() {
    return phase == Phase.REDUCE || (phase == Phase.MAP && setup.getReduces() == 0);
  }

  private OutputStream part(String folder) throws IOException {
    if (!writesParts()) {
      throw new IllegalStateException(
          "Only reducers, and the mappers of a map-only job, have a part of the output");
    }
    return attempt.outputFiles().open(folder + OutputFiles.partName(task(), tasks()));
  }

  @Override
  public Path workFolder() throws IOException {
    return attempt.workFolder();
  }

  @Override
  public void count(String counter, long amount) {
    counters.add(counter, amount);
    attempt.progress().advance();
  }

  @Override
  public void status(String text) {
    attempt.progress().status(text);
  }

  @Override
  public void log(String line) {
    attempt.log().line(line);
  }

  @Override
  public void note(byte[] note) {
    if (note.length > MOST_NOTE_BYTES) {
      throw new IllegalArgumentException("A note may hold 1 MiB, not " + note.length + " bytes");
    }
    this.note = ByteString.copyFrom(note);
  }
}
