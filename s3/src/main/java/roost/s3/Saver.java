package roost.s3;

import java.io.IOException;
import java.io.OutputStream;
import java.util.Map;
import java.util.function.Supplier;
import roost.client.RoostOutputStream;
import roost.client.write.Description;
import roost.s3.Refusal.Code;
import roost.wire.Frames;
import roost.wire.RoostException;
import roost.wire.methods.UpgradeMethods;
import roost.wire.proto.ChangeObject;
import roost.wire.proto.Describe;
import roost.wire.proto.Empty;
import roost.wire.proto.Entry;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.FileData;
import roost.wire.proto.NamedFile;
import roost.wire.proto.ObjectFacts;
import roost.wire.proto.Replaces;
import roost.wire.proto.StatReply;

/**
 * Saves bytes, and decides what happens at a key that is taken. Files are written once, so only a
 * repeat of the same bytes succeeds there, unless the endpoint may overwrite. Thread-safe.
 */
record Saver(boolean overwrites, Turns turns, Md5s md5s) {
  private static final int ALL_REPEATS_LOGGED_SINCE_FORMAT = 8;

  /** Whether a stored file of the right size has the bytes that a client sent. */
  interface Sameness {
    boolean of(StatReply stored) throws IOException;
  }

  /** Returns the object that is at the request's key afterwards, or at least its ETag's makings. */
  Entry saveObject(Call call, Incoming bytes, ObjectFacts.Builder facts) throws IOException {
    NamedFile.Builder name = NamedFile.newBuilder().setPath(call.newPath()).setImpliesFolders(true);
    Supplier<ObjectFacts> described =
        () -> {
          facts.putAllChecksums(bytes.checksum());
          if (facts.getChecksumsCount() > 0) {
            facts.putChecksums(Algorithm.TYPE_HEADER, Algorithm.FULL_OBJECT);
          }
          return facts.build();
        };
    Replacement replacement = Replacement.of(call, overwrites);
    if (replacement.onlyIf() != null) {
      name.setOnlyIf(replacement.onlyIf());
    }
    try {
      return write(call, name.setReplaces(replacement.replaces()).build(), bytes, described);
    } catch (RoostException e) {
      StatReply stored = occupant(call, replacement, e, bytes.statedSize);
      bytes.transferTo(OutputStream.nullOutputStream());
      return acceptRepeat(
          call,
          stored,
          bytes.size(),
          described.get(),
          file -> md5s.of(file.getEntry(), call).equals(bytes.md5()));
    }
  }

  /** Saves nothing unless all the bytes came, and passed their checks. */
  static Entry write(Call call, NamedFile name, Incoming bytes, Supplier<ObjectFacts> facts)
      throws IOException {
    Description description =
        () -> {
          FileData.Builder data = FileData.newBuilder().setMd5(bytes.md5());
          ObjectFacts all = facts.get();
          return (all.getSerializedSize() == 0 ? data : data.setFacts(all)).build();
        };
    RoostOutputStream out = call.client().create(name, description, call.line());
    try {
      bytes.transferTo(out);
      out.close();
    } finally {
      out.abort();
    }
    return Entry.newBuilder()
        .setData(description.finish())
        .setSavedMillis(System.currentTimeMillis())
        .build();
  }

  /**
   * The file that refused a write, if it may be the same. Otherwise throws the refusal.
   *
   * @param size of the write, or -1 if that is not known yet
   */
  StatReply occupant(Call call, Replacement replacement, RoostException refusal, long size)
      throws IOException {
    if (refusal.code() != ErrorCode.ALREADY_EXISTS) {
      throw refusal;
    }
    String path = call.newPath();
    Entry obstacle = call.namespace().obstacle(path, Replaces.NO_FILE);
    if (obstacle != null && (obstacle.getFolder() || !obstacle.getPath().equals(path))) {
      throw new Refusal(
          Code.KeyAlreadyExists,
          "%s is a %s, and in Roost no name is both a file and a folder. Choose another key"
              .formatted(obstacle.getPath(), obstacle.getFolder() ? "folder" : "file"));
    }
    if (replacement.conditional()) {
      throw Replacement.unmet(path);
    }
    if (obstacle == null) {
      throw changedMeanwhile(path);
    }
    if (size >= 0 && size != obstacle.getData().getSize()) {
      throw otherBytes(path);
    }
    try {
      return call.namespace().statFile(path);
    } catch (RoostException e) {
      throw unlessDeleted(e, path);
    }
  }

  /** The stored file takes the repeat's headers, and keeps its ETag. */
  Entry acceptRepeat(Call call, StatReply stored, long size, ObjectFacts facts, Sameness same)
      throws IOException {
    Entry file = stored.getEntry();
    try {
      if (file.getData().getSize() != size || !same.of(stored)) {
        throw otherBytes(file.getPath());
      }
    } catch (RoostException e) {
      throw unlessDeleted(e, file.getPath());
    }
    // The repeat's own bytes are dropped, and it may have come because the file can't be read.
    call.client().requireCopies(stored);
    try {
      // Even with the same headers, since only a logged change holds back a late delete.
      return withHeaders(call, file, facts.getHeadersMap());
    } catch (RoostException e) {
      if (file.getData().getFacts().getHeadersMap().equals(facts.getHeadersMap())
          && isUnloggedRepeat(call, e)) {
        return file;
      }
      throw unlessDeleted(e, file.getPath());
    }
  }

  /** Whether a repeat may have been refused only because the format logs none of another's file. */
  static boolean isUnloggedRepeat(Call call, RoostException refusal) throws IOException {
    return refusal.code() == ErrorCode.DENIED
        && call.client()
                .meta()
                .call(UpgradeMethods.STATE, Empty.getDefaultInstance())
                .getActiveFormat()
            < ALL_REPEATS_LOGGED_SINCE_FORMAT;
  }

  static Entry withHeaders(Call call, Entry file, Map<String, String> headers) throws IOException {
    Describe.Builder describe = Describe.newBuilder();
    describe.getFactsBuilder().putAllHeaders(headers);
    describe(call, file, describe);
    return file;
  }

  static void describe(Call call, Entry file, Describe.Builder change) throws IOException {
    change.setFirst(Frames.firstExtent(file.getData()));
    call.change(file.getPath(), ChangeObject.newBuilder().setDescribe(change));
  }

  static IOException unlessDeleted(RoostException failure, String path) {
    return failure.code() == ErrorCode.NOT_FOUND ? changedMeanwhile(path) : failure;
  }

  private static Refusal changedMeanwhile(String path) {
    return new Refusal(Code.ServiceUnavailable, path + " changed meanwhile. Try again");
  }

  private static Refusal otherBytes(String path) {
    return new Refusal(
        Code.KeyAlreadyExists,
        path
            + " already exists with other bytes, and Roost's files are written once. Delete it"
            + " first, or use an endpoint that was started with --overwrite");
  }
}
