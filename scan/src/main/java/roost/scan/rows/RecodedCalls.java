package roost.scan.rows;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.scan.genotype.Coding;
import roost.scan.genotype.GenotypeEncoder;
import roost.scan.genotype.Genotypes;
import roost.scan.genotype.WholePiece;
import roost.scan.sums.Calls;
import roost.scan.sums.SampleLists;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;

/**
 * Joins a variant's pieces a second time, for a recessive or dominant test. Every sample is then a
 * homozygote, as on Y, so the additive test serves as it is. See journal/recessive-and-dominant.md.
 */
final class RecodedCalls {
  private record Held(int place, ByteReader piece, boolean flipped) {}

  private final Coding coding;
  private final SampleLists lists;
  private final CallsBuilder builder;
  private final HeldPieces joined;
  private final WholePiece whole = new WholePiece();
  private final GenotypeEncoder encoder = new GenotypeEncoder();
  private final ByteWriter recoded = new ByteWriter();
  private final List<Held> held = new ArrayList<>();
  private final long[] everyone;

  RecodedCalls(Coding coding, Study study) {
    this.coding = coding;
    lists = study.lists();
    builder = new CallsBuilder(study, null);
    joined = new HeldPieces(lists, builder);
    BitSet all = new BitSet();
    all.set(0, lists.slots());
    everyone = Arrays.copyOf(all.toLongArray(), Haploids.wordsFor(lists.slots()));
  }

  /** As {@link HeldPieces#demand}, in samples of the smaller class. */
  void demand(double samples) {
    joined.demand(2 * samples);
  }

  /** As {@link HeldPieces#add}, but it doesn't move the reader. */
  void add(int place, ByteReader piece, boolean flipped) {
    held.add(new Held(place, piece.copy(), flipped));
  }

  /** Forgets the pieces. */
  void clear() {
    held.clear();
  }

  /** Returns the variant of the pieces so far, or null if its smaller class is too small. */
  @Nullable Variant recode(Variant additive, @Nullable SexesOnX sexes) {
    recoded.clear();
    int[] starts = new int[held.size()];
    for (int i = 0; i < starts.length; i++) {
      Held own = held.get(i);
      Genotypes genotypes =
          whole.read(own.piece(), lists.slotOfColumn(lists.numberOf(own.place())).length);
      coding.recode(genotypes, own.flipped());
      starts[i] = recoded.length();
      encoder.encode(genotypes, recoded);
    }
    for (int i = 0; i < starts.length; i++) {
      Held own = held.get(i);
      joined.add(
          own.place(), new ByteReader().open(recoded.view().array(), starts[i]), own.flipped());
    }
    Calls tested = joined.endVariant();
    return tested == null
        ? null
        : new Variant(
            additive.site(),
            true,
            false,
            tested,
            null,
            additive.lacking(),
            new Variant.Copies(
                additive.calls(),
                new Haploids(everyone),
                sexes == null || sexes.areAlike() ? null : sexes));
  }

  /** As {@link CallsBuilder#release}. */
  void release() {
    builder.release();
  }
}
