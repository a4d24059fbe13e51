package roost.cli.nodes;

import java.io.IOException;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.options.ConfOption;
import roost.client.ClientConfig;
import roost.web.Tokens;
import roost.web.WebAddresses;

/** {@code roost token}. */
@Command(
    name = "token",
    description = {
      "Print a token to sign in to the web page with, good for a day.",
      "It shows files' names and jobs' logs, but can't read a file or change anything."
    },
    footer = "%nExample:%n  roost token%n  (umask 077; roost token --metrics > roost.token)")
public final class TokenCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Option(
      names = "--metrics",
      description = "A token that opens only /metrics and /health, and does not expire.")
  boolean metrics;

  @Override
  public Integer call() throws IOException {
    ClientConfig config = conf.config();
    Tokens.Scope scope = metrics ? Tokens.Scope.METRICS : Tokens.Scope.PAGE;
    System.out.println(Tokens.issue(config.credential(), scope, Instant.now()));
    System.err.println("It works at any of these:");
    for (String address : config.metaAddresses()) {
      System.err.println(
          "  " + WebAddresses.url(address, config.tls()) + (metrics ? "metrics" : ""));
    }
    return 0;
  }
}
