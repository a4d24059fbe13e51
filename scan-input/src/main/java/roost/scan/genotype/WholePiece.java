package roost.scan.genotype;

import java.util.Arrays;
import roost.scan.text.ByteReader;

/** Reads a piece back into genotypes, less any calls beside its dosages. It is reused. */
public final class WholePiece {
  private static final int SETS_OF_KEPT_CALLS = 3;

  private final Piece piece = new Piece();
  private final Genotypes genotypes = new Genotypes();
  private int[] columns = {};
  private char[] amounts = {};

  /** The caller may change the result, which is valid until the next. */
  public Genotypes read(ByteReader in, int samples) {
    genotypes.reset(samples);
    piece.open(in, samples);
    System.arraycopy(piece.missingBits(in), 0, genotypes.missing(), 0, genotypes.words());
    if (piece.hasDosages()) {
      readDosages(in, genotypes.useDosages());
    } else {
      readCalls(in);
    }
    if (piece.isPseudoautosomal()) {
      genotypes.markPseudoautosomal();
    }
    if (piece.hasHaploids()) {
      long[] haploids = piece.haploidBits(in);
      for (int word = 0; word < genotypes.words(); word++) {
        genotypes.addHaploids(word, haploids[word]);
      }
    }
    if (piece.hasDosages()) {
      readChances(in);
    }
    return genotypes;
  }

  private void readCalls(ByteReader in) {
    if (piece.isDense()) {
      System.arraycopy(piece.carrierBits(in), 0, genotypes.carriers(), 0, genotypes.words());
      System.arraycopy(piece.homozygousBits(), 0, genotypes.homozygous(), 0, genotypes.words());
      return;
    }
    for (int i = 0, count = list(in); i < count; i++) {
      genotypes.setCopies(columns[i], Units.nearestCopies(amounts[i]));
    }
  }

  private void readDosages(ByteReader in, char[] units) {
    if (piece.hasDenseDosages()) {
      piece.allUnits(in, units, 0);
      return;
    }
    Arrays.fill(units, 0, genotypes.samples(), (char) 0);
    for (int i = 0, count = list(in); i < count; i++) {
      units[columns[i]] = amounts[i];
    }
  }

  private int list(ByteReader in) {
    if (columns.length < piece.carriers()) {
      columns = new int[piece.carriers()];
      amounts = new char[piece.carriers()];
    }
    piece.listCarriers(in, 0, columns, amounts, 0);
    return piece.carriers();
  }

  private void readChances(ByteReader in) {
    int parts = in.get();
    if ((parts & Piece.CHANCES) == 0) {
      return;
    }
    for (int set = 0; (parts & Piece.KEPT_CALLS) != 0 && set < SETS_OF_KEPT_CALLS; set++) {
      SetReader.skip(in, in.getCount(), genotypes.samples());
    }
    piece.open(in, genotypes.samples());
    var _ = piece.missingBits(in);
    readDosages(in, genotypes.useChancesOfOneCopy());
  }
}
