package roost.scan.rows;

import java.io.IOException;
import roost.api.Bytes;
import roost.scan.ploidy.Ploidy;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/** Takes one reducer's joined variants, in scan order. */
public interface VariantSink {
  /**
   * Says on which {@link roost.scan.text.Contigs contig} the next variant lies, before its pieces.
   */
  void goTo(int contig) throws IOException;

  /** Says whether every file that has the next variant only guesses which allele is REF. */
  default void setProvisional(boolean provisional) {}

  /** Says that a file with these samples has the next variant, and only guesses its REF. */
  default void addGuess(int list) {}

  /** Says whether the next variant's REF is that of the reference genome, for its rows. */
  default void setRefKnown(boolean known) {}

  /** Says whether every file that has the next variant writes its alleles the other way round. */
  default void setTurned(boolean turned) {}

  /** Says who has how many copies at the next variant, before its pieces. */
  default void setPloidy(Ploidy ploidy) {}

  /**
   * Reads one {@link roost.scan.genotype.Piece piece} of the next variant. Its pieces may come in
   * any order, and no usable sample may be in two of them. Their bytes must stay until the variant
   * ends.
   *
   * @param list its file's samples, as a place in the study's lists
   * @param flipped whether its REF is the variant's ALT
   */
  void add(int list, ByteReader piece, boolean flipped);

  /**
   * Ends the variant of the pieces so far.
   *
   * @param site the cells from CHROM to A1
   * @param end where a symbolic allele ends
   * @param halved whether g counts half, as on Y and MT
   */
  void endVariant(Bytes site, long end, boolean halved) throws IOException;

  /** Adds a variant that a file repeats, and so has no pieces. */
  void repeatedVariant(Bytes site, long end) throws IOException;

  /** Writes what is left, and adds to the reducer's note. */
  void finish(ByteWriter note) throws IOException;

  /** Gives back what it shares with other reducers, also if its own has failed. */
  default void close() {}
}
