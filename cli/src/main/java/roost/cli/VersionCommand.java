package roost.cli;

import picocli.CommandLine.Command;
import roost.wire.Versions;

/** {@code roost version}. */
@Command(
    name = "version",
    description = "Print the versions of Roost, its Java, its protocol and its stored format.",
    footer = "%nExample:%n  roost version")
final class VersionCommand implements Runnable {
  @Override
  public void run() {
    System.out.printf(
        "roost %s (Java %s, protocol %d, stored format %d)%n",
        Main.class.getPackage().getImplementationVersion(),
        Runtime.version(),
        Versions.protocol(),
        Versions.format());
  }
}
