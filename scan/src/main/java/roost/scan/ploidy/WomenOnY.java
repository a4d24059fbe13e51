package roost.scan.ploidy;

import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.Piece;
import roost.scan.genotype.WholePiece;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Takes women's stray calls on Y as missing, since they would make any trait that differs by sex a
 * hit. Not thread-safe.
 */
public final class WomenOnY {
  private final Piece piece = new Piece();
  private final WholePiece whole = new WholePiece();
  private final GenotypeEncoder encoder = new GenotypeEncoder();
  private int removed;

  /**
   * Returns a piece without such calls. Its bytes stay as long as those of the given one.
   *
   * @param samples how many its list has
   */
  public ByteReader removeFrom(ByteReader coded, Ploidy ploidy, int list, int samples) {
    removed = 0;
    if (ploidy.zone() != Zone.Y || !ploidy.sexes().areKnown()) {
      return coded;
    }
    long[] women = ploidy.sexes().of(list).women();
    ByteReader in = coded.copy();
    piece.open(in, samples);
    long[] missing = piece.missingBits(in);
    for (int word = 0; word < Genotypes.wordsFor(samples); word++) {
      removed += Long.bitCount(women[word] & ~missing[word]);
    }
    if (removed == 0) {
      return coded;
    }
    Genotypes calls = whole.read(coded, samples);
    for (int word = 0; word < calls.words(); word++) {
      calls.missing()[word] |= women[word];
      calls.carriers()[word] &= ~women[word];
      calls.homozygous()[word] &= ~women[word];
    }
    ByteWriter out = new ByteWriter();
    encoder.encode(calls, out);
    return new ByteReader().open(out.view());
  }

  /** How many calls the last piece lost. */
  public int removed() {
    return removed;
  }
}
