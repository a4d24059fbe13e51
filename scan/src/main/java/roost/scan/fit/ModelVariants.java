package roost.scan.fit;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static roost.scan.vcf.Variant.NO_END;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;
import roost.api.Bytes;
import roost.api.Split;
import roost.scan.shuffle.Alleles;
import roost.scan.shuffle.LocusKey;
import roost.scan.shuffle.RecordValue;
import roost.scan.shuffle.VariantId;
import roost.scan.text.ByteReader;
import roost.scan.text.ByteWriter;
import roost.scan.text.Names;
import roost.scan.text.SplitStream;
import roost.scan.vcf.HlaMarkers;

/** A model's table of variants, in the order of its weights. Immutable. */
public final class ModelVariants {
  static final String FILE = "variants.tsv";
  static final String HEADER = "#CHROM\tPOS\tID\tREF\tALT\tEND\tMEAN\tINDEL_REF\n";
  static final int ABSENT = -1;
  static final ModelVariants NONE = new ModelVariants();

  /** How far frequencies may differ, in standard errors. */
  private static final double MOST_ERRORS = 4;

  /** The fixation index between batches of like ancestry. */
  private static final double DRIFT = 0.002;

  /** The same between continents. */
  private static final double FAR_DRIFT = 0.1;

  /** The same within one. */
  private static final double NEAR_DRIFT = 0.01;

  /** So many copies of a rare allele are no evidence. */
  private static final int STRAY_COPIES = 2;

  /** Whether the fit's files knew which of an indel's alleles is REF. Format 6 didn't record it. */
  enum Ref {
    KNOWN,
    GUESSED,
    UNRECORDED
  }

  /** A variant's cells, as {@link Names raw} text. */
  record Site(String contig, String position, String id, String ref, String alt, String end) {
    /** Takes the cells of a scan's row. */
    static Site of(Bytes row, long end) {
      String[] cells =
          Names.raw(row.array(), row.offset(), row.offset() + row.length()).split("\t", -1);
      return of(cells, end == NO_END ? "." : Long.toString(end));
    }

    private static Site of(String[] cells, String end) {
      return new Site(cells[0], cells[1], cells[2], cells[3], cells[4], end);
    }

    Bytes line(double mean, boolean guessed) {
      String source = isSnp() ? "." : (guessed ? Ref.GUESSED : Ref.KNOWN).name();
      return Names.bytes(
          String.join("\t", contig, position, id, ref, alt, end, "" + mean, source + "\n"));
    }

    /** As a batch of PLINK's has it that has guessed the other REF. */
    Site swapped() {
      return new Site(contig, position, id, alt, ref, end);
    }

    boolean isSnp() {
      return ref.length() == 1 && alt.length() == 1;
    }

    private long identity() {
      boolean knownById = position.equals("0") || HlaMarkers.include(id, ref, alt);
      return Names.hash(String.join("\t", contig, position, knownById ? id : "", ref, alt, end));
    }
  }

  private final Map<Long, Integer> numbers = new HashMap<>();
  private final Map<Integer, String> idsOfIndels = new HashMap<>();
  private final Map<Integer, Ref> refsOfIndels = new HashMap<>();
  private final long[] loci;
  private final double[] means;

  private ModelVariants() {
    loci = new long[0];
    means = new double[0];
  }

  ModelVariants(Split file, int count) throws IOException {
    DoubleStream.Builder found = DoubleStream.builder();
    LongStream.Builder places = LongStream.builder();
    ByteWriter key = new ByteWriter();
    try (BufferedReader in =
        new BufferedReader(new InputStreamReader(new SplitStream(file), ISO_8859_1))) {
      for (String line : (Iterable<String>) in.lines().skip(1)::iterator) {
        String[] cells = line.split("\t", -1);
        Site site = Site.of(cells, cells[5]);
        if (!site.isSnp()) {
          idsOfIndels.put(numbers.size(), site.id());
        }
        if (cells.length > 7 && !cells[7].equals(".")) {
          refsOfIndels.put(numbers.size(), Ref.valueOf(cells[7]));
        }
        numbers.put(site.identity(), numbers.size());
        found.add(Double.parseDouble(cells[6]));
        places.add(locus(LocusKey.encode(Names.bytes(cells[0]), Long.parseLong(cells[1]), key)));
      }
    } catch (IllegalArgumentException | ArrayIndexOutOfBoundsException _) {
      throw Model.changed(file.path());
    }
    means = found.build().toArray();
    loci = places.build().sorted().toArray();
    if (numbers.size() != count || means.length != count) {
      throw Model.changed(file.path());
    }
  }

