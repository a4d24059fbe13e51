package roost.s3;

import java.io.IOException;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Set;
import roost.client.cluster.Namespace;
import roost.s3.KeyWalk.Item;
import roost.s3.Refusal.Code;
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
    int most = mostKeys();
    String prefix = target.parameter("prefix");
    List<Item> found =
        KeyWalk.list(namespace::page, prefix, target.parameter("delimiter"), after(), most + 1);
    List<Item> items = found.subList(0, Math.min(most, found.size()));
    boolean truncated = most > 0 && found.size() > most;

    xml.add("Name", target.bucket()).add("Prefix", shown(prefix));
    xml.add("MaxKeys", most).add("IsTruncated", truncated);
    echo("Delimiter", shown(target.parameter("delimiter")));
    echo("EncodingType", target.parameter("encoding-type"));
    String last = truncated ? items.getLast().key() : "";
    if (isSecondVersion()) {
      xml.add("KeyCount", items.size());
      echo("StartAfter", shown(target.parameter("start-after")));
      echo("ContinuationToken", target.parameter("continuation-token"));
      echo("NextContinuationToken", Target.encodePath(last));
    } else {
      xml.add("Marker", shown(target.parameter("marker")));
      echo("NextMarker", shown(last));
    }
    items.forEach(this::addIfObject);
    for (Item item : items) {
      if (item.file() == null) {
        xml.begin("CommonPrefixes").add("Prefix", shown(item.key())).end();
      }
    }
    return xml;
  }

  private void addIfObject(Item item) {
    Entry file = item.file();
    if (file != null) {
      xml.begin("Contents").add("Key", shown(item.key()));
      xml.add("LastModified", TIME.format(Stored.modified(file))).add("ETag", Stored.etag(file));
      xml.add("Size", file.getData().getSize()).add("StorageClass", "STANDARD");
      if (!file.getOwner().isEmpty()) {
        xml.begin("Owner").add("ID", file.getOwner()).add("DisplayName", file.getOwner()).end();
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

  private int mostKeys() throws Refusal {
    String asked = target.parameter("max-keys");
    if (!asked.matches("\\d{0,18}")) {
      throw new Refusal(Code.InvalidArgument, "max-keys must be 0 or more, not '" + asked + "'");
    }
    return asked.isEmpty() ? MOST_KEYS : Math.clamp(Long.parseLong(asked), 0, MOST_KEYS);
  }

  private String shown(String key) {
    return target.parameter("encoding-type").equals("url") ? Target.encodePath(key) : key;
  }

  private void echo(String element, String value) {
    if (!value.isEmpty()) {
      xml.add(element, value);
    }
  }
}
