package roost.cli.nodes;

import java.util.List;
import picocli.CommandLine.Option;
import roost.throttle.Throttle;

/** Slows a worker's disk and its rack's uplink, to stand in for real ones in tests. */
public final class ThrottleOptions {
  @Option(
      names = "--disk-mib-s",
      paramLabel = "N",
      description = "Cap each worker's disk, reads and writes together. Default: 0, which is off.")
  double diskMibS;

  @Option(
      names = "--disk-seek-ms",
      paramLabel = "N",
      description = "Charge this for each disk access that is not sequential.")
  double seekMillis;

  @Option(
      names = "--uplink-mib-s",
      paramLabel = "N",
      description = "Cap each rack's traffic with other racks, each way.")
  double uplinkMibS;

  public Throttle.Limits limits() {
    return new Throttle.Limits(diskMibS, seekMillis, uplinkMibS);
  }

  public List<String> arguments() {
    return List.of(
        "--disk-mib-s=" + diskMibS, "--disk-seek-ms=" + seekMillis, "--uplink-mib-s=" + uplinkMibS);
  }
}
