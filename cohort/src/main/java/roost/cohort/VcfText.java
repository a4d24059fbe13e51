package roost.cohort;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** Writes the text of one batch's files. */
final class VcfText {
  private static final String HEADING =
      "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
  private static final int[] UNPHASED = words("\t0/0\t0/1\t1/1\t./.");
  private static final int[] PHASED = words("\t0|0\t1|0\t1|1\t./.");
  private static final int LONGEST_CALL = "\t0/0:99:99".length();

  private final Genome genome;
  private final Batch batch;
  private final byte[] header;

  VcfText(Genome genome, Batch batch) {
    this.genome = genome;
    this.batch = batch;
    StringBuilder text = new StringBuilder(HEADING);
    for (int i = 0; i < batch.samples(); i++) {
      text.append('\t').append(Batch.sampleName(batch.firstSample() + i));
    }
    header = text.append('\n').toString().getBytes(US_ASCII);
  }

  static int headerBytes(Batch batch) {
    return HEADING.length() + batch.samples() * (Batch.sampleName(0).length() + 1);
  }

  void write(int from, int to, boolean withDepth, OutputStream out) throws IOException {
    out.write(header);
    int[] words = batch.index() % 3 == 2 ? PHASED : UNPHASED;
    byte[] calls = new byte[batch.firstSample() + batch.samples()];
    ByteBuffer line = ByteBuffer.allocate(100 + batch.samples() * LONGEST_CALL);
    SplittableRandom noise = new SplittableRandom(genome.seed() + from).split();
    for (int variant = from; variant < to; variant++) {
      Genome.Site site = genome.site(variant);
      genome.calls(variant, site, batch, calls);
      String columns =
          site.contig()
              + "\t"
              + site.position()
              + "\t"
              + site.id()
              + "\t"
              + site.ref()
              + "\t"
              + site.alt()
              + "\t.\tPASS\t.\t"
              + (withDepth ? "GT:DP:GQ" : "GT");
      line.clear().put(columns.getBytes(US_ASCII));
      for (int i = batch.firstSample(); i < calls.length; i++) {
        line.putInt(words[calls[i]]);
        if (withDepth) {
          int depth = Long.bitCount(noise.nextLong()) - noise.nextInt(16);
          putField(line, Math.max(0, depth));
          putField(line, Math.clamp(3L * depth + noise.nextInt(-8, 9), 0, 99));
        }
      }
      out.write(line.put((byte) '\n').array(), 0, line.position());
    }
  }

  private static void putField(ByteBuffer line, int value) {
    line.put((byte) ':');
    if (value >= 10) {
      line.put((byte) ('0' + value / 10));
    }
    line.put((byte) ('0' + value % 10));
  }

  private static int[] words(String calls) {
    int[] words = new int[4];
    ByteBuffer.wrap(calls.getBytes(US_ASCII)).asIntBuffer().get(words);
    return words;
  }
}
