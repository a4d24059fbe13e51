package roost.cli.access;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import roost.cli.ConfOption;
import roost.client.ClientConfig;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.proto.ErrorCode;

/** {@code roost credential}. */
@Command(
    name = "credential",
    description = {
      "Write a client file for an analyst, who can use files and jobs but not change the cluster.",
      "'roost withdraw' voids it."
    },
    footer = "%nExample:%n  roost credential alice alice.conf --conf admin.conf")
public final class CredentialCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(index = "0", paramLabel = "NAME", description = "The analyst's name, in lower case.")
  String name = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The new file.")
  Path file = Path.of("");

  @Override
  public Integer call() throws IOException {
    ClientConfig config = conf.config();
    Credential issuer = config.credential();
    if (!issuer.role().covers(Role.ADMIN)) {
      throw new RoostException(
          ErrorCode.DENIED, "Only an admin can issue credentials, and this is '" + issuer + "'");
    }
    Credential issued = issuer.issue(Credential.analyst(name)).orElseThrow();
    SecretFiles.create(file, config.with(issued).secretText());
    System.err.printf("Wrote %s. Give it to %s alone, who names it in ROOST_CONF.%n", file, name);
    return 0;
  }
}
