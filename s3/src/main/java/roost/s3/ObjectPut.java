package roost.s3;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Set;
import roost.s3.Refusal.Code;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Empty;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.ObjectFacts;

/** Answers PutObject and CopyObject. A key that ends with a slash is a folder. */
record ObjectPut(Saver saver) {
  void put(Call call) throws IOException {
    call.target().allowOnly(Set.of());
    ObjectFacts.Builder facts = Metadata.of(call);
    Incoming body = Body.of(call, Algorithm.named(call.header(Algorithm.NAME_HEADER)));
    try (var _ = saver.turns().take(body.statedSize)) {
      call.answer("ETag", Stored.etag(save(call, body, facts)));
    }
    body.checksum().forEach(call::answer);
  }

  Xml copy(Call call) throws IOException {
    call.target().allowOnly(Set.of());
    call.refuseHeaders(CopySource.HEADER + "-range");
    ObjectFacts.Builder facts = Metadata.of(call);
    CopySource source = CopySource.of(call);
    ObjectFacts before = source.file().getData().getFacts();
    boolean replaces = call.header("x-amz-metadata-directive").equals("REPLACE");
    if (!replaces) {
      facts.clearHeaders().putAllHeaders(before.getHeadersMap());
    }
    Entry copy;
    if (!source.file().getPath().equals("/" + call.target().key())) {
      Algorithm asked = Algorithm.named(call.header(Algorithm.NAME_HEADER));
      Algorithm checksum =
          asked != null ? asked : Algorithm.among(before.getChecksumsMap().keySet());
      copy = source.copy(checksum, saver.turns(), bytes -> save(call, bytes, facts));
    } else if (replaces) {
      Replacement.requireMet(call, source::file);
      copy = Saver.withHeaders(call, source.file(), facts.getHeadersMap());
    } else {
      throw new Refusal(
          Code.InvalidRequest, "A copy onto itself must replace the metadata, or it does nothing");
    }
    return copied("CopyObjectResult", copy);
  }

  static Xml copied(String root, Entry copy) {
    Xml xml = Xml.of(root).add("ETag", Stored.etag(copy));
    xml.add("LastModified", ObjectList.TIME.format(Stored.modified(copy)));
    return Algorithm.addTo(xml, copy.getData().getFacts().getChecksumsMap());
  }

  private Entry save(Call call, Incoming bytes, ObjectFacts.Builder facts) throws IOException {
    String key = call.target().key();
    if (!key.endsWith("/")) {
      return saver.saveObject(call, bytes, facts);
    }
    bytes.transferTo(OutputStream.nullOutputStream());
    if (bytes.size() > 0) {
      throw new Refusal(
          Code.InvalidArgument, "A key that ends with a slash is a folder, and can have no bytes");
    }
    String path = Call.pathOf(Stored.withoutSlash(key));
    try {
      call.change(
          path,
          ChangeObject.newBuilder().setMarkFolder(Empty.getDefaultInstance()),
          call.line().onlyIf(() -> Replacement.requireMet(call, () -> call.objectAt(key))));
    } catch (RoostException e) {
      // pyarrow asks for every folder above the one that it writes to.
      if (e.code() != ErrorCode.DENIED || !seesFolder(call, path)) {
        throw e;
      }
    }
    return Stored.emptyFolder(key);
  }

  private static boolean seesFolder(Call call, String path) throws IOException {
    try {
      return call.namespace().look(path).getEntry().getFolder();
    } catch (RoostException e) {
      if (e.code() == ErrorCode.DENIED || e.code() == ErrorCode.NOT_FOUND) {
        return false;
      }
      throw e;
    }
  }
}
