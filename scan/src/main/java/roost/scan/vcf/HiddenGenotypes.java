package roost.scan.vcf;

import java.io.IOException;
import java.util.Optional;
import java.util.regex.Pattern;
import roost.api.Split;
import roost.formats.FileStart;
import roost.scan.text.Names;

/** Knows genotypes by their content, in a file whose name doesn't show them. */
public final class HiddenGenotypes {
  private static final Pattern VCF =
      Pattern.compile(
          "(\\xEF\\xBB\\xBF)?\\s*(##fileformat=VCF|#CHROM\\tPOS\\tID\\tREF\\tALT\\tQUAL\\tFILTER\\tINFO\\tFORMAT)");
  private static final Pattern BCF = Pattern.compile("BCF[\\x02\\x04]");
  private static final Pattern ARCHIVE = Pattern.compile("(?s)PK\\x03\\x04|.{257}ustar");
  private static final Pattern MEMBER = Pattern.compile("(?i)\\.(vcf|bcf|bgen|pgen)");

  private HiddenGenotypes() {}

  /** What is wrong, if skipping the file would lose genotypes. */
  public static Optional<String> whyLost(Split file) throws IOException {
    byte[] bytes = FileStart.of(file);
    String start = Names.raw(bytes, 0, bytes.length);
    if (VCF.matcher(start).lookingAt()) {
      return Optional.of(
          "it holds a VCF under a name that is not read, and would be lost; name it .vcf or .vcf.gz, after joining any pieces");
    }
    if (BCF.matcher(start).lookingAt()) {
      return Optional.of(
          "it holds BCF, which is not read, and would be lost; convert it to .vcf.gz");
    }
    if (ARCHIVE.matcher(start).lookingAt() && MEMBER.matcher(start).find()) {
      return Optional.of(
          "it is an archive that names genotype files, which would be lost; unpack it");
    }
    return Optional.empty();
  }
}
