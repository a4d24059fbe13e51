package roost.each;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import roost.api.Split;
import roost.api.TaskContext;
import roost.runner.attempt.Attempt;
import roost.runner.attempt.InputFiles;
import roost.wire.EachJobs;
import roost.wire.proto.Each;
import roost.wire.proto.FoundInputFile;

/**
 * Records each finished run for {@code --resume}, and finds those of the job that this one resumes.
 * A record lists the run's outputs. Its name is a hash of all that the run was given.
 */
final class RunRecords {
  /** All that the job's runs have in common. */
  private record Setting(String text) {}

  private final Attempt attempt;
  private final String earlier;
  private final Setting setting;

  RunRecords(Attempt attempt, Each job) throws IOException {
    this.attempt = attempt;
    earlier = job.getResumes();
    setting = attempt.context().shared(Setting.class, () -> settingOf(job, attempt.context()));
  }

  private static Setting settingOf(Each job, TaskContext context) throws IOException {
    StringBuilder text = new StringBuilder();
    job.getCommandList().forEach(word -> text.append(word).append('\0'));
    text.append(job.getCommandCount()).append('\0').append(job.getStdout()).append('\0');
    new TreeMap<>(job.getEnvironmentMap())
        .entrySet()
        .forEach(each -> text.append(each).append('\0'));
    List<Path> shipped = new ArrayList<>();
    for (String name : new TreeSet<>(context.referenceNames())) {
      shipped.add(context.reference(name));
      text.append(Fingerprints.ofWhole(name, context.reference(name), context::progress));
    }
    List<String> texts = new ArrayList<>(job.getCommandList());
    texts.addAll(job.getEnvironmentMap().values());
    texts.add(job.getEnvironmentOrDefault("PATH", System.getenv().getOrDefault("PATH", "")));
    Optional<String> versions =
        ProgramVersions.of(texts, shipped, ProgramVersions.PATIENCE, context::progress);
    if (versions.isEmpty()) {
      context.log(
          "roost: a path that the command or its scripts name can't be read on this worker."
              + " The runs go on, but --resume keeps none of them.");
    }
    // No other job's records then match these.
    text.append(versions.orElseGet(() -> UUID.randomUUID().toString()));
    return new Setting(hash(text.toString()));
  }

  /** The record's path in a job's output. A file that has been saved again has another address. */
  String pathOf(RunNames names, List<FoundInputFile> inputs) {
    StringBuilder text = new StringBuilder(setting.text).append(names.relativePath());
    for (FoundInputFile input : inputs) {
      text.append('\0')
          .append(input.getFile().getPath())
          .append('\0')
          .append(InputFiles.address(input));
    }
    return EachJobs.RECORDS + "/" + hash(text.toString());
  }

  void write(String record, Collection<String> outputs) throws IOException {
    byte[] list = String.join("\0", outputs).getBytes(UTF_8);
    attempt.outputFiles().add(record, new ByteArrayInputStream(list));
  }

  /** What the earlier job's run wrote, if it had this record and all of that is still there. */
  Optional<SortedMap<String, Split>> earlierOutputs(String record) throws IOException {
    if (earlier.isEmpty()) {
      return Optional.empty();
    }
    try {
      SortedMap<String, Split> outputs = new TreeMap<>();
      for (String name : new String(open(pinned(record)).readAllBytes(), UTF_8).split("\0", -1)) {
        if (!name.isEmpty()) {
          outputs.put(name, pinned(name));
        }
      }
      return Optional.of(outputs);
    } catch (FileNotFoundException absent) {
      return Optional.empty();
    }
  }

  private Split pinned(String name) throws IOException {
    return attempt.context().pinnedFile(earlier + "/" + name);
  }

  static InputStream open(Split file) {
    return new InputStream() {
      private long position;

      @Override
      public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
      }

      @Override
      public int read(byte[] into, int offset, int length) throws IOException {
        int count = file.read(position, into, offset, length);
        position += count;
        return count == 0 && length > 0 ? -1 : count;
      }
    };
  }

  private static String hash(String text) {
    try {
      return HexFormat.of()
          .formatHex(MessageDigest.getInstance("SHA-256").digest(text.getBytes(UTF_8)), 0, 16);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }
}
