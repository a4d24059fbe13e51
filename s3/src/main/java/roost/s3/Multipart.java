package roost.s3;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import roost.client.FileRange;
import roost.s3.Refusal.Code;
import roost.wire.RoostException;
import roost.wire.methods.MetaMethods;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.CompleteUpload;
import roost.wire.proto.Describe;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.ObjectFacts;
import roost.wire.proto.OpenUpload;
import roost.wire.proto.PartList;
import roost.wire.proto.PartSummary;
import roost.wire.proto.PartsRequest;
import roost.wire.proto.Reply;
import roost.wire.proto.StatReply;

/**
 * Answers the requests of an upload in parts. The metadata service keeps the upload, so it outlasts
 * the endpoint, and its parts may come through several.
 */
record Multipart(Saver saver) {
  static final String ID = "uploadId";
  static final String PART_NUMBER = "partNumber";
  static final int MOST_PARTS = 10_000;

  private static final int MOST_LISTED = 1000;

  static Xml begin(Call call) throws IOException {
    call.target().allowOnly(Set.of("uploads"));
    ObjectFacts.Builder facts = Metadata.of(call);
    Algorithm algorithm = Algorithm.named(call.header(Algorithm.NAME_HEADER));
    if (algorithm != null) {
      String type = call.header(Algorithm.TYPE_HEADER);
      boolean whole =
          type.isEmpty() ? algorithm == Algorithm.CRC64NVME : type.equals(Algorithm.FULL_OBJECT);
      if (whole && !algorithm.joins()) {
        throw new Refusal(Code.InvalidRequest, "Only a CRC can cover a whole upload in parts");
      }
      facts.putChecksums(Algorithm.NAME_HEADER, algorithm.name());
      facts.putChecksums(
          Algorithm.TYPE_HEADER, whole ? Algorithm.FULL_OBJECT : Algorithm.COMPOSITE);
    }
    Reply begun = call.change(call.newPath(), ChangeObject.newBuilder().setBeginUpload(facts));
    facts.getChecksumsMap().forEach(call::answer);
    return about("InitiateMultipartUploadResult", call).add("UploadId", begun.getUpload());
  }

  void putPart(Call call) throws IOException {
    Incoming body = Body.of(call, algorithmOf(parts(call, 0, 0).getUpload()));
    try (var _ = saver.turns().take(body.statedSize)) {
      call.answer("ETag", Stored.etag(savePart(call, body)));
    }
    body.checksum().forEach(call::answer);
  }

  Xml copyPart(Call call) throws IOException {
    Algorithm checksum = algorithmOf(parts(call, 0, 0).getUpload());
    Entry part = CopySource.of(call).copy(checksum, saver.turns(), bytes -> savePart(call, bytes));
    return ObjectPut.copied("CopyPartResult", part);
  }

  private static Entry savePart(Call call, Incoming bytes) throws IOException {
    call.target().allowOnly(Set.of(ID, PART_NUMBER));
    call.refuseHeaders("x-amz-server-side-encryption");
    NamedFile.Builder name = NamedFile.newBuilder().setPath(call.newPath());
    name.getPartBuilder()
        .setUpload(id(call))
        .setNumber(number(call.target().parameter(PART_NUMBER)));
    try {
      return Saver.write(
          call,
          name.build(),
          bytes,
          () -> ObjectFacts.newBuilder().putAllChecksums(bytes.checksum()).build());
    } catch (RoostException e) {
      throw aboutUpload(e);
    }
  }

  Xml complete(Call call) throws IOException {
    call.target().allowOnly(Set.of(ID));
    PartChoice choice = PartChoice.of(Body.xml(call, false, saver.turns()));
    Entry file;
    try {
      file = join(call, choice);
    } catch (Refusal e) {
      // The answer to an earlier try may have been lost.
      file = e.code == Code.NoSuchUpload ? call.namespace().find(call.newPath()) : null;
      if (file == null || !cameAs(file, choice)) {
        throw e;
      }
      call.client().requireCopies(call.namespace().statFile(file.getPath()));
      try {
        // Only a logged change holds back a late delete.
        Saver.describe(call, file, Describe.newBuilder().setRepeatMd5(choice.md5()));
      } catch (RoostException refusal) {
        if (!Saver.isUnloggedRepeat(call, refusal)) {
          throw Saver.unlessDeleted(refusal, file.getPath());
        }
      }
    }
    Xml xml = about("CompleteMultipartUploadResult", call).add("ETag", Stored.etag(file));
    xml.add("Location", Target.encodePath(call.target().path()));
    return Algorithm.addTo(xml, file.getData().getFacts().getChecksumsMap());
  }

