package roost.cli.jobs;

import static roost.cli.options.Usage.refuseIf;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.SizeConverter;
import roost.client.RoostClient;
import roost.client.cluster.RoostPaths;
import roost.each.EachJob;
import roost.each.InputCheck;
import roost.stream.Supervisors;
import roost.wire.proto.Each;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobSpec;

/** {@code roost each}. */
@Command(
    name = "each",
    showEndOfOptionsDelimiterInUsageHelp = true,
    description = {
      "Run a program once for each matching file, on a worker that holds it.",
      "The program finds the file and its siblings in its working folder. What it leaves in out/"
          + " appears under --output. In its arguments, {} is the file's name, {stem} that without"
          + " its suffix, and {path} its path below --input without the suffix. There is no shell."
    },
    footer = {
      "%nExamples:",
      "  roost each --input /c --match '*.bed' --with '{stem}.bim,{stem}.fam' \\",
      "      --output /qc -- plink2 --bfile {stem} --freq --out out/{path}",
      "  roost each --input /c --match '*.vcf.gz' --stdout '{path}.txt' \\",
      "      --output /stats -- bcftools stats {}"
    })
public final class EachCommand implements Callable<Integer> {
  /** Each is part of the job's record, which every worker holds. */
  private static final int MOST_REFERENCES = 20_000;

  @Mixin JobOptions options = new JobOptions();

  @Option(
      names = "--match",
      required = true,
      paramLabel = "GLOB",
      description =
          "A pattern for names, or with a slash for paths below --input. May be repeated.")
  List<String> match = new ArrayList<>();

  @Option(
      names = "--with",
      split = ",",
      paramLabel = "PATTERN",
      description = "Files in the same folder that each run needs, such as {stem}.bim or {}.tbi.")
  List<String> siblings = new ArrayList<>();

  @Option(
      names = "--ref",
      paramLabel = "PATH",
      description = "A file or a folder in Roost to put in each run's working folder.")
  List<String> references = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "LOCAL",
      description = "A local file to put in each run's working folder, executable.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--stdout",
      paramLabel = "PATTERN",
      description = "Save what each run prints under this name, such as {path}.txt.")
  String stdout = "";

  @Option(
      names = "--cmdenv",
      paramLabel = "NAME=VALUE",
      description = "An environment variable for the program.")
  List<String> environment = new ArrayList<>();

  @Option(
      names = "--cpus",
      paramLabel = "N",
      description = "Cores to reserve for each run. Default: 1.")
  int cpus = 1;

  @Option(
      names = "--memory",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "Memory to reserve for each run, such as 8g.")
  long memoryBytes;

  @Option(
      names = "--resume",
      paramLabel = "JOB",
      description =
          "Keep the finished runs of this failed or cancelled job, unless what they were given has changed.")
  @Nullable Long resume;

  @Parameters(arity = "1..*", paramLabel = "PROGRAM ARG", description = "What to run.")
  List<String> command = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    refuseIf(options.inputs.isEmpty(), "Give --input: a folder with the files to run on");
    refuseIf(cpus < 1, "--cpus must be 1 or more, not " + cpus);
    for (int i = 0; i < options.inputs.size(); i++) {
      options.inputs.set(i, RoostPaths.normalize(options.inputs.get(i)));
    }
    JobSpec.Builder spec = options.spec(new EachJob(), "each", List.of()).setEach(each());
    InputCheck.requireSoundTemplates(spec.getEach());
    try (RoostClient client = options.connection.open()) {
      for (String reference : references) {
        addReference(client, RoostPaths.normalize(reference), spec);
      }
      spec.addAllPinned(InputCheck.run(client, spec.build(), files));
      JobRecord job;
      try (Resumption earlier = Resumption.of(client, resume)) {
        earlier.addTo(spec);
        job = options.submission.submit(client, spec.build(), files);
      }
      return options.submission.follow(client, job);
    }
  }

  private Each.Builder each() {
    return Each.newBuilder()
        .addAllMatch(match)
        .addAllSiblings(siblings)
        .addAllCommand(command)
        .setStdout(stdout)
        .putAllEnvironment(Supervisors.variables(environment))
        .setCpus(cpus)
        .setMemoryBytes(memoryBytes);
  }

  private static void addReference(RoostClient client, String path, JobSpec.Builder spec)
      throws IOException {
    int before = spec.getReferencesCount();
    // Unlike a plain listing, this one is refused if a part of the folder is closed to her.
    var _ =
        client.snapshot(
            path,
            true,
            entry -> {
              if (!entry.folder()) {
                spec.addReferences(entry.path());
                spec.addReferenceNames(RoostPaths.below(RoostPaths.parent(path), entry.path()));
              }
              if (spec.getReferencesCount() > MOST_REFERENCES) {
                throw new IllegalArgumentException(
                    "A job's references may have %d files, and %s takes it past that"
                        .formatted(MOST_REFERENCES, path));
              }
              return false;
            });
    refuseIf(spec.getReferencesCount() == before, "The reference " + path + " has no files");
  }
}
