package roost.runner.input;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Optional;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.InputFormat.Sink;
import roost.api.ReusableFormat;
import roost.api.Split;

/** What is kept of a cell: its encoded records, each behind its length. */
final class CellContent {
  /** It must fit in one message. */
  private static final int MOST_BYTES = 15 << 20;

  /** A cell may outgrow its source by this much, since any file that is left out costs a seek. */
  private static final int SLACK_BYTES = 4 << 10;

  private CellContent() {}

  /** Reads a cell's records into a sink, and returns its content unless that is too large. */
  static <R> Optional<ByteString> record(ReusableFormat<R> format, Split cell, Sink<R> records)
      throws IOException {
    long limit = Math.min(cell.end() - cell.start() + SLACK_BYTES, MOST_BYTES);
    Codec<R> codec = format.codec(cell);
    ByteString.Output content = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(content);
    format.read(
        cell,
        record -> {
          if (out.getTotalBytesWritten() <= limit) {
            Bytes encoded = codec.encode(record);
            out.writeUInt32NoTag(encoded.length());
            out.writeRawBytes(encoded.array(), encoded.offset(), encoded.length());
          }
          records.accept(record);
        });
    out.flush();
    return content.size() <= limit ? Optional.of(content.toByteString()) : Optional.empty();
  }

  static <R> void replay(Bytes content, Codec<R> codec, Sink<R> records) throws IOException {
    var in = CodedInputStream.newInstance(content.array(), content.offset(), content.length());
    Bytes record = new Bytes();
    while (!in.isAtEnd()) {
      int length = in.readRawVarint32();
      record.set(content.array(), content.offset() + in.getTotalBytesRead(), length);
      in.skipRawBytes(length);
      records.accept(codec.decode(record));
    }
  }
}
