package roost.cli.jobs;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import roost.scan.table.SampleChoice;

/** The options that choose samples. */
final class SampleChoices {
  @Option(
      names = "--keep",
      paramLabel = "PATH",
      description = "Use only the samples that this file in Roost lists, as IID or FID and IID.")
  @Nullable String keep;

  @Option(
      names = "--remove",
      paramLabel = "PATH",
      description = "Leave out the samples that this file in Roost lists.")
  @Nullable String remove;

  SampleChoice choice() {
    return new SampleChoice(keep, remove);
  }
}
