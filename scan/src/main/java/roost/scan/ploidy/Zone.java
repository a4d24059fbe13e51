package roost.scan.ploidy;

import roost.api.Bytes;
import roost.scan.shuffle.LocusKey;
import roost.scan.text.Contigs;

/** The parts of the genome, by how many copies men and women have. */
public enum Zone {
  /** Also any contig that is no human one. */
  AUTOSOME,
  /** Men have one copy. */
  X,
  /** Men have two copies of this part of X. */
  PSEUDOAUTOSOMAL,
  /** It is pseudoautosomal in some of NCBI36, GRCh37, GRCh38 and T2T-CHM13, and not in all. */
  EDGE_OF_X,
  Y,
  MT;

  /** Only GRCh38 has a position from here on, and it is in the second region. */
  private static final long SURE_START_OF_SECOND = 155_701_383;

  private static final long EARLIEST_START_OF_SECOND = 153_900_000;
  private static final long SURE_START_OF_FIRST = 10_001;
  private static final long SURE_END_OF_FIRST = 2_394_410;
  public static final long LATEST_END_OF_FIRST = 2_781_479;

  /** Of a {@link LocusKey}. */
  public static Zone of(Bytes key) {
    return switch (LocusKey.contig(key)) {
      case Contigs.X -> onX(LocusKey.position(key));
      case Contigs.Y -> Y;
      case Contigs.MT -> MT;
      default -> AUTOSOME;
    };
  }

  private static Zone onX(long position) {
    if ((position >= SURE_START_OF_FIRST && position <= SURE_END_OF_FIRST)
        || position >= SURE_START_OF_SECOND) {
      return PSEUDOAUTOSOMAL;
    }
    return isNearAnEndOfX(position) ? EDGE_OF_X : X;
  }

  /** Whether it is pseudoautosomal in any build. */
  public static boolean isNearAnEndOfX(long position) {
    return position <= LATEST_END_OF_FIRST || position >= EARLIEST_START_OF_SECOND;
  }

  public boolean isOnX() {
    return this == X || this == PSEUDOAUTOSOMAL || this == EDGE_OF_X;
  }
}
