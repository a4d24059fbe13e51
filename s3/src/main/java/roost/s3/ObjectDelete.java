package roost.s3;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import roost.s3.Refusal.Code;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Empty;
import roost.wire.proto.ErrorCode;

/** Answers DeleteObject and DeleteObjects. What is deleted goes to the trash. */
final class ObjectDelete {
  private static final int MOST_KEYS = 1000;
  private static final int AT_ONCE = 32;

  private ObjectDelete() {}

  static void one(Call call) throws IOException {
    call.target().allowOnly(Set.of());
    call.refuseHeaders("if-", "x-amz-if-");
    delete(call, call.target().key());
  }

  static Xml many(Call call, Turns turns) throws IOException {
    call.target().allowOnly(Set.of("delete"));
    XmlRequest request = Body.xml(call, true, turns);
    List<Map<String, String>> objects = request.all("Object");
    if (objects.size() > MOST_KEYS || !objects.stream().allMatch(each -> each.containsKey("Key"))) {
      throw new Refusal(Code.MalformedXML, "Name up to " + MOST_KEYS + " objects, each by its Key");
    }
    boolean quiet = request.all("Quiet").stream().anyMatch(flag -> flag.containsValue("true"));
    List<Optional<Refusal>> outcomes =
        objects.stream()
            .gather(Gatherers.mapConcurrent(AT_ONCE, object -> refusalOf(call, object)))
            .toList();
    Xml xml = Xml.of("DeleteResult");
    for (int i = 0; i < objects.size(); i++) {
      String key = objects.get(i).getOrDefault("Key", "");
      if (outcomes.get(i).isPresent()) {
        outcomes.get(i).get().addTo(xml.begin("Error").add("Key", key)).end();
      } else if (!quiet) {
        xml.begin("Deleted").add("Key", key).end();
      }
    }
    return xml;
  }

  private static Optional<Refusal> refusalOf(Call call, Map<String, String> object) {
    try {
      if (!Set.of("Object", "Key", "VersionId").containsAll(object.keySet())
          || !object.getOrDefault("VersionId", "null").equals("null")) {
        throw new Refusal(
            Code.NotImplemented, "Roost deletes by key, with no version or condition");
      }
      delete(call, object.getOrDefault("Key", ""));
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(Refusal.of(e));
    }
  }

  /** A key that names nothing counts as deleted. */
  private static void delete(Call call, String key) throws IOException {
    String path = Stored.withoutSlash(key);
    if (!Stored.isPath(path)) {
      return;
    }
    Empty empty = Empty.getDefaultInstance();
    ChangeObject.Builder change = ChangeObject.newBuilder();
    try {
      call.change(
          "/" + path,
          key.endsWith("/") ? change.setUnmarkFolder(empty) : change.setDeleteFile(empty));
    } catch (RoostException e) {
      if (e.code() != ErrorCode.NOT_FOUND) {
        throw e;
      }
    }
  }
}
