package roost.scan.bgen;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.api.Split;
import roost.api.TaskContext;
import roost.formats.BinaryRecords;
import roost.formats.BlockDecoder;
import roost.scan.vcf.BadFile;
import roost.scan.vcf.GenotypeReader;
import roost.scan.vcf.HeaderCache;
import roost.scan.vcf.MalformedLine;
import roost.scan.vcf.RecordRules;
import roost.scan.vcf.RefSource;
import roost.scan.vcf.SideFileNames;
import roost.scan.vcf.Sighting;
import roost.scan.vcf.Site;
import roost.scan.vcf.SiteLine;
import roost.scan.vcf.VcfHeader;
import roost.scan.vcf.VcfReader;

/**
 * Reads BGEN as dosages. Unless the user says which is REF, it is the first allele, provisionally.
 */
public final class BgenReader implements GenotypeReader {
  public static final String SUFFIX = ".bgen";

  private final TaskContext context;
  private final RecordRules rules;
  private final HeaderCache headers;
  private final BinaryRecords records = new BinaryRecords(false);
  private final BlockDecoder decoder = new BlockDecoder();
  private final VariantBlock block = new VariantBlock();
  private final Probabilities probabilities = new Probabilities();
  private final Bytes unpacked = new Bytes();
  private String path = "";
  private @Nullable BgenHeader header;

  public BgenReader(TaskContext context, RecordRules rules, HeaderCache headers) {
    this.context = context;
    this.rules = rules;
    this.headers = headers;
  }

  public static List<String> sampleFilesOf(String name) {
    return SideFileNames.of(name.substring(0, name.length() - SUFFIX.length()) + ".sample");
  }

  @Override
  public void read(Split split, VcfReader.Sink sink) throws IOException {
    rules.startSplit();
    if (!rules.options().useDosages()) {
      throw BadFile.whole("BGEN holds probabilities, which are read only with --dosage DS");
    }
    if (rules.options().refs().inBgen() != RefSource.InBgen.UNKNOWN) {
      rules.sightings().add(Sighting.BGEN);
    }
    try {
      BgenHeader top = top(split);
      records.open(
          split,
          top.bytes(),
          (in, offset) -> VariantBlock.lengthAt(in, offset, top),
          VariantBlock::sift);
      while (records.next()) {
        block.parse(records, top);
        byte[] site = block.site();
        try {
          readVariant(site, top, sink);
        } catch (MalformedLine e) {
          throw SiteLine.blame(split.start(), site, e);
        }
      }
    } catch (BadInputException e) {
      throw BadFile.ifUnreadable(split, e);
    }
  }

  private void readVariant(byte[] line, BgenHeader top, VcfReader.Sink sink) throws IOException {
    if (block.lacksContig()) {
      throw new MalformedLine("it names no chromosome; add that with qctool -assume-chromosome");
    }
    Site site = rules.start(line, 0, top.samples());

    if (site.alts() != Math.max(1, block.alleles() - 1)) {
      throw new MalformedLine("an allele holds a comma");
    }
    takeRef(site);
    probabilities.open(
        unpack(top.compression()),
        top.samples().samples(),
        block.alleles(),
        block.lacksFirstAllele());
    rules.passOn(probabilities, sink);
  }

  /** An allele that PLINK has not seen is no REF, so the other one stays a guess. */
  private void takeRef(Site site) {
    boolean lacksLast = site.hasNoAlt() && block.alleles() > 1 && !block.lacksFirstAllele();
    RefSource.InBgen order = rules.options().refs().inBgen();
    if (order == RefSource.InBgen.FIRST && !block.lacksFirstAllele()) {
      site.takeAsRef(0, true);
    } else if (order == RefSource.InBgen.LAST && !lacksLast) {
      site.takeAsRef(site.hasNoAlt() ? 0 : site.alts(), true);
    }
  }

  private Bytes unpack(BgenHeader.Compression compression) throws MalformedLine {
    if (compression == BgenHeader.Compression.NONE) {
      return block.stored();
    }
    if (block.unpackedBytes() > BinaryRecords.MAX_RECORD_BYTES) {
      throw Probabilities.damaged();
    }
    int length = (int) block.unpackedBytes();
    int room = length + BinaryRecords.PADDING;
    byte[] into = unpacked.array().length < room ? new byte[room] : unpacked.array();
    boolean sound =
        compression == BgenHeader.Compression.ZLIB
            ? decoder.zlib(block.stored(), into, length)
            : decoder.zstd(block.stored(), into, length);
    if (!sound) {
      throw Probabilities.damaged();
    }
    return unpacked.set(into, 0, length);
  }

  private BgenHeader top(Split split) throws IOException {
    if (header == null || !split.path().equals(path)) {
      header = BgenHeader.read(context, split, records, headers);
      path = split.path();
    }
    return header;
  }

  @Override
  public VcfHeader header(Split split) throws IOException {
    return top(split).samples();
  }

  /** How many the header states. Nothing else shows that a file was cut between two. */
  public long variants(Split split) throws IOException {
    return top(split).variants();
  }

  @Override
  public void close() {
    records.close();
    decoder.close();
  }
}
