package roost.cli.s3;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import roost.cli.nodes.Jvm;
import roost.cli.options.ConfOption;
import roost.s3.S3Keys;

/** {@code roost s3 env}. */
@Command(
    name = "env",
    description = {
      "Print shell lines that point htslib, rclone (as 'roost:') and Amazon's libraries at an"
          + " endpoint. Their keys come from your credential, and only read unless you give --write."
    },
    footer = {"%nExample:", "  eval \"$(roost s3 env https://host42:7300 --trust s3.p12.crt)\""})
final class S3EnvCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Parameters(
      arity = "0..1",
      paramLabel = "URL",
      description = "The endpoint. Default: http://" + S3Command.USUAL_ADDRESS + ".")
  String url = "http://" + S3Command.USUAL_ADDRESS;

  @Option(
      names = "--trust",
      paramLabel = "FILE",
      description = "The endpoint's certificate, if it is self-signed.")
  @Nullable Path certificate;

  @Option(names = "--write", description = "Print keys that may also write and delete, as you.")
  boolean write;

  @Override
  public Integer call() throws IOException {
    if (!url.matches("https?://[^/]+/?")) {
      throw new IllegalArgumentException("'" + url + "' is not of the form https://host:port");
    }
    String host = URI.create(url).getRawAuthority();
    S3Keys keys = S3Keys.of(conf.config().credential(), write);
    if (certificate != null) {
      String file = certificate.toRealPath().toString();
      // boto3 reads this too. With AWS_CA_BUNDLE set, rclone 1.60 does not start.
      export("REQUESTS_CA_BUNDLE", file);
      export("CURL_CA_BUNDLE", file);
      export("SSL_CERT_FILE", file);
      export("RCLONE_CA_CERT", file);
    }
    export("AWS_ACCESS_KEY_ID", keys.id());
    export("AWS_SECRET_ACCESS_KEY", keys.secret());
    export("AWS_ENDPOINT_URL", url);
    // Either would overrule that one.
    export("AWS_ENDPOINT_URL_S3", "");
    export("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "false");
    // Older AWS CLIs and boto3s ignore all three. They find no valid host in this folder's list.
    export("AWS_DATA_PATH", Path.of(Jvm.home(), "lib", "aws").toString());
    // Without a region of our own, boto3 would presign URLs with the old Signature Version 2.
    export("AWS_DEFAULT_REGION", "roost");
    export("AWS_REGION", "roost");
    export("AWS_EC2_METADATA_DISABLED", "true");
    export("HTS_S3_HOST", host);
    export("HTS_S3_ADDRESS_STYLE", "path");
    export("RCLONE_CONFIG_ROOST_TYPE", "s3");
    export("RCLONE_CONFIG_ROOST_PROVIDER", "Other");
    export("RCLONE_CONFIG_ROOST_ENDPOINT", url);
    export("RCLONE_CONFIG_ROOST_LIST_VERSION", "2");
    // XML has no way to write a control character, and rclone retries such a listing for a minute.
    export("RCLONE_CONFIG_ROOST_LIST_URL_ENCODE", "true");
    export("RCLONE_CONFIG_ROOST_ACCESS_KEY_ID", keys.id());
    export("RCLONE_CONFIG_ROOST_SECRET_ACCESS_KEY", keys.secret());
    return 0;
  }

  private static void export(String name, String value) {
    System.out.println("export " + name + "='" + value.replace("'", "'\\''") + "'");
  }
}
