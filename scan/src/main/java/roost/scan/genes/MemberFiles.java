package roost.scan.genes;

import java.io.IOException;
import java.io.OutputStream;
import roost.api.Bytes;
import roost.api.Emitter;
import roost.api.InputFormat;
import roost.api.Split;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** The files between the stages: pairs of a set's key and a member, each pair after its length. */
public final class MemberFiles implements InputFormat<Bytes> {
  private static final int READ_BYTES = 1 << 20;

  static void write(Bytes key, Bytes member, OutputStream out) throws IOException {
    ByteWriter sizedKey = new ByteWriter().putSized(key);
    new ByteWriter()
        .putLong(sizedKey.length() + member.length())
        .put(sizedKey.view())
        .view()
        .writeTo(out);
    member.writeTo(out);
  }

  @Override
  public void read(Split split, Sink<Bytes> pairs) throws IOException {
    byte[] window = new byte[READ_BYTES];
    ByteReader in = new ByteReader();
    for (long position = 0; position < split.fileSize(); position += in.position()) {
      int filled =
          split.read(
              position, window, 0, (int) Math.min(window.length, split.fileSize() - position));
      in.open(window, 0);
      while (in.position() + Long.BYTES + in.peek(0) <= filled) {
        int length = (int) in.getLong();
        pairs.accept(new Bytes().set(window, in.position(), length));
        in.skip(length);
        if (in.position() + Long.BYTES > filled) {
          break;
        }
      }
      if (in.position() == 0) {
        if (filled < window.length) {
          throw new IllegalStateException(split.path() + " ends within a record");
        }
        window = new byte[Math.toIntExact(Long.BYTES + in.peek(0))];
      }
    }
  }

  @Override
  public boolean accepts(String name) {
    return name.startsWith("part-");
  }

  @Override
  public boolean splittable() {
    return false;
  }

  public static void emit(Bytes pair, Emitter<Bytes, Bytes> out) throws IOException {
    ByteReader in = new ByteReader().open(pair);
    Bytes key = in.getSized(new Bytes());
    int end = pair.offset() + pair.length();
    out.emit(key, new Bytes().set(pair.array(), in.position(), end - in.position()));
  }
}
