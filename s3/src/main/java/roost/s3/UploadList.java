package roost.s3;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.OpenUpload;
import roost.wire.proto.UploadPage;
import roost.wire.proto.UploadsRequest;

/** Answers ListMultipartUploads with the caller's own uploads, or everybody's for an admin. */
final class UploadList {
  private static final int MOST_UPLOADS = 1000;
  private static final Set<String> PARAMETERS =
      Set.of(
          "uploads",
          "prefix",
          "delimiter",
          "key-marker",
          "upload-id-marker",
          "max-uploads",
          "encoding-type");

  private UploadList() {}

  static Xml answer(Call call) throws IOException {
    Target target = call.target();
    target.allowOnly(PARAMETERS);
    if (!target.parameter("delimiter").isEmpty()) {
      throw new Refusal(Refusal.Code.NotImplemented, "List uploads without a delimiter");
    }
    String afterId = target.parameter("upload-id-marker");
    UploadsRequest request =
        UploadsRequest.newBuilder()
            .setPrefix("/" + target.parameter("prefix"))
            .setAfterPath("/" + target.parameter("key-marker"))
            .setAfterId(afterId.matches("\\d{1,18}") ? Long.parseLong(afterId) : Long.MAX_VALUE)
            .build();
    UploadPage page = call.client().meta().call(MetaMethods.UPLOADS, request);
    int most = target.count("max-uploads", MOST_UPLOADS, MOST_UPLOADS);
    List<OpenUpload> shown = page.getUploadsList().stream().limit(most).toList();

    Xml xml = Xml.of("ListMultipartUploadsResult").add("Bucket", target.bucket());
    xml.add("Prefix", target.shown(target.parameter("prefix"))).add("MaxUploads", most);
    xml.add("KeyMarker", target.shown(target.parameter("key-marker")));
    xml.add("UploadIdMarker", afterId);
    xml.add("IsTruncated", most > 0 && (page.getMore() || page.getUploadsCount() > most));
    if (target.has("encoding-type")) {
      xml.add("EncodingType", target.parameter("encoding-type"));
    }
    if (!shown.isEmpty()) {
      xml.add("NextKeyMarker", target.shown(shown.getLast().getPath().substring(1)));
      xml.add("NextUploadIdMarker", shown.getLast().getId());
    }
    for (OpenUpload upload : shown) {
      xml.begin("Upload").add("Key", target.shown(upload.getPath().substring(1)));
      xml.add("UploadId", upload.getId());
      xml.add("Initiated", ObjectList.TIME.format(Instant.ofEpochMilli(upload.getBeganMillis())));
      describe(upload, xml);
      xml.end();
    }
    return xml;
  }

  static void describe(OpenUpload upload, Xml xml) {
    xml.person("Initiator", upload.getOwner()).person("Owner", upload.getOwner());
    xml.add("StorageClass", "STANDARD");
  }
}
