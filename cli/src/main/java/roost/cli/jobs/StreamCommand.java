package roost.cli.jobs;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.stream.StreamJob;
import roost.stream.StreamSpec;
import roost.stream.StreamSpec.Feed;

/** {@code roost stream}. */
@Command(
    name = "stream",
    description = {
      "Run a job made of shell commands, as Hadoop Streaming does.",
      "Commands read lines on stdin and write 'key TAB value' lines. They run in bash, and a"
          + " failure in any stage of a plain pipeline, a | b | c, fails the attempt. A command with a pipeline"
          + " anywhere else is refused. Pass its data through a file instead."
    },
    footer = {
      "%nExamples:",
      "  roost stream --input /books --output /words --file map.py --file sum.py \\",
      "      --mapper ./map.py --combiner ./sum.py --reducer ./sum.py",
      "  roost stream --input /cohort/vcf --output /stats --whole-file --reduces 0 \\",
      "      --mapper 'bcftools stats \"$1\"'"
    })
public final class StreamCommand implements Callable<Integer> {
  @Mixin JobOptions options = new JobOptions();

  @Option(names = "--mapper", required = true, paramLabel = "CMD", description = "Reads the input.")
  String mapper = "";

  @Option(
      names = "--combiner",
      paramLabel = "CMD",
      description = "Shrinks sorted runs of a map's output before they are shuffled.")
  String combiner = "";

  @Option(
      names = "--reducer",
      paramLabel = "CMD",
      description = "Reads the maps' lines, sorted by key. Without one, those are the output.")
  String reducer = "";

  @Option(
      names = "--file",
      paramLabel = "LOCAL",
      description = "A local file to put in each task's working folder, executable.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--ref",
      paramLabel = "PATH",
      description = "A file in Roost to put in each task's working folder.")
  List<String> references = new ArrayList<>();

  @Option(
      names = "--cmdenv",
      paramLabel = "NAME=VALUE",
      description = "An environment variable for the commands.")
  List<String> environment = new ArrayList<>();

  @Option(
      names = "--per-file",
      description = "Start the mapper anew for each file, named in $mapreduce_map_input_file.")
  boolean perFile;

  @Option(
      names = "--whole-file",
      description = "Run the mapper once on each complete file, as stored: on stdin, and as $1.")
  boolean wholeFile;

  @Override
  public Integer call() throws IOException {
    if (options.inputs.isEmpty()) {
      throw new IllegalArgumentException("Give --input: a file or a tree for the mapper to read");
    }
    boolean mapOnly = options.reduces != null && options.reduces == 0;
    if (mapOnly && !(reducer.isEmpty() && combiner.isEmpty())) {
      System.err.println("With --reduces 0, only the mapper runs.");
    }
    Feed feed = wholeFile ? Feed.WHOLE_FILES : perFile ? Feed.LINES_PER_FILE : Feed.LINES;
    StreamSpec spec = new StreamSpec(mapper, combiner, reducer, feed, mapOnly, environment);
    return options.run(new StreamJob(), "stream", spec.toArgs(), references, files, null);
  }
}
