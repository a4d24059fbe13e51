package roost.consensus.backup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import roost.folders.Syncs;
import roost.wire.RoostException;
import roost.wire.proto.BackupHeader;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.StatePage;
import roost.wire.rpc.Exchange;

/**
 * The state in one file: a gzip stream of a BackupHeader and then StatePages, each after its
 * length. Gzip's checksum shows damage.
 */
public final class BackupFile {
  private static final String FORMAT = "roost metadata backup, format 1";
  private static final int BUFFER_BYTES = 1 << 16;

  private BackupFile() {}

  /** Saves the pages that a member sends. The file appears whole and synced, for its owner only. */
  public static void write(Path file, Exchange pages) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path folder = file.toAbsolutePath().resolveSibling(".").toRealPath();
    Path partial = Files.createTempFile(folder, ".roost-backup", ".partial");
    try {
      try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(partial), BUFFER_BYTES)) {
        BackupHeader.newBuilder().setFormat(FORMAT).build().writeDelimitedTo(out);
        StatePage page;
        do {
          page = pages.receive(StatePage.parser());
          page.writeDelimitedTo(out);
        } while (!page.getLast());
      }
      Syncs.sync(partial);
      Files.move(partial, file);
      Syncs.sync(folder);
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Hands over each page. They can be trusted only once this has returned. */
  static void read(Path file, Consumer<StatePage> pages) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream in = new GZIPInputStream(stored, BUFFER_BYTES)) {
      BackupHeader header = next(BackupHeader.parser(), in);
      if (!header.getFormat().equals(FORMAT)) {
        throw unusable(file, "this Roost reads only '" + FORMAT + "'");
      }
      StatePage page;
      do {
        page = next(StatePage.parser(), in);
        if (page.getKeysCount() != page.getValuesCount()) {
          throw unusable(file, "a key has no value");
        }
        pages.accept(page);
      } while (!page.getLast());
      // The checksum is at the end.
      in.transferTo(OutputStream.nullOutputStream());
    } catch (ZipException | EOFException | InvalidProtocolBufferException e) {
      throw unusable(file, String.valueOf(e.getMessage()));
    }
  }

  private static <M> M next(Parser<M> parser, InputStream in) throws IOException {
    M message = parser.parseDelimitedFrom(in);
    if (message == null) {
      throw new EOFException("it ends early");
    }
    return message;
  }

  private static RoostException unusable(Path file, String why) {
    return new RoostException(
        ErrorCode.INVALID,
        "%s is damaged, or is no metadata backup: %s. Nothing was restored".formatted(file, why));
  }
}
