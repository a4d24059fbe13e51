package roost.scan;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.UnaryOperator;

/** A scan of the files that plink2 and bcftools wrote for {@code resources/formats/make.py}. */
abstract class FormatFixture extends ScanFixture {
  static final String BED = "dosages.bed dosages.bim dosages.fam";
  static final String PGEN = "calls.pgen calls.pvar calls.psam";
  static final String DOSAGE_PGEN = "dosages.pgen dosages.pvar.zst dosages.psam";

  private static final Path FOLDER = Path.of("src/test/resources/formats");

  /** Makes these files the whole input, and returns the name of the first. */
  String use(String names) throws IOException {
    table = Files.readString(FOLDER.resolve("pheno.tsv"));
    files.clear();
    for (String name : names.split(" ", -1)) {
      files.put(name, Files.readAllBytes(FOLDER.resolve(name)));
    }
    return names.split(" ", -1)[0];
  }

  byte[] bytesOf(String name) {
    return requireNonNull(files.get(name));
  }

  void edit(String name, UnaryOperator<String> change) {
    file(name, change.apply(new String(bytesOf(name), UTF_8)));
  }
}
