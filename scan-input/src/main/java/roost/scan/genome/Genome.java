package roost.scan.genome;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import roost.api.TaskContext;
import roost.scan.text.CheckedBytes;
import roost.scan.text.Contigs;
import roost.scan.text.Names;

/** A FASTA file's sequences, two bases to a byte, in a local file that tasks share. Immutable. */
public final class Genome {
  /** By their codes. N also stands for the other letters. */
  static final String BASES = "NACGT";

  static final int BLOCK_BYTES = 256;
  static final int SLAB_BYTES = 4 << 20;

  private static final Pattern ACCESSION = Pattern.compile("(NC_|CM|J)(\\d{5,6})\\.\\d+");

  /**
   * The accession of chromosome 1 in RefSeq, in GenBank, and in RefSeq's T2T. The others follow.
   */
  private static final Map<String, List<Integer>> FIRST_ACCESSIONS =
      Map.of("NC_", List.of(1, 60_925), "CM", List.of(663));

  /** That of everyone's MT but hg19's, whose chrM is an older sequence. */
  private static final int BASES_OF_MT = 16_569;

  /**
   * @param start the number of bases before it in the file
   */
  record Sequence(String name, long start, long length) {}

  private final List<CheckedBytes> slabs;
  private final Map<String, Sequence> byName = new HashMap<>();
  private final Map<Integer, Sequence> human = new HashMap<>();

  Genome(List<Sequence> sequences, List<CheckedBytes> slabs) {
    this.slabs = slabs;
    for (Sequence sequence : sequences) {
      byName.putIfAbsent(withoutChr(sequence.name()), sequence);
      human.merge(
          codeOf(sequence.name()),
          sequence,
          (first, later) -> later.length() == BASES_OF_MT ? later : first);
    }
    human.remove(Contigs.OTHER);
  }

  /** Reads the file once on each machine. It needs no index, and so can't meet a stale one. */
  public static Genome of(TaskContext context, Fasta file) throws IOException {
    return context.shared(
        Genome.class,
        () ->
            FastaReader.read(
                context.pinnedFile(file.path(), file.id()),
                context.workFolder(),
                context::progress));
  }

  private static String withoutChr(String name) {
    return name.regionMatches(true, 0, "chr", 0, 3) ? name.substring(3) : name;
  }

  private static int codeOf(String name) {
    Matcher accession = ACCESSION.matcher(name);
    if (!accession.matches()) {
      return Contigs.code(Names.bytes(name));
    }
    if (name.startsWith("NC_012920.") || name.startsWith("J01415.")) {
      return Contigs.MT;
    }
    return FIRST_ACCESSIONS.getOrDefault(accession.group(1), List.of()).stream()
        .map(first -> Integer.parseInt(accession.group(2)) - first + 1)
        .filter(code -> code >= 1 && code <= Contigs.Y)
        .findAny()
        .orElse(Contigs.OTHER);
  }

  /** By a {@link Names raw} name. The spelling comes first, since hg19 has both chrM and chrMT. */
  public @Nullable Contig contig(String name) {
    Sequence found = byName.getOrDefault(withoutChr(name), human.get(codeOf(name)));
    return found == null ? null : new Contig(found);
  }

  /** One thread's view of a sequence. */
  public final class Contig {
    private static final int SLAB_BLOCKS = SLAB_BYTES / BLOCK_BYTES;

    private final Sequence sequence;
    private final byte[] block = new byte[BLOCK_BYTES];
    private long loaded = -1;

    private Contig(Sequence sequence) {
      this.sequence = sequence;
    }

    public long length() {
      return sequence.length();
    }

    /** A capital, for a position from 1 to the length. */
    public char baseAt(long position) {
      long base = sequence.start() + position - 1;
      long wanted = base / 2 / BLOCK_BYTES;
      if (wanted != loaded) {
        loaded = -1;
        slabs.get((int) (wanted / SLAB_BLOCKS)).read(wanted % SLAB_BLOCKS, block);
        loaded = wanted;
      }
      return BASES.charAt((block[(int) (base / 2 % BLOCK_BYTES)] >> (4 * (base & 1))) & 15);
    }
  }
}
