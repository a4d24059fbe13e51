package roost.runner.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.function.BinaryOperator;
import roost.api.Bytes;
import roost.api.FileId;
import roost.runner.attempt.StoredSplit;
import roost.wire.proto.FileStart;
import roost.wire.proto.InputSplit;
import roost.wire.proto.PostedNotice;

/**
 * The file for which a notice was posted. It is shuffled as the notice's value.
 *
 * @param path lets a kept pipeline's gatherer find the file without a plan of the whole input.
 *     Empty in other pipelines
 */
public record Poster(FileId id, String path) {
  public static final BinaryOperator<Poster> LEAST =
      BinaryOperator.minBy(Comparator.comparing(Poster::id));

  public static Poster of(InputSplit split) {
    return new Poster(StoredSplit.fileOf(split), split.getFile().getPath());
  }

  public static Poster of(PostedNotice posted) {
    return new Poster(
        new FileId(posted.getFile().getBlock(), posted.getFile().getOffset()), posted.getPath());
  }

  PostedNotice posting(ByteString notice) {
    return PostedNotice.newBuilder()
        .setNotice(notice)
        .setFile(FileStart.newBuilder().setBlock(id.block()).setOffset(id.offset()))
        .setPath(path)
        .build();
  }

  public Bytes encode() {
    byte[] text = path.getBytes(UTF_8);
    ByteBuffer out = ByteBuffer.allocate(2 * Long.BYTES + text.length);
    return Bytes.of(out.putLong(id.block()).putLong(id.offset()).put(text).array());
  }

  public static Poster decode(Bytes value) {
    ByteBuffer in = ByteBuffer.wrap(value.array(), value.offset(), value.length());
    return new Poster(new FileId(in.getLong(), in.getLong()), UTF_8.decode(in).toString());
  }
}
