package roost.meta.namespace;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import roost.consensus.View;
import roost.meta.stored.Link;
import roost.meta.tables.Table;
import roost.meta.tables.Values;
import roost.wire.RoostException;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.CompleteUpload;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.OpenUpload;
import roost.wire.proto.PartList;
import roost.wire.proto.PartsRequest;
import roost.wire.proto.Totals;
import roost.wire.proto.UploadPage;
import roost.wire.proto.UploadsRequest;

/** Reads the uploads in parts that somebody may see: their own, or all for an admin. */
public record OpenUploads(View view, String reader, boolean admin) {
  /** An upload that gets no part for so long is abandoned. */
  private static final Duration LONGEST_PAUSE = Duration.ofDays(1);

  private static final int PAGE = 1000;
  private static final int MOST_PARTS_LISTED = 10_000;
  private static final Comparator<OpenUpload> ORDER =
      Comparator.comparing(OpenUpload::getPathBytes, ByteString.unsignedLexicographicalComparator())
          .thenComparingLong(OpenUpload::getId);

  /** The commands that end some of the uploads that are abandoned, or too old by their ids. */
  public static List<ChangeObject> abandoned(View view, long nowMillis, long lastDoubtful) {
    long before = nowMillis - LONGEST_PAUSE.toMillis();
    List<ChangeObject> aborts = new ArrayList<>();
    try (View.Cursor rows = Table.UPLOADS.scan(view)) {
      while (aborts.size() < PAGE && rows.next()) {
        OpenUpload upload = Values.parse(OpenUpload.parser(), rows.value());
        boolean doubtful = upload.getId() <= lastDoubtful;
        if (!doubtful && upload.getBeganMillis() >= before) {
          break;
        }
        if (doubtful || upload.getActiveMillis() < before) {
          ChangeObject.Builder abort = ChangeObject.newBuilder().setPath(upload.getPath());
          aborts.add(abort.setAbortUpload(upload.getId()).build());
        }
      }
    }
    return aborts;
  }

  /** The stored parts that a completion would join. None if the upload has ended. */
  public static List<FileData> joinedBy(CompleteUpload request, View view) {
    Map<Integer, Link> stored = parts(view, request.getUpload(), 0, MOST_PARTS_LISTED);
    return request.getPartsList().stream()
        .flatMap(part -> Stream.ofNullable(stored.get(part.getNumber())))
        .map(Link::getFile)
        .toList();
  }

  /** What an owner's parts hold. It counts in her quota. */
  public static long bytesOf(View view, String owner) {
    return Values.orEmpty(view, bytesKey(owner), Totals.parser()).getBytes();
  }

  /** Those whose parts hold any bytes. */
  public static List<String> owners(View view) {
    List<String> owners = new ArrayList<>();
    try (View.Cursor rows = Table.UPLOADED.scan(view)) {
      while (rows.next()) {
        if (Values.parse(Totals.parser(), rows.value()).getBytes() > 0) {
          owners.add(new String(rows.key(), UTF_8).substring(1));
        }
      }
    }
    return owners;
  }

  public static byte[] bytesKey(String owner) {
    return Table.UPLOADED.key(owner.getBytes(UTF_8));
  }

  public UploadPage page(UploadsRequest request) {
    OpenUpload after =
        OpenUpload.newBuilder().setPath(request.getAfterPath()).setId(request.getAfterId()).build();
    NavigableSet<OpenUpload> first = new TreeSet<>(ORDER);
    boolean more = false;
    try (View.Cursor rows = Table.UPLOADS.scan(view)) {
      while (rows.next()) {
        OpenUpload upload = Values.parse(OpenUpload.parser(), rows.value());
        if (maySee(upload)
            && upload.getPath().startsWith(request.getPrefix())
            && ORDER.compare(upload, after) > 0) {
          first.add(upload.toBuilder().clearFacts().build());
        }
        if (first.size() > PAGE) {
          first.pollLast();
          more = true;
        }
      }
    }
    return UploadPage.newBuilder().addAllUploads(first).setMore(more).build();
  }

  public PartList parts(PartsRequest request) throws RoostException {
    OpenUpload upload = find(FilePath.parse(request.getPath()), request.getUpload());
    PartList.Builder list = PartList.newBuilder().setUpload(upload);
    parts(view, upload.getId(), request.getAfter(), Math.min(request.getMost(), MOST_PARTS_LISTED))
        .forEach(
            (number, part) ->
                list.addPartsBuilder()
                    .setNumber(number)
                    .setMd5(part.getFile().getMd5())
                    .setSize(part.getFile().getSize())
                    .setSavedMillis(part.getSavedMillis())
                    .setFacts(part.getFile().getFacts()));
    return list.build();
  }

  public OpenUpload find(FilePath path, long id) throws RoostException {
    OpenUpload upload = Values.find(view, Table.UPLOADS.key(id), OpenUpload.parser());
    if (upload == null || !maySee(upload) || !upload.getPath().equals(path.toString())) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "You have no upload %d to %s. It may have ended, or got no part for a day"
              .formatted(id, path));
    }
    return upload;
  }

  private boolean maySee(OpenUpload upload) {
    return admin || upload.getOwner().equals(reader);
  }

  public static Map<Integer, Link> parts(View view, long upload, int after, int most) {
    Map<Integer, Link> parts = new TreeMap<>();
    try (View.Cursor rows = Table.PARTS.scan(view, upload, suffix(after + 1))) {
      while (parts.size() < most && rows.next()) {
        int number = ByteBuffer.wrap(rows.key()).getInt(Table.SUFFIX_AT);
        parts.put(number, Values.parse(Link.parser(), rows.value()));
      }
    }
    return parts;
  }

  public static byte[] partKey(long upload, int number) {
    return Table.PARTS.key(upload, suffix(number));
  }

  private static byte[] suffix(int number) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(number).array();
  }
}
