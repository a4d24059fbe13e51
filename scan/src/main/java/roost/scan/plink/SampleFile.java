package roost.scan.plink;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import roost.api.Split;
import roost.scan.genotype.Genotypes;
import roost.scan.vcf.BadFile;
import roost.scan.vcf.HeaderCache;
import roost.scan.vcf.SideFileLines;
import roost.scan.vcf.VcfHeader;

/** A .fam or a .psam. Immutable. */
final class SampleFile {
  private static final List<String> FAM_COLUMNS = List.of("#FID", "IID", "PAT", "MAT", "SEX");
  private static final Set<String> MALE = Set.of("1", "M", "m");

  private final VcfHeader header;
  private final long[] males;

  SampleFile(Split file, HeaderCache headers) throws IOException {
    SampleNames names = new SampleNames();
    BitSet male = new BitSet();
    try (SideFileLines lines = new SideFileLines(file)) {
      lines.openAll();
      List<String> columns = FAM_COLUMNS;
      boolean more = lines.next();
      for (; more && lines.startsWithHash(); more = lines.next()) {
        columns =
            Set.of("#FID", "#IID").contains(lines.texts().getFirst()) ? lines.texts() : columns;
      }
      int id = Math.max(columns.indexOf("#IID"), columns.indexOf("IID"));
      int sex = columns.indexOf("SEX");
      if (id < 0 || !more) {
        throw lines.fault(more ? "has no column IID" : "lists no samples");
      }
      for (int sample = 0; more; more = lines.next(), sample++) {
        lines.requireCells(columns.size());
        names.add(id == 0 ? "0" : lines.text(0), lines.text(id));
        male.set(sample, sex >= 0 && MALE.contains(lines.text(sex)));
      }
      try {
        header = headers.ofSamples(names.ids());
      } catch (BadFile e) {
        throw lines.fault("can't name its samples: " + e.problem());
      }
    }
    males = male.toLongArray();
  }

  VcfHeader header() {
    return header;
  }

  /** PLINK stores a man's one X as two equal alleles, and exports that as a haploid call. */
  void markMalesOnX(Genotypes calls) {
    for (int word = 0; word < males.length; word++) {
      long heterozygous = calls.carriers()[word] & ~calls.homozygous()[word];
      calls.addHaploids(word, males[word] & ~heterozygous);
    }
  }
}
