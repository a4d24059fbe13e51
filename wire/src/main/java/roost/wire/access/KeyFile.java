package roost.wire.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.IDN;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/** A PKCS #12 file with the nodes' TLS key and its certificate, made by the JDK's keytool. */
public final class KeyFile {
  /** No secret: the format needs one, but it is the file's mode that guards the key. */
  private static final String PASSWORD = "changeit";

  private static final String SUBJECT_NAMES_OID = "2.5.29.17";
  private static final int SEQUENCE = 0x30;
  private static final int DNS_NAME = 0x82;
  private static final int IP_ADDRESS = 0x87;
  private static final String OCTET = "(25[0-5]|2[0-4][0-9]|[01]?[0-9]{1,2})";
  private static final Pattern LITERAL_ADDRESS =
      Pattern.compile(OCTET + "(\\." + OCTET + "){3}|\\[?\\p{XDigit}*:.*");

  private KeyFile() {}

  /**
   * Makes a key with a self-signed certificate for {@code hosts}.
   *
   * @param file in a folder that only its owner can enter
   * @return the certificate as PEM
   */
  public static String create(Path file, Collection<String> hosts)
      throws IOException, InterruptedException {
    keytool(
        file,
        "-genkeypair -keyalg EC -groupname secp256r1 -startdate -1d -validity 3650",
        // Of trusted certificates with one subject, OpenSSL tries only the first.
        "-dname",
        "CN=Roost " + UUID.randomUUID(),
        "-ext",
        "EKU=serverAuth",
        "-ext",
        SUBJECT_NAMES_OID + "=" + HexFormat.of().formatHex(subjectNames(hosts)));
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString("rw-------"));
    String printed = keytool(file, "-exportcert -rfc");
    return printed.substring(printed.indexOf("-----BEGIN"));
  }

  /** The hosts in DER, since keytool's own syntax for them refuses a name with an underscore. */
  private static byte[] subjectNames(Collection<String> hosts) {
    ByteArrayOutputStream names = new ByteArrayOutputStream();
    hosts.stream()
        // Clients drop a final dot before they compare.
        .map(host -> host.replaceFirst("\\.$", ""))
        .distinct()
        .map(KeyFile::subjectName)
        .forEach(names::writeBytes);
    return der(SEQUENCE, names.toByteArray());
  }

  private static byte[] subjectName(String host) {
    if (!LITERAL_ADDRESS.matcher(host).matches()) {
      return der(DNS_NAME, IDN.toASCII(host).getBytes(UTF_8));
    }
    try {
      return der(IP_ADDRESS, InetAddress.getByName(host).getAddress());
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("'" + host + "' is not an IP address", e);
    }
  }

  private static byte[] der(int tag, byte[] content) {
    ByteArrayOutputStream value = new ByteArrayOutputStream();
    value.write(tag);
    if (content.length > 0xff) {
      value.write(0x82);
      value.write(content.length >> 8);
    } else if (content.length > 0x7f) {
      value.write(0x81);
    }
    value.write(content.length);
    value.writeBytes(content);
    return value.toByteArray();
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
