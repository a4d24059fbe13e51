package roost.scan.plink;

import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import roost.api.Split;
import roost.api.TaskContext;
import roost.scan.vcf.SideFileLines;

/**
 * The names of the side files of a .bed or a .pgen.
 *
 * @param variants those that the list of variants may have
 */
public record PlinkNames(String samples, List<String> variants) {
  public static final String BED = ".bed";
  public static final String PGEN = ".pgen";

  public static PlinkNames of(String name) {
    String stem = name.substring(0, name.lastIndexOf('.'));
    return name.endsWith(BED)
        ? new PlinkNames(stem + ".fam", List.of(stem + ".bim"))
        : new PlinkNames(stem + ".psam", List.of(stem + ".pvar", stem + ".pvar.zst"));
  }

  public List<String> all() {
    return Stream.concat(Stream.of(samples), variants.stream()).toList();
  }

  /**
   * Whether a file is UCSC's kind of .bed. Beside a .fam or a .bim, it is a damaged one of PLINK.
   */
  public static boolean isListOfRegions(TaskContext context, Split file) throws IOException {
    if (!file.path().endsWith(BED)) {
      return false;
    }
    for (String side : of(SideFileLines.nameOf(file)).all()) {
      if (context.sideFile(file, side).isPresent()) {
        return false;
      }
    }
    return !PgenLayout.hasMagic(file);
  }
}
