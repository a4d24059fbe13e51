package roost.scan.join;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import roost.api.Bytes;
import roost.api.FileId;
import roost.scan.join.Locus.Listing;
import roost.scan.shuffle.Alleles;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Contigs;
import roost.scan.text.Names;

/**
 * Finds batches that have the same SNPs at other places. The two places may go to two reducers, so
 * each keeps the rsIDs with the least hashes, and the finisher compares those. See
 * journal/unsound-cohorts.md.
 */
final class Builds {
  private static final int SAMPLED = 2048;
  private static final int FEWEST_MOVED = 3;

  /** Where some batches have an rsID, and a file of one of them. */
  private record Spot(int contig, BitSet slots, FileId file, String shown) {
    void write(ByteWriter out) {
      out.put(contig).putSized(Bytes.of(slots.toByteArray()));
      out.putLong(file.block()).putLong(file.offset()).putSized(Bytes.of(shown));
    }

    static Spot read(ByteReader in) {
      return new Spot(
          in.get(),
          BitSet.valueOf(in.getSized(new Bytes()).copy()),
          new FileId(in.getLong(), in.getLong()),
          in.getSized(new Bytes()).toString());
    }

    /** No build moves many SNPs to another chromosome, but a batch may spell that otherwise. */
    boolean mayBeOnContigOf(Spot other) {
      return contig == other.contig || Math.max(contig, other.contig) == Contigs.OTHER;
    }

    IntStream slotsNotIn(Spot other) {
      return slots.stream().filter(slot -> !other.slots.get(slot));
    }
  }

  /** The first two spots of each sampled SNP, by the hash of its rsID and alleles. */
  private final NavigableMap<Long, List<Spot>> sample = new TreeMap<>();

  private final int room;

  /** The sample has all SNPs with a lesser hash. */
  private long limit = Long.MAX_VALUE;

  /** These are only counted, which spares most cohorts the sample. */
  private long inAllBatches;

  private long inSomeBatches;

  /** Each of so many tasks has room for eight times its share. */
  Builds(int tasks) {
    room = Math.min(SAMPLED, 8 * SAMPLED / tasks + 32);
  }

  /** Takes one position's records, before they are joined. */
  void compare(Locus locus, int contig, int batches, Function<Alleles, String> shown) {
    Map<Alleles, List<Listing>> variants = locus.records();
    variants.forEach(
        (snp, own) -> {
          List<Listing> turned = variants.size() == 1 ? null : variants.get(snp.turnedRound());
          if (!snp.isSnp() || (turned != null && snp.ref().compareTo(snp.alt()) > 0)) {
            return;
          }
          List<Listing> records =
              turned == null ? own : Stream.concat(own.stream(), turned.stream()).toList();
          // A batch may repeat a probe.
          if (records.size() >= batches
              && records.stream().mapToLong(Listing::batch).distinct().count() >= batches) {
            inAllBatches++;
            return;
          }
          inSomeBatches++;
          for (String id : Set.copyOf(locus.idsOf(records, _ -> true))) {
            long hash = id.startsWith("rs") ? hashOf(id, snp) : Long.MAX_VALUE;
            if (hash < limit) {
              BitSet slots = new BitSet();
              records.forEach(record -> slots.set(record.slot()));
              FileId file =
                  Collections.min(records, Comparator.comparingLong(Listing::batch)).file();
              add(hash, new Spot(contig, slots, file, Names.shown(id) + " is " + shown.apply(snp)));
            }
          }
        });
  }

  /** Each pair of bases has a sum of its own, either way round. */
  private static long hashOf(String id, Alleles snp) {
    return Names.hash(id + (char) (snp.ref().charAt(0) + snp.alt().charAt(0))) >>> 1;
  }

  private void add(long hash, Spot spot) {
    List<Spot> spots = sample.computeIfAbsent(hash, _ -> new ArrayList<>());
    if (spots.size() < 2) {
      spots.add(spot);
    }
    if (sample.size() > room) {
      limit = Math.min(limit, sample.lastKey());
    }
    sample.tailMap(limit).clear();
  }

  void write(ByteWriter out) {
    out.putVarint(inAllBatches)
        .putVarint(inSomeBatches)
        .putLong(limit)
        .putVarint(sample.values().stream().mapToInt(List::size).sum());
    sample.forEach((hash, spots) -> spots.forEach(spot -> spot.write(out.putLong(hash))));
  }

  void addWritten(ByteReader in) {
    inAllBatches += in.getVarint();
    inSomeBatches += in.getVarint();
    limit = Math.min(limit, in.getLong());
    for (int left = in.getCount(); left > 0; left--) {
      add(in.getLong(), Spot.read(in));
    }
  }

  /** Whether all batches share more SNPs than two builds do by chance, and few have moved. */
  boolean areConfirmed(int batches) {
    List<FileId> moved = new ArrayList<>();
    judge((file, _) -> moved.add(file));
    return moved.isEmpty() && 10 * inAllBatches > inSomeBatches / batches;
  }

  /** Names a file of each of the first two batches that disagree, with a SNP's place in it. */
  void judge(BiConsumer<FileId, String> findings) {
    Map<Integer, BitSet> snpsOfSlot = new HashMap<>();
    Map<Integer, Integer> movedByPair = new TreeMap<>();
    Map<Integer, List<Spot>> examples = new HashMap<>();
    int snps = 0;
    for (List<Spot> spots : sample.values()) {
      int snp = snps++;
      spots.forEach(
          spot ->
              spot.slots().stream()
                  .forEach(slot -> snpsOfSlot.computeIfAbsent(slot, _ -> new BitSet()).set(snp)));
      pairsApart(spots.getFirst(), spots.getLast())
          .forEach(
              pair -> {
                movedByPair.merge(pair, 1, Integer::sum);
                examples.putIfAbsent(pair, spots);
              });
    }
    double agreeing = inAllBatches * ((double) limit / Long.MAX_VALUE);
    for (Map.Entry<Integer, Integer> moved : movedByPair.entrySet()) {
      BitSet shared =
          (BitSet) requireNonNull(snpsOfSlot.get(moved.getKey() / Batches.SLOTS)).clone();
      shared.and(requireNonNull(snpsOfSlot.get(moved.getKey() % Batches.SLOTS)));
      if (moved.getValue() >= FEWEST_MOVED
          && Strands.areMany(moved.getValue(), shared.cardinality() + agreeing)) {
        requireNonNull(examples.get(moved.getKey()))
            .forEach(spot -> findings.accept(spot.file(), spot.shown()));
        return;
      }
    }
  }

  private static IntStream pairsApart(Spot one, Spot other) {
    return one.mayBeOnContigOf(other)
        ? one.slotsNotIn(other)
            .flatMap(
                a ->
                    other.slotsNotIn(one).map(b -> Math.min(a, b) * Batches.SLOTS + Math.max(a, b)))
        : IntStream.empty();
  }
}
