package roost.s3;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.eclipse.jetty.http.HttpDateTime;
import org.eclipse.jetty.http.HttpFields;
import roost.s3.Refusal.Code;
import roost.wire.Asker;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Empty;
import roost.wire.proto.Entry;

/** Answers DeleteObject and DeleteObjects. What is deleted goes to the trash. */
final class ObjectDelete {
  private static final int MOST_KEYS = 1000;
  private static final int AT_ONCE = 32;

  private static final String TAG = "if-match";
  private static final String SIZE = "x-amz-if-match-size";
  private static final String TIME = "x-amz-if-match-last-modified-time";
  private static final Set<String> ELEMENTS =
      Set.of("Object", "Key", "VersionId", "ETag", "Size", "LastModifiedTime");

  private ObjectDelete() {}

  static void one(Call call) throws IOException {
    call.target().allowOnly(Set.of());
    call.refuseHeaders("if-none-match", "if-modified-since", "if-unmodified-since");
    delete(call, call.target().key(), call.headers());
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
      if (!ELEMENTS.containsAll(object.keySet())
          || !object.getOrDefault("VersionId", "null").equals("null")) {
        throw new Refusal(Code.NotImplemented, "Roost deletes by key, and keeps no versions");
      }
      HttpFields conditions =
          HttpFields.build()
              .put(TAG, object.get("ETag"))
              .put(SIZE, object.get("Size"))
              .put(TIME, object.get("LastModifiedTime"));
      delete(call, object.getOrDefault("Key", ""), conditions);
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of(Refusal.of(e));
    }
  }

  /** A key that names nothing counts as deleted. */
  private static void delete(Call call, String key, HttpFields conditions) throws IOException {
    String path = Stored.withoutSlash(key);
    if (!Stored.isPath(path)) {
      return;
    }
    Empty empty = Empty.getDefaultInstance();
    ChangeObject.Builder change = ChangeObject.newBuilder();
    Asker asker =
        call.line()
            .about(key)
            .onlyIf(
                () -> {
                  Entry file =
                      Stream.of(TAG, SIZE, TIME).anyMatch(conditions::contains)
                          ? call.objectAt(key)
                          : null;
                  if (file != null && !meets(file, conditions)) {
                    throw Replacement.unmet("/" + key);
                  }
                });
    try {
      // Even if nothing is there, since only a logged change holds back a late put.
      call.change(
          "/" + path,
          key.endsWith("/") ? change.setUnmarkFolder(empty) : change.setDeleteFile(empty),
          asker);
    } catch (IOException e) {
      if (Refusal.of(e).code != Code.NoSuchKey) {
        throw e;
      }
    }
    call.line().noteDone(key);
  }

  private static boolean meets(Entry file, HttpFields conditions) {
    String size = conditions.get(SIZE);
    String time = conditions.get(TIME);
    return !new Conditions(conditions, "", file).wantAnother()
        && (size == null || size.equals(Long.toString(file.getData().getSize())))
        && (time == null
            || HttpDateTime.parseToEpoch(time) == Stored.modified(file).toEpochMilli());
  }
}
