package roost.scan.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import roost.api.BadInputException;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.support.StoredFile;
import roost.scan.text.Contigs;
import roost.scan.text.Names;

/**
 * One phenotype's predictions in a file of which a worker reads only the lines that it needs. A
 * model has one for its own samples. A scan makes a temporary one for all others.
 *
 * <p>It holds the samples' names, each distinct line, in a scan's the names of the {@link
 * Predictions#added added covariates}, a bit for each sample that some line lacks, the {@link
 * EffectScales}, and last its own sizes. Models are stored, so this layout must stay.
 */
public final class PredictionFile {
  /** They are in standard deviations or log odds. */
  public static final double LARGEST = 200;

  /** Finer than any prediction is known, and lets each take four bytes. */
  private static final double WIDE_SCALE = 1e7;

  /** A line of {@link #rounded} values takes two bytes a sample, unless one is over 3.27. */
  private static final double NARROW_SCALE = 1e4;

  /** The last byte is the format's version. */
  private static final long MAGIC = 0x726f6f7374707201L;

  private static final int TRAILER_BYTES =
      3 * Long.BYTES + 2 * Integer.BYTES + 1 + Contigs.X * (Long.BYTES + 1);

  /** No id holds it. */
  private static final String BETWEEN_NAMES = "\0";

  /** Where a line lies. Its width is 0 if the file lacks it. */
  private record Place(long start, int width) {
    static final Place NONE = new Place(0, 0);
  }

  /** Takes the lines in any order. */
  public static final class Writer {
    private final OutputStream out;
    private final long digest;
    private final int nameBytes;
    private final int samples;
    private final boolean addsToModel;
    private final Map<Integer, Place> byNumber = new HashMap<>();
    private final Map<UUID, Place> byContent = new HashMap<>();
    private final BitSet lacking = new BitSet();
    private long written;

    private Writer(OutputStream out, String names, long digest, int samples, boolean addsToModel)
        throws IOException {
      this.out = out;
      this.digest = digest;
      this.samples = samples;
      this.addsToModel = addsToModel;
      byte[] bytes = names.getBytes(UTF_8);
      out.write(bytes);
      nameBytes = bytes.length;
      written = nameBytes;
    }

    /**
     * For a scan's own file.
     *
     * @param addsToModel whether the model's own file has the other samples
     */
    public static Writer temporary(OutputStream out, List<String> samples, boolean addsToModel)
        throws IOException {
      String names = String.join(BETWEEN_NAMES, samples);
      return new Writer(out, names, Names.hash(names), samples.size(), addsToModel);
    }

    /** A model names its samples once, and the stamp stands for them. */
    public static Writer ofModel(OutputStream out, int samples, long stamp) throws IOException {
      return new Writer(out, "", stamp, samples, false);
    }

    /** Takes each line, also one that is not added. A value is NaN where it is missing. */
    public void noteMissing(double[] values) {
      for (int column = 0; column < values.length; column++) {
        if (Double.isNaN(values[column])) {
          lacking.set(column);
        }
      }
    }

    public void add(int number, double[] values) throws IOException {
      boolean narrow = isNarrow(values);
      ByteBuffer line = ByteBuffer.allocate((narrow ? Short.BYTES : Integer.BYTES) * samples);
      for (double value : values) {
        if (narrow) {
          line.putShort((short) Math.rint(value * NARROW_SCALE));
        } else {
          line.putInt((int) Math.rint(value * WIDE_SCALE));
        }
      }
      Place fresh = new Place(written, narrow ? Short.BYTES : Integer.BYTES);
      Place earlier = byContent.putIfAbsent(UUID.nameUUIDFromBytes(line.array()), fresh);
      byNumber.put(number, earlier == null ? fresh : earlier);
      if (earlier == null) {
        out.write(line.array());
        written += line.capacity();
      }
    }

    private static boolean isNarrow(double[] values) {
      for (double value : values) {
        if (rounded(value) != value || Math.abs(value) * NARROW_SCALE > Short.MAX_VALUE) {
          return false;
        }
      }
      return true;
    }

    /** Comes after the last line. */
    public void noteAdded(List<AddedCovariate> covariates) throws IOException {
      byte[] bytes =
          String.join(BETWEEN_NAMES, covariates.stream().map(AddedCovariate::coded).toList())
              .getBytes(UTF_8);
      out.write(bytes);
      written += bytes.length;
    }

    /** Closes the stream. */
    public void finish(EffectScales scales) throws IOException {
      ByteBuffer trailer = ByteBuffer.allocate(TRAILER_BYTES).putLong(MAGIC).putLong(digest);
      trailer.putInt(nameBytes).putInt(samples).put((byte) (addsToModel ? 1 : 0)).putLong(written);
      for (int number = 1; number <= Contigs.X; number++) {
        Place place = byNumber.getOrDefault(number, Place.NONE);
        trailer.putLong(place.start).put((byte) place.width);
      }
      try (out) {
        out.write(lacking.toByteArray());
        scales.write(new DataOutputStream(out));
        out.write(trailer.array());
      }
    }
  }

