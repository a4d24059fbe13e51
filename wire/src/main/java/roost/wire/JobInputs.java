package roost.wire;

import java.util.List;
import java.util.stream.Stream;
import roost.wire.proto.JobSpec;

/** The files and trees that a job reads. */
public final class JobInputs {
  private JobInputs() {}

  /** Sorted, so that the order in which they were given changes nothing. */
  public static List<String> of(JobSpec spec) {
    return spec.getInput().isEmpty()
        ? List.of()
        : Stream.concat(Stream.of(spec.getInput()), spec.getMoreInputsList().stream())
            .sorted()
            .toList();
  }
}
