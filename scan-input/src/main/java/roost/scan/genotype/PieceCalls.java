package roost.scan.genotype;

import java.util.Arrays;
import roost.scan.text.ByteReader;

/** Reads a whole piece as the calls that its file gives, also beside dosages. It is reused. */
public final class PieceCalls {
  private final Piece piece = new Piece();
  private final SetReader sets = new SetReader();
  private final Genotypes calls = new Genotypes();
  private int[] columns = {};
  private char[] units = {};
  private long[] unknown = {};
  private boolean rounded;

  /** The result is valid until the next, and marks nobody as haploid. */
  public Genotypes read(ByteReader in, int samples) {
    calls.reset(samples);
    if (columns.length < samples) {
      columns = new int[samples];
      units = new char[samples];
      unknown = new long[calls.words()];
    }
    Arrays.fill(unknown, 0, calls.words(), 0);
    piece.open(in, samples);
    System.arraycopy(piece.missingBits(in), 0, calls.missing(), 0, calls.words());
    readCarriers(in);
    if (piece.hasHaploids()) {
      var _ = nextSet(in);
    }
    rounded = piece.hasDosages() && (in.get() & Piece.KEPT_CALLS) == 0;
    if (piece.hasDosages() && !rounded) {
      System.arraycopy(nextSet(in), 0, unknown, 0, calls.words());
      flip(calls.carriers(), nextSet(in));
      flip(calls.homozygous(), nextSet(in));
    }
    return calls;
  }

  private void readCarriers(ByteReader in) {
    if (piece.isDense()) {
      System.arraycopy(piece.carrierBits(in), 0, calls.carriers(), 0, calls.words());
      System.arraycopy(piece.homozygousBits(), 0, calls.homozygous(), 0, calls.words());
      return;
    }
    piece.listCarriers(in, 0, columns, units, 0);
    for (int i = 0; i < piece.carriers(); i++) {
      calls.setCopies(columns[i], Units.nearestCopies(units[i]));
      unknown[columns[i] >>> 6] |= Units.isNearlyWhole(units[i]) ? 0 : 1L << columns[i];
    }
  }

  private long[] nextSet(ByteReader in) {
    return sets.bits(in, in.getCount(), calls.samples());
  }

  private void flip(long[] set, long[] exceptions) {
    for (int word = 0; word < calls.words(); word++) {
      set[word] ^= exceptions[word];
    }
  }

  /** The samples that have a dosage, and whose call is not known. Their copies mean nothing. */
  public long[] unknown() {
    return unknown;
  }

  /** Whether the file has only dosages, so that the calls are the nearly whole ones. */
  public boolean isRounded() {
    return rounded;
  }
}