  /** A reader serves only the attempt that opened it, and this outlives attempts. */
  private record Source(String path, boolean isPinned) {}

  private final Source source;
  private final long digest;
  private final int nameBytes;
  private final int samples;
  private final boolean addsToModel;
  private final Place[] places = new Place[Contigs.X];
  private final BitSet lacking;
  private final EffectScales scales;
  private final List<AddedCovariate> added;

  /** What {@code roost fit} makes of a prediction, which is accurate to 0.001. */
  public static double rounded(double prediction) {
    return Math.rint(prediction * NARROW_SCALE) / NARROW_SCALE + 0.0; // Adding turns -0 into 0.
  }

  /** The temporary one of a phenotype, by its place in the {@link PredictionList}. */
  public static String nameOf(int phenotype) {
    return "predictions/" + phenotype;
  }

  static PredictionFile temporary(int phenotype, TaskContext context) throws IOException {
    return new PredictionFile(new Source(nameOf(phenotype), false), context);
  }

  public static PredictionFile ofModel(String path, TaskContext context) throws IOException {
    return new PredictionFile(new Source(path, true), context);
  }

  private PredictionFile(Source source, TaskContext context) throws IOException {
    this.source = source;
    StoredFile file = open(context);
    int lastBytes = EffectScales.BYTES + TRAILER_BYTES;
    long end = file.size() - lastBytes;
    byte[] last = end < 0 ? new byte[lastBytes] : file.read(end, lastBytes);
    scales = EffectScales.read(new DataInputStream(new ByteArrayInputStream(last)));
    ByteBuffer trailer = ByteBuffer.wrap(last, EffectScales.BYTES, TRAILER_BYTES);
    long magic = trailer.getLong();
    digest = trailer.getLong();
    nameBytes = trailer.getInt();
    samples = trailer.getInt();
    addsToModel = trailer.get() != 0;
    long lineEnd = trailer.getLong();
    if (magic != MAGIC || lineEnd > end) {
      throw new BadInputException(
          file.path() + " is not as this version of roost fit wrote it. Run the fit again.");
    }
    long afterLines = nameBytes;
    for (int index = 0; index < places.length; index++) {
      places[index] = new Place(trailer.getLong(), trailer.get());
      afterLines = Math.max(afterLines, places[index].start + (long) places[index].width * samples);
    }
    added =
        afterLines >= lineEnd
            ? List.of()
            : Arrays.stream(
                    new String(file.read(afterLines, (int) (lineEnd - afterLines)), UTF_8)
                        .split(BETWEEN_NAMES, -1))
                .map(AddedCovariate::parse)
                .toList();
    lacking = BitSet.valueOf(file.read(lineEnd, (int) (end - lineEnd)));
  }

  static void lookUp(List<PredictionFile> files, TaskContext context) throws IOException {
    List<String> pinned = new ArrayList<>();
    List<String> temporary = new ArrayList<>();
    files.forEach(file -> (file.source.isPinned ? pinned : temporary).add(file.source.path));
    context.lookUp(pinned, temporary);
  }

  private StoredFile open(TaskContext context) throws IOException {
    Split file =
        source.isPinned ? context.pinnedFile(source.path) : context.temporaryFile(source.path);
    return new StoredFile(file.path(), file.fileSize(), file::read);
  }

  /** The same for files with the same samples. In a model's, its stamp. */
  public long digest() {
    return digest;
  }

  boolean addsToModel() {
    return addsToModel;
  }

  List<String> samples(TaskContext context) throws IOException {
    String joined = new String(open(context).read(0, nameBytes), UTF_8);
    return samples == 0 ? List.of() : List.of(joined.split(BETWEEN_NAMES, -1));
  }

  List<AddedCovariate> added() {
    return added;
  }

  EffectScales scales() {
    return scales;
  }

  /** The samples that some line lacks. Not to be changed. */
  BitSet lacking() {
    return lacking;
  }

  boolean hasLine(int number) {
    return places[number - 1].width > 0;
  }

  public double[] line(int number, TaskContext context) throws IOException {
    Place place = places[number - 1];
    ByteBuffer bytes = ByteBuffer.wrap(open(context).read(place.start, place.width * samples));
    double[] values = new double[samples];
    for (int i = 0; i < samples; i++) {
      values[i] =
          place.width == Short.BYTES
              ? bytes.getShort(Short.BYTES * i) / NARROW_SCALE
              : bytes.getInt(Integer.BYTES * i) / WIDE_SCALE;
    }
    return values;
  }
}
