package roost.scan.fit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Arrays in the files between stages, and in a model's, each after its length. */
public final class Binary {
  private static final int BUFFER_BYTES = 1 << 18;

  private Binary() {}

  public static DataInputStream from(InputStream in) {
    return new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
  }

  public static DataOutputStream to(OutputStream out) {
    return new DataOutputStream(new BufferedOutputStream(out, BUFFER_BYTES));
  }

  public static void writeBytes(byte[] bytes, DataOutput out) throws IOException {
    out.writeInt(bytes.length);
    out.write(bytes);
  }

  public static byte[] readBytes(DataInput in) throws IOException {
    byte[] bytes = new byte[in.readInt()];
    in.readFully(bytes);
    return bytes;
  }

  public static void writeInts(int[] values, DataOutput out) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES * values.length);
    bytes.asIntBuffer().put(values);
    writeBytes(bytes.array(), out);
  }

  public static int[] readInts(DataInput in) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(readBytes(in));
    int[] values = new int[bytes.capacity() / Integer.BYTES];
    bytes.asIntBuffer().get(values);
    return values;
  }

  public static void writeFloats(float[] values, DataOutput out) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Float.BYTES * values.length);
    bytes.asFloatBuffer().put(values);
    writeBytes(bytes.array(), out);
  }

  public static float[] readFloats(DataInput in) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(readBytes(in));
    float[] values = new float[bytes.capacity() / Float.BYTES];
    bytes.asFloatBuffer().get(values);
    return values;
  }

  public static void writeDoubles(double[] values, DataOutput out) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Double.BYTES * values.length);
    bytes.asDoubleBuffer().put(values);
    writeBytes(bytes.array(), out);
  }

  public static double[] readDoubles(DataInput in) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(readBytes(in));
    double[] values = new double[bytes.capacity() / Double.BYTES];
    bytes.asDoubleBuffer().get(values);
    return values;
  }

  public static void writeTexts(List<String> texts, DataOutput out) throws IOException {
    out.writeInt(texts.size());
    for (String text : texts) {
      writeBytes(text.getBytes(UTF_8), out);
    }
  }

  public static List<String> readTexts(DataInput in) throws IOException {
    List<String> texts = new ArrayList<>();
    for (int left = in.readInt(); left > 0; left--) {
      texts.add(new String(readBytes(in), UTF_8));
    }
    return texts;
  }
}
