package roost.wire.access;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFileTest {
  private static final int DNS = 2;
  private static final int IP = 7;

  @TempDir Path folder;

  /** Of trusted certificates with one subject, OpenSSL tries only the first. */
  @Test
  void twoCertificatesOfTheSameHostsHaveOtherSubjects() throws Exception {
    assertThat(create("old", List.of("m1")).getSubjectX500Principal())
        .isNotEqualTo(create("new", List.of("m1")).getSubjectX500Principal());
  }

  @Test
  void hostsAreNamedAsClientsCompareThem() throws Exception {
    List<String> hosts =
        List.of(
            "roost_meta_1", "m2.example.", "m2.example", "b\u00fcro.example", "10.1.2.3", "::1");

    assertThat(create("node", hosts).getSubjectAlternativeNames())
        .containsExactly(
            List.of(DNS, "roost_meta_1"),
            List.of(DNS, "m2.example"),
            List.of(DNS, "xn--bro-hoa.example"),
            List.of(IP, "10.1.2.3"),
            List.of(IP, "0:0:0:0:0:0:0:1"));
    assertThat(KeyFile.load(folder.resolve("node")).getProtocol()).isEqualTo("TLSv1.3");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 5})
  void longListsOfHostsAreKeptWhole(int count) throws Exception {
    List<String> hosts =
        IntStream.range(0, count).mapToObj(i -> "m".repeat(60) + i + ".example").toList();

    assertThat(create("node", hosts).getSubjectAlternativeNames())
        .map(name -> name.getLast().toString())
        .isEqualTo(hosts);
  }

  private X509Certificate create(String name, List<String> hosts) throws Exception {
    byte[] pem = KeyFile.create(folder.resolve(name), hosts).getBytes(US_ASCII);
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(new ByteArrayInputStream(pem));
  }
}
