package roost.cli.access;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.options.ConfOption;
import roost.client.Access;
import roost.client.ClientConfig;
import roost.wire.MetaClient;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Role;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Rpc;

/** {@code roost credential}. */
@Command(
    name = "credential",
    description = {
      "Write a client file for an analyst, who can use files and jobs but not change the cluster.",
      "'roost withdraw' voids it, and --rotate replaces it."
    },
    footer = {
      "%nExamples:",
      "  roost credential alice alice.conf --conf admin.conf",
      "  roost credential alice new.conf --rotate --conf admin.conf"
    })
public final class CredentialCommand implements Callable<Integer> {
  private static final int LOGGED_SINCE_FORMAT = 7;
  private static final int CONNECT_MILLIS = 5000;

  @Mixin ConfOption conf = new ConfOption();

  @Parameters(index = "0", paramLabel = "NAME", description = "The analyst's name, in lower case.")
  String name = "";

  @Parameters(index = "1", paramLabel = "FILE", description = "The new file.")
  Path file = Path.of("");

  @Option(
      names = "--rotate",
      description =
          "End all her earlier files, with their tokens and S3 keys. She keeps her data and"
              + " rights, and is let in again if she was withdrawn.")
  boolean rotate;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClientConfig config = conf.config();
    Credential issuer = config.credential();
    if (!issuer.role().covers(Role.ADMIN)) {
      throw new RoostException(
          ErrorCode.DENIED, "Only an admin can issue credentials, and this is '" + issuer + "'");
    }
    Credential first = issuer.issue(Credential.analyst(name)).orElseThrow();
    // Before a rotation ends the old one, it must be sure that the new one has a place.
    SecretFiles.create(file, "");
    boolean written = false;
    try {
      ClientConfig hers =
          rotate || config.metaAddresses().stream().anyMatch(CredentialCommand::mayListen)
              ? fromCluster(config, first)
              : unchecked(config.with(first));
      Files.writeString(file, hers.secretText(), StandardOpenOption.WRITE, StandardOpenOption.SYNC);
      written = true;
    } finally {
      if (!written) {
        Files.deleteIfExists(file);
      }
    }
    System.err.printf("Wrote %s. Give it to %s alone, who names it in ROOST_CONF.%n", file, name);
    return 0;
  }

  private ClientConfig fromCluster(ClientConfig config, Credential first)
      throws IOException, InterruptedException {
    Credential issued =
        conf.onMeta(
            meta ->
                rotate || logsCredentials(meta)
                    ? new Access(meta).issue(name, rotate)
                    : unaudited(first));
    if (rotate) {
      System.err.printf("All earlier credentials of %s have ended.%n", name);
    }
    ClientConfig hers = config.with(issued);
    requireAccepted(hers);
    return hers;
  }

  private static boolean logsCredentials(MetaClient meta) throws IOException {
    return meta.call(UpgradeMethods.STATE, Empty.getDefaultInstance()).getActiveFormat()
        >= LOGGED_SINCE_FORMAT;
  }

  private static Credential unaudited(Credential first) {
    System.err.println("The audit trail records no credential until `roost upgrade finish`.");
    return first;
  }

  /** The log doesn't know whom the nodes' own files withdraw. */
  private void requireAccepted(ClientConfig hers) throws IOException {
    try (Rpc rpc = hers.rpc()) {
      var _ = new Access(new MetaClient(rpc, hers.metaAddresses())).people();
    } catch (RoostException e) {
      String advice =
          e.code() == ErrorCode.DENIED
              ? "Either another rotation has just replaced it, or she is withdrawn, by `roost withdraw` or under 'withdrawn' in node.conf"
              : e.getMessage();
      // The other codes promise that nothing changed.
      throw new RoostException(
          rotate ? ErrorCode.INTERNAL : e.code(),
          "No file was written, since the new credential of %s doesn't work. %s"
              .formatted(name, advice),
          e);
    }
  }

  /** Client files may be made before a cluster's first start. */
  private ClientConfig unchecked(ClientConfig hers) {
    System.err.printf(
        "Warning: the cluster isn't running, so this is neither checked nor audited. The file won't work if %s was ever given --rotate, or is withdrawn.%n",
        name);
    return hers;
  }

  private static boolean mayListen(String address) {
    try (Socket socket = new Socket()) {
      InetSocketAddress named = Addresses.parse(address);
      socket.connect(new InetSocketAddress(named.getHostString(), named.getPort()), CONNECT_MILLIS);
      return true;
    } catch (IOException e) {
      return e instanceof SocketTimeoutException;
    }
  }
}
