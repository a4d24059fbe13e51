package roost.s3;

import java.io.IOException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import roost.client.cluster.Namespace;
import roost.s3.KeyWalk.Item;
import roost.wire.proto.Entry;

/** Answers ListObjectsV2, and the first version, which rclone uses for servers it doesn't know. */
final class ObjectList {
  static final DateTimeFormatter TIME =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSSX").withZone(ZoneOffset.UTC);
  private static final int MOST_KEYS = 1000;
  private static final Set<String> PARAMETERS =
      Set.of(
          "list-type",
          "prefix",
          "delimiter",
          "max-keys",
          "encoding-type",
          "marker",
          "start-after",
          "continuation-token",
          "fetch-owner");

  private final Target target;
  private final Xml xml = Xml.of("ListBucketResult");

  ObjectList(Target target) {
    this.target = target;
  }

  Xml answer(Namespace namespace) throws IOException {
    target.allowOnly(PARAMETERS);
    int most = target.count("max-keys", MOST_KEYS, MOST_KEYS);
    String prefix = target.parameter("prefix");
    List<Item> found =
        KeyWalk.list(
            new DeepFolders(namespace::page, namespace::walk),
            prefix,
            target.parameter("delimiter"),
            after(),
            most + 1);
    List<Item> items = found.subList(0, Math.min(most, found.size()));
    boolean truncated = most > 0 && found.size() > most;

    xml.add("Name", target.bucket()).add("Prefix", target.shown(prefix));
    xml.add("MaxKeys", most).add("IsTruncated", truncated);
    echo("Delimiter", target.shown(target.parameter("delimiter")));
    echo("EncodingType", target.parameter("encoding-type"));
    String last = truncated ? items.getLast().key() : "";
    if (isSecondVersion()) {
      xml.add("KeyCount", items.size());
      echo("StartAfter", target.shown(target.parameter("start-after")));
      if (target.has("continuation-token")) {
        xml.add("ContinuationToken", target.parameter("continuation-token"));
      }
      echo("NextContinuationToken", Target.encodePath(last));
    } else {
      xml.add("Marker", target.shown(target.parameter("marker")));
      echo("NextMarker", target.shown(last));
    }
    items.forEach(this::addIfObject);
    for (Item item : items) {
      if (item.file() == null) {
        xml.begin("CommonPrefixes").add("Prefix", target.shown(item.key())).end();
      }
    }
    return xml;
  }

  private void addIfObject(Item item) {
    Entry file = item.file();
    if (file != null) {
      xml.begin("Contents").add("Key", target.shown(item.key()));
      xml.add("LastModified", TIME.format(Stored.modified(file))).add("ETag", Stored.etag(file));
      xml.add("Size", file.getData().getSize()).add("StorageClass", "STANDARD");
      boolean wanted = !isSecondVersion() || target.parameter("fetch-owner").equals("true");
      if (wanted && !file.getOwner().isEmpty()) {
        xml.person("Owner", file.getOwner());
      }
      xml.end();
    }
  }

  private boolean isSecondVersion() {
    return target.parameter("list-type").equals("2");
  }

  private String after() throws Refusal {
    if (!isSecondVersion()) {
      return target.parameter("marker");
    }
    String token = target.parameter("continuation-token");
    return token.isEmpty() ? target.parameter("start-after") : Target.decode(token);
  }

  private void echo(String element, String value) {
    if (!value.isEmpty()) {
      xml.add(element, value);
    }
  }
}
