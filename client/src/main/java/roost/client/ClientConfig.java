package roost.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/**
 * How to reach a cluster. On disk it is a properties file with the keys {@code meta} and {@code
 * secret}.
 *
 * @param metaAddresses the metadata nodes, each as {@code host:port}
 */
public record ClientConfig(List<String> metaAddresses, String secret) {
  private static final String META = "meta";
  private static final String SECRET = "secret";

  public ClientConfig {
    metaAddresses = List.copyOf(metaAddresses);
    if (metaAddresses.isEmpty() || secret.isEmpty()) {
      throw new IllegalArgumentException("it needs both 'meta' addresses and a 'secret'");
    }
    for (String address : metaAddresses) {
      if (!address.matches(".+:[0-9]{1,5}")) {
        throw new IllegalArgumentException("'" + address + "' is not of the form host:port");
      }
    }
  }

  public static ClientConfig load(Path file) throws IOException {
    try (Reader reader = Files.newBufferedReader(file, UTF_8)) {
      Properties properties = new Properties();
      properties.load(reader);
      return parse(properties);
    } catch (NoSuchFileException e) {
      throw new RoostException(
          ErrorCode.INVALID,
          "There is no client file " + file + ". `roost cluster start` writes DIR/client.conf.",
          e);
    } catch (IOException | IllegalArgumentException e) {
      String reason = e instanceof IOException ? e.toString() : e.getMessage();
      throw new RoostException(
          ErrorCode.INVALID, "Cannot use the client file " + file + ": " + reason, e);
    }
  }

  private static ClientConfig parse(Properties properties) {
    for (String key : properties.stringPropertyNames()) {
      if (!Set.of(META, SECRET).contains(key)) {
        throw new IllegalArgumentException("it may hold only the keys 'meta' and 'secret'");
      }
    }
    List<String> addresses = new ArrayList<>();
    for (String address : properties.getProperty(META, "").split(",", -1)) {
      if (!address.isBlank()) {
        addresses.add(address.strip());
      }
    }
    return new ClientConfig(addresses, properties.getProperty(SECRET, "").strip());
  }

  /** Replaces the file in one step, with one that only its owner can read. */
  public void save(Path file) throws IOException {
    // A temporary file has mode 600 from its first byte on.
    Path draft = Files.createTempFile(file.toAbsolutePath().resolveSibling(""), "client", ".tmp");
    try (Writer writer = Files.newBufferedWriter(draft, UTF_8)) {
      writer.write(META + "=" + String.join(",", metaAddresses) + "\n");
      writer.write(SECRET + "=" + secret.replace("\\", "\\\\").replace("\n", "\\n") + "\n");
    }
    Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Leaves the secret out. */
  @Override
  public String toString() {
    return "ClientConfig" + metaAddresses;
  }
}
