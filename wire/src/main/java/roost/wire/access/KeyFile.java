package roost.wire.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A PKCS #12 file with the nodes' TLS key and its certificate, made by the JDK's keytool. */
public final class KeyFile {
  /** No secret: the format needs one, but it is the file's mode that guards the key. */
  private static final String PASSWORD = "changeit";

  private KeyFile() {}

  /**
   * Makes a key with a self-signed certificate for {@code hosts}.
   *
   * @param file in a folder that only its owner can enter
   * @return the certificate as PEM
   */
  public static String create(Path file, Collection<String> hosts)
      throws IOException, InterruptedException {
    String names =
        hosts.stream().distinct().map(KeyFile::subjectName).collect(Collectors.joining(","));
    keytool(
        file,
        "-genkeypair -keyalg EC -groupname secp256r1 -dname CN=Roost -startdate -1d -validity 3650",
        "-ext",
        "EKU=serverAuth",
        "-ext",
        "SAN=" + names);
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    String printed = keytool(file, "-exportcert -rfc");
    return printed.substring(printed.indexOf("-----BEGIN"));
  }

  private static String subjectName(String host) {
    try {
      return "ip:" + InetAddress.ofLiteral(host).getHostAddress();
    } catch (IllegalArgumentException notLiteral) {
      return "dns:" + host;
    }
  }

  private static String keytool(Path file, String words, String... more)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
    command.addAll(List.of(words.split(" ", -1)));
    command.addAll(List.of(more));
    command.addAll(List.of("-keystore", file.toString(), "-storepass", PASSWORD));
    // Stretching a known password would only slow each node's start.
    for (String use : List.of("keyPbe", "certPbe", "mac")) {
      command.add("-J-Dkeystore.pkcs12." + use + "IterationCount=1");
    }
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String printed = new String(process.getInputStream().readAllBytes(), UTF_8);
    if (process.waitFor() != 0) {
      throw new IOException("keytool could not make " + file + ": " + printed.strip());
    }
    return printed;
  }

  public static SSLContext load(Path file) throws IOException {
    try {
      KeyStore store = KeyStore.getInstance(file.toFile(), PASSWORD.toCharArray());
      KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
      keys.init(store, PASSWORD.toCharArray());
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(keys.getKeyManagers(), new TrustManager[0], null);
      return context;
    } catch (GeneralSecurityException | IOException e) {
      throw new IOException(
          "%s is not a PKCS #12 file with the password '%s': %s".formatted(file, PASSWORD, e), e);
    }
  }
}