  private static long locus(Bytes key) {
    long locus = 0;
    for (int i = 0; i < key.length(); i++) {
      locus = locus << Byte.SIZE | Byte.toUnsignedInt(key.array()[key.offset() + i]);
    }
    return locus;
  }

  /** Whether any lies at the position of a {@link LocusKey}. */
  public boolean mayBeAt(Bytes key) {
    return Arrays.binarySearch(loci, locus(key)) >= 0;
  }

  /**
   * Whether some files' records at a position give their samples the same calls of these variants,
   * whatever other files have there. Those may show what a record without ALT stands for, which of
   * two opposite indels is meant, and how a guessed REF is to be joined.
   */
  public boolean areUnderstoodAlone(Bytes key, List<Bytes> values) {
    ByteReader in = new ByteReader();
    Set<Alleles> all = new HashSet<>();
    Set<Alleles> certain = new HashSet<>();
    boolean guessed = false;
    for (Bytes value : values) {
      if (RecordValue.isKnownById(value)) {
        return false;
      }
      if (RecordValue.isRecord(value, in)) {
        RecordValue.Layout record = RecordValue.decode(value, in);
        all.add(record.alleles());
        guessed |= record.provisional();
        if (!record.provisional()) {
          certain.add(record.alleles());
        }
      }
    }
    String[] place = LocusKey.print(key, '\t', new ByteWriter()).view().toString().split("\t", -1);
    for (Alleles alleles : all) {
      Site site = new Site(place[0], place[1], VariantId.NONE, alleles.ref(), alleles.alt(), ".");
      int own = numberOf(site);
      int opposite = numberOf(site.swapped());
      boolean isOnlySnp =
          site.isSnp()
              && (own == ABSENT) != (opposite == ABSENT)
              && all.size() == (all.contains(alleles.turnedRound()) ? 2 : 1);
      if (alleles.hasNoAlt()
          || alleles.end() != NO_END
          || (guessed && !isOnlySnp)
          || (opposite != ABSENT && certain.contains(alleles))
          || (own != ABSENT && !site.isSnp() && refOf(own) != Ref.KNOWN)) {
        return false;
      }
    }
    return true;
  }

  int numberOf(Site site) {
    return numbers.getOrDefault(site.identity(), ABSENT);
  }

  /**
   * Whether an allele may be an indel's ALT. Only rsIDs tell variants apart, since each array has
   * its own names. A repeat's insertion and deletion share one, so the frequency must fit as well.
   */
  boolean resembles(int number, String id, CallDecoder.AlleleCount allele) {
    return fits(number, id, allele, DRIFT, 0);
  }

  /**
   * The same for an indel that is spelt like the model's, and so gets the benefit of the doubt.
   *
   * @param suspect whether it has the true REF, and the model's had not
   */
  boolean mayBe(int number, String id, CallDecoder.AlleleCount allele, boolean suspect) {
    return fits(number, id, allele, suspect ? NEAR_DRIFT : FAR_DRIFT, STRAY_COPIES);
  }

  private boolean fits(
      int number, String id, CallDecoder.AlleleCount allele, double drift, int strays) {
    String own = idsOfIndels.getOrDefault(number, VariantId.NONE);
    boolean namedAlike = isNamed(number, id);
    if (!namedAlike && VariantId.listsRsId(id) && VariantId.listsRsId(own)) {
      return false;
    }
    double expected = means[number] / 2;
    double alleles = 2.0 * allele.samples();
    double error =
        Math.sqrt(expected * (1 - expected) * (1 / alleles + (namedAlike ? FAR_DRIFT : drift)));
    return Math.abs(allele.share() - expected) <= MOST_ERRORS * error + strays / alleles;
  }

  Ref refOf(int indel) {
    return refsOfIndels.getOrDefault(indel, Ref.UNRECORDED);
  }

  boolean isNamed(int indel, String id) {
    return !id.equals(VariantId.NONE)
        && VariantId.shareAName(id, idsOfIndels.getOrDefault(indel, VariantId.NONE));
  }

  double mean(int number) {
    return means[number];
  }
}
