package roost.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import roost.folders.Syncs;
import roost.wire.RoostException;
import roost.wire.access.Credential;
import roost.wire.access.Tls;
import roost.wire.rpc.Addresses;
import roost.wire.rpc.Rpc;

/**
 * How to reach a cluster. On disk it is a {@link ConfigFile}.
 *
 * @param metaAddresses the metadata nodes, each as {@code host:port}
 * @param secret a {@link Credential} as text
 * @param tls whether traffic that leaves this machine must be encrypted
 */
public record ClientConfig(List<String> metaAddresses, String secret, boolean tls) {
  public ClientConfig {
    metaAddresses = List.copyOf(metaAddresses);
    if (metaAddresses.isEmpty() || secret.isEmpty()) {
      throw new IllegalArgumentException("it needs both 'meta' addresses and a 'secret'");
    }
    metaAddresses.forEach(Addresses::parse);
  }

  public ClientConfig(List<String> metaAddresses, String secret) {
    this(metaAddresses, secret, true);
  }

  /** Reads a client's file, or the part of a node's that a client needs. */
  public static ClientConfig load(Path path) throws IOException {
    ConfigFile file = ConfigFile.read(path);
    file.checkKeys(ConfigFile.KEYS, key -> key.startsWith("meta.") || key.startsWith("worker."));
    return from(file);
  }

  public static ClientConfig from(ConfigFile file) throws RoostException {
    String tls = file.get("tls").orElse("on");
    if (!tls.equals("on") && !tls.equals("off")) {
      throw file.invalid("'tls' must be on or off");
    }
    try {
      return new ClientConfig(file.list("meta"), file.get("secret").orElse(""), tls.equals("on"));
    } catch (IllegalArgumentException e) {
      throw file.invalid(String.valueOf(e.getMessage()));
    }
  }

  public Credential credential() {
    return Credential.parse(secret);
  }

  /** The same cluster, for the holder of another credential. */
  public ClientConfig with(Credential credential) {
    return new ClientConfig(metaAddresses, credential.secretText(), tls);
  }

  public Rpc rpc() {
    return new Rpc(credential(), Tls.of(tls));
  }

  /** The file's content, secret included. */
  public String secretText() {
    return "meta=%s\nsecret=%s\n%s"
        .formatted(
            String.join(",", metaAddresses),
            secret.replace("\\", "\\\\").replace("\n", "\\n"),
            tls ? "" : "tls=off\n");
  }

  /** Replaces the file in one step, with one that only its owner can read. */
  public void save(Path file) throws IOException {
    // A temporary file has mode 600 from its first byte on.
    Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), "client", ".tmp");
    Syncs.sync(Files.writeString(draft, secretText()));
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    Syncs.sync(draft.resolveSibling(""));
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "ClientConfig" + metaAddresses;
  }
}
