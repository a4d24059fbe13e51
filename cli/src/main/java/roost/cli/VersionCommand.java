package roost.cli;

import picocli.CommandLine.Command;

/** {@code roost version}. */
@Command(
    name = "version",
    description = "Print the versions of Roost and of its Java.",
    footer = "%nExample:%n  roost version")
final class VersionCommand implements Runnable {
  @Override
  public void run() {
    System.out.printf(
        "roost %s (Java %s)%n",
        Main.class.getPackage().getImplementationVersion(), Runtime.version());
  }
}
