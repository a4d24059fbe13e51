package roost.examples;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Job;
import roost.api.Mapper;
import roost.api.Pipeline;
import roost.api.TaskContext;
import roost.formats.TextInput;

/**
 * Has every map read one file: its machine's copy if the job has a --ref, or else the path that it
 * is given. The counter {@code checksums} is the sum of the maps' CRC-32s.
 */
public final class ReadEverywhere implements Job {
  @Override
  public Pipeline<Bytes, Bytes, Bytes> define(List<String> args) {
    if (args.size() != 1) {
      throw new IllegalArgumentException("Give the job a file in Roost: -- PATH");
    }
    return Pipeline.map(
        TextInput.lines(),
        Codec.BYTES,
        Codec.BYTES,
        context -> new Reader(context, args.getFirst()));
  }

  private record Reader(TaskContext context, String path) implements Mapper<Bytes, Bytes, Bytes> {
    @Override
    public void map(Bytes line, Emitter<Bytes, Bytes> out) {}

    @Override
    public void finish(Emitter<Bytes, Bytes> out) throws IOException {
      try (CheckedInputStream in = new CheckedInputStream(open(), new CRC32())) {
        in.transferTo(OutputStream.nullOutputStream());
        context.count("checksums", in.getChecksum().getValue());
      }
    }

    private InputStream open() throws IOException {
      List<String> references = context.referenceNames();
      return references.isEmpty()
          ? context.open(path)
          : Files.newInputStream(context.reference(references.getFirst()));
    }
  }
}