  private Entry join(Call call, PartChoice choice) throws IOException {
    PartList stored = parts(call, 0, MOST_PARTS);
    List<PartSummary> parts = choice.among(stored.getPartsList());
    ObjectFacts.Builder facts = stored.getUpload().getFacts().toBuilder().clearChecksums();
    facts.putAllChecksums(PartChoice.checksums(call, stored.getUpload(), parts));
    CompleteUpload.Builder complete = CompleteUpload.newBuilder().setUpload(id(call));
    Replacement replacement = Replacement.of(call, saver.overwrites());
    complete.setFacts(facts.setPartsMd5(choice.md5())).setReplaces(replacement.replaces());
    ChangeObject.Builder change = ChangeObject.newBuilder();
    if (replacement.onlyIf() != null) {
      change.setOnlyIf(replacement.onlyIf());
    }
    long size = 0;
    for (PartSummary part : parts) {
      complete.addPartsBuilder().setNumber(part.getNumber()).setMd5(part.getMd5());
      facts.addPartSizes(part.getSize());
      size += part.getSize();
    }
    if (!Set.of("", Long.toString(size)).contains(call.header("x-amz-mp-object-size"))) {
      throw new Refusal(Code.InvalidRequest, "The parts have " + size + " bytes");
    }
    try {
      change(call, change.setCompleteUpload(complete));
      return Entry.newBuilder()
          .setData(FileData.newBuilder().setSize(size).setFacts(facts))
          .build();
    } catch (RoostException e) {
      Entry file =
          saver.acceptRepeat(
              call,
              saver.occupant(call, replacement, e, size),
              size,
              facts.build(),
              found -> cameAs(found.getEntry(), choice) || hasParts(call, found, parts));
      noteRepeat(call, file, choice);
      abort(call);
      return file;
    }
  }

  /** So that the completion can be repeated too, once the upload has gone. */
  private static void noteRepeat(Call call, Entry file, PartChoice choice) throws IOException {
    try {
      Saver.describe(call, file, Describe.newBuilder().setRepeatMd5(choice.md5()));
    } catch (RoostException e) {
      // Another's file with the same bytes still counts as saved.
      if (e.code() != ErrorCode.DENIED) {
        throw e;
      }
    }
  }

  private static boolean cameAs(Entry file, PartChoice choice) throws Refusal {
    ObjectFacts facts = file.getData().getFacts();
    return List.of(facts.getPartsMd5(), facts.getRepeatMd5()).contains(choice.md5());
  }

  /** Reads a file that was saved in another way. */
  private boolean hasParts(Call call, StatReply file, List<PartSummary> parts) throws IOException {
    long start = 0;
    for (PartSummary part : parts) {
      FileRange range = new FileRange(file.getEntry().getData(), start, start + part.getSize());
      CopySource.Use<ByteString> md5 =
          bytes -> {
            bytes.transferTo(OutputStream.nullOutputStream());
            return bytes.md5();
          };
      if (!new CopySource(call, file).read(range, null, saver.turns(), md5).equals(part.getMd5())) {
        return false;
      }
      start = range.end();
    }
    return true;
  }

  static void abort(Call call) throws IOException {
    call.target().allowOnly(Set.of(ID));
    change(call, ChangeObject.newBuilder().setAbortUpload(id(call)));
  }

  static Xml listParts(Call call) throws IOException {
    Target target = call.target();
    target.allowOnly(Set.of(ID, "max-parts", "part-number-marker"));
    int most = target.count("max-parts", MOST_LISTED, MOST_LISTED);
    int after = target.count("part-number-marker", 0, MOST_PARTS);
    PartList found = parts(call, after, most + 1);
    Xml xml = about("ListPartsResult", call).add("UploadId", id(call));
    UploadList.describe(found.getUpload(), xml);
    xml.add("PartNumberMarker", after).add("MaxParts", most);
    xml.add("IsTruncated", found.getPartsCount() > most);
    for (PartSummary part : found.getPartsList().stream().limit(most).toList()) {
      after = part.getNumber();
      xml.begin("Part").add("PartNumber", after).add("ETag", Stored.etag(part.getMd5(), ""));
      xml.add("LastModified", ObjectList.TIME.format(Instant.ofEpochMilli(part.getSavedMillis())));
      Algorithm.addTo(xml.add("Size", part.getSize()), part.getFacts().getChecksumsMap()).end();
    }
    return xml.add("NextPartNumberMarker", after);
  }

  static int number(String text) throws Refusal {
    if (!text.matches("[1-9]\\d{0,3}|10000")) {
      throw new Refusal(
          Code.InvalidArgument, "partNumber must be from 1 to 10000, not '" + text + "'");
    }
    return Integer.parseInt(text);
  }

  static @Nullable Algorithm algorithmOf(OpenUpload upload) throws Refusal {
    return Algorithm.named(upload.getFacts().getChecksumsOrDefault(Algorithm.NAME_HEADER, ""));
  }

  private static PartList parts(Call call, int after, int most) throws IOException {
    PartsRequest.Builder request = PartsRequest.newBuilder().setPath(call.newPath());
    request.setUpload(id(call)).setAfter(after).setMost(most);
    try {
      return call.client().meta().call(MetaMethods.PARTS, request.build());
    } catch (RoostException e) {
      throw aboutUpload(e);
    }
  }

  private static void change(Call call, ChangeObject.Builder change) throws IOException {
    try {
      call.change(call.newPath(), change);
    } catch (RoostException e) {
      throw aboutUpload(e);
    }
  }

  private static IOException aboutUpload(RoostException e) {
    return e.code() == ErrorCode.NOT_FOUND
        ? new Refusal(Code.NoSuchUpload, e.failure().getMessage())
        : e;
  }

  private static long id(Call call) throws Refusal {
    String id = call.target().parameter(ID);
    if (!id.matches("\\d{1,18}")) {
      throw new Refusal(Code.NoSuchUpload, "'" + id + "' is not the id of an upload");
    }
    return Long.parseLong(id);
  }

  private static Xml about(String root, Call call) {
    return Xml.of(root).add("Bucket", call.target().bucket()).add("Key", call.target().key());
  }
}
