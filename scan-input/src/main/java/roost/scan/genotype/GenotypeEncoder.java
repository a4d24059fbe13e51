package roost.scan.genotype;

import static jdk.incubator.vector.VectorOperators.I2S;
import static jdk.incubator.vector.VectorOperators.S2I;
import static roost.scan.genotype.Units.INTS;
import static roost.scan.genotype.Units.NARROW;

import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;
import roost.scan.text.ByteWriter;

/**
 * Codes one record's genotypes as a piece, which {@link Piece} reads. Pieces are kept on disk, so a
 * change to their form needs a new version of the scan's kept pipeline. Not thread-safe.
 *
 * <p>A piece is the set of missing calls and the set of carriers, each after its size. Then, for
 * calls, comes the set of those carriers who have two copies. For dosages it is each carrier's,
 * from {@link DosageCoder}; but dense carriers have no set, and every sample has a dosage. Then
 * comes the set of haploid samples, if any.
 *
 * <p>Only dosages have the rest, after a byte that says which of its two parts follow. For --hwe,
 * if the file has calls too, it is the samples without a call, and those whose call and dosage lie
 * on different sides of 0.5, and of 1.5. For --test, it is the chances of one copy, as a piece.
 */
public final class GenotypeEncoder {
  /** With no more carriers in a word, they are quicker to take one by one. */
  private static final int FEW = 4;

  private final SetCoder sets = new SetCoder();
  private final DosageCoder dosages = new DosageCoder();
  private final BitString carriers = new BitString();
  private final BitString copies = new BitString();
  private final BitString exceptions = new BitString();

  /** The dosages to write. */
  private char[] units = {};

  public void encode(Genotypes genotypes, ByteWriter out) {
    int missing = SetCoder.count(genotypes.missing(), genotypes.samples());
    long[] haploids = genotypes.haploids();
    out.putVarint(
        (long) missing << Piece.FLAG_BITS
            | (genotypes.hasDosages() ? Piece.DOSAGES : 0)
            | (haploids == null ? 0 : Piece.HAPLOIDS)
            | (genotypes.isPseudoautosomal() ? Piece.PSEUDOAUTOSOMAL : 0));
    sets.write(genotypes.missing(), missing, genotypes.samples(), out);
    if (!genotypes.hasDosages()) {
      encodeCalls(genotypes, out);
    } else {
      encodeDosages(genotypes, out);
    }
    if (haploids != null) {
      writeSet(haploids, genotypes.samples(), out);
    }
    if (genotypes.hasDosages()) {
      encodeRest(genotypes, out);
    }
  }

  private void encodeRest(Genotypes genotypes, ByteWriter out) {
    long[] without = genotypes.withoutCall();
    Genotypes chances = genotypes.chancesOfOneCopy();
    out.put((without == null ? 0 : Piece.KEPT_CALLS) | (chances == null ? 0 : Piece.CHANCES));
    if (without != null) {
      encodeKeptCalls(genotypes, without, out);
    }
    if (chances != null) {
      encode(chances, out);
    }
  }

  private void encodeKeptCalls(Genotypes genotypes, long[] without, ByteWriter out) {
    long[] set = exceptions.reserve(genotypes.samples());
    for (int word = 0; word < genotypes.words(); word++) {
      set[word] = without[word] & genotypes.called(word);
    }
    writeSet(set, genotypes.samples(), out);
    for (int fewer = 0; fewer < 2; fewer++) {
      long[] more = fewer == 0 ? genotypes.carriers() : genotypes.homozygous();
      for (int word = 0; word < genotypes.words(); word++) {
        set[word] =
            (more[word] ^ genotypes.above(word, fewer + 0.5))
                & genotypes.called(word)
                & ~without[word];
      }
      writeSet(set, genotypes.samples(), out);
    }
  }

  private int writeSet(long[] set, int universe, ByteWriter out) {
    int count = SetCoder.count(set, universe);
    sets.write(set, count, universe, out.putVarint(count));
    return count;
  }

  private void encodeCalls(Genotypes genotypes, ByteWriter out) {
    int count = writeSet(genotypes.carriers(), genotypes.samples(), out);
    if (count > 0) {
      writeSet(homozygousAmongCarriers(genotypes, count), count, out);
    }
  }

  private long[] homozygousAmongCarriers(Genotypes genotypes, int count) {
    long[] carriers = genotypes.carriers();
    long[] homozygous = genotypes.homozygous();
    long[] result = copies.reserve(count);
    long filling = 0;
    for (int word = 0, at = 0; at < count; word++) {
      long bits = Long.compress(homozygous[word], carriers[word]);
      int next = at + Long.bitCount(carriers[word]);
      filling |= bits << at;
      result[at >>> 6] = filling;
      filling = (filling & ((next >>> 6) - (at >>> 6) - 1)) | bits >>> 1 >>> ~at;
      result[next >>> 6] = filling;
      at = next;
    }
    return result;
  }

  private void encodeDosages(Genotypes genotypes, ByteWriter out) {
    long[] carrying = carriers.reserve(genotypes.samples());
    char[] all = genotypes.dosages();
    units = units.length <= all.length ? new char[all.length + Long.SIZE] : units;
    for (int word = 0; word < genotypes.words(); word++) {
      carrying[word] = genotypes.above(word, 0);
    }
    int samples = genotypes.samples();
    int count = SetCoder.count(carrying, samples);
    out.putVarint(count);
    if (SetCoder.isDense(count, samples)) {
      System.arraycopy(all, 0, units, 0, samples);
      clearMissing(genotypes);
      dosages.write(units, samples, out);
    } else if (count > 0) {
      sets.write(carrying, count, samples, out);
      for (int word = 0, end = 0; end < count; word++) {
        end = gather(all, word * Long.SIZE, carrying[word], units, end);
      }
      dosages.write(units, count, out);
    }
  }

  private void clearMissing(Genotypes genotypes) {
    for (int word = 0; word < genotypes.words(); word++) {
      for (long left = genotypes.missing()[word]; left != 0; left &= left - 1) {
        units[word * Long.SIZE + Long.numberOfTrailingZeros(left)] = 0;
      }
    }
  }

  /** Appends the chosen ones of 64 values, and returns the new end. */
  private static int gather(char[] from, int first, long chosen, char[] into, int start) {
    int end = start;
    if (Units.COMPRESSES && Long.bitCount(chosen) > FEW) {
      for (int lane = 0; lane < Long.SIZE; lane += INTS.length()) {
        long bits = (chosen >>> lane) & ((1L << INTS.length()) - 1);
        VectorMask<Integer> mask = VectorMask.fromLong(INTS, bits);
        ShortVector values = ShortVector.fromCharArray(NARROW, from, first + lane);
        ((ShortVector)
                values.convertShape(S2I, INTS, 0).compress(mask).convertShape(I2S, NARROW, 0))
            .intoCharArray(into, end);
        end += Long.bitCount(bits);
      }
      return end;
    }
    for (long left = chosen; left != 0; left &= left - 1) {
      into[end++] = from[first + Long.numberOfTrailingZeros(left)];
    }
    return end;
  }
}
