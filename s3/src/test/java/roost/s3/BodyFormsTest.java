package roost.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checksums against their published check values, and the signed chunks of Amazon's example. */
class BodyFormsTest {
  private static final String SEED =
      "4f232c4386841ef735655705268965c44a0e4690baa4adea153f7db9fa80a0a9";
  private static final String REQUEST =
      """
      PUT
      /examplebucket/chunkObject.txt

      content-encoding:aws-chunked
      content-length:66824
      host:s3.amazonaws.com
      x-amz-content-sha256:STREAMING-AWS4-HMAC-SHA256-PAYLOAD
      x-amz-date:20130524T000000Z
      x-amz-decoded-content-length:66560
      x-amz-storage-class:REDUCED_REDUNDANCY

      content-encoding;content-length;host;x-amz-content-sha256;x-amz-date;\
      x-amz-decoded-content-length;x-amz-storage-class
      STREAMING-AWS4-HMAC-SHA256-PAYLOAD\
      """;
  private static final String FIRST =
      chunk(65536, "ad80c730a21e5b8d04586a2213dd63b9a0e99e0e2307b0ade35a65485a288648");
  private static final String SECOND =
      chunk(1024, "0055627c9e194cb4542bae2aa5492e3c1575bbb81b612b7d234b86a503ef5497");
  private static final String LAST =
      chunk(0, "b6c6ea8a5354eaf15b3cb7646744f4275b71ea724fed81ceb9323e279d449df9");

  @ParameterizedTest
  @CsvSource({"CRC32,cbf43926", "CRC32C,e3069283", "CRC64NVME,ae8b14860a799888"})
  void crcsHaveTheirCheckValuesAndJoin(Algorithm crc, String check) {
    assertThat(HexFormat.of().formatHex(crc.start().digest("123456789".getBytes(US_ASCII))))
        .isEqualTo(check);
    byte[] all = new byte[300_007];
    new Random(1).nextBytes(all);
    for (int cut : List.of(0, 1, 77_777, all.length)) {
      byte[] first = crc.start().digest(Arrays.copyOf(all, cut));
      byte[] second = crc.start().digest(Arrays.copyOfRange(all, cut, all.length));
      assertThat(crc.join(first, second, all.length - cut)).isEqualTo(crc.start().digest(all));
    }
  }

  @Test
  void signedChunksLoseTheirFraming() throws IOException {
    assertThat(decode(FIRST + SECOND + LAST)).isEqualTo("a".repeat(66560));
  }

  @Test
  void aChangedMissingOrAddedPieceIsRefused() {
    for (String body :
        List.of(
            FIRST + SECOND.replace("aaa\r", "aab\r") + LAST,
            FIRST + LAST,
            FIRST + SECOND,
            FIRST.substring(0, 1000),
            FIRST + SECOND + LAST + "x-amz-checksum-crc32:AAAAAA==\r\n")) {
      assertThatThrownBy(() -> decode(body)).isInstanceOf(Refusal.class);
    }
  }

  private static String chunk(int length, String signature) {
    return "%x;chunk-signature=%s\r\n%s\r\n".formatted(length, signature, "a".repeat(length));
  }

  private static String decode(String body) throws IOException {
    S3Keys example = new S3Keys("example", "wJalrXUtnFEMI/K7MDENG/bPxRfiCYEXAMPLEKEY");
    Signer signer = new Signer(example, "20130524T000000Z", "20130524/us-east-1/s3/aws4_request");
    signer.checkRequest(REQUEST.getBytes(US_ASCII), SEED);
    AwsChunks chunks = new AwsChunks(new ByteArrayInputStream(body.getBytes(US_ASCII)), signer);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    new Incoming(chunks, -1, null, Set.of(), _ -> {}).transferTo(out);
    return out.toString(US_ASCII);
  }
}
