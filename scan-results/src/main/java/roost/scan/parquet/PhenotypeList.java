package roost.scan.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.stream.Collectors;
import roost.scan.cells.Tested;

/** The scan's phenotypes, as the first part's footer lists them: a kind and a name on each line. */
final class PhenotypeList {
  static final String KEY = "roost.phenotypes";

  private static final String LINEAR = "linear";
  private static final String CASE_CONTROL = "case/control";

  private PhenotypeList() {}

  static String print(List<Tested> phenotypes) {
    return phenotypes.stream()
        .map(
            each ->
                (each.linear() ? LINEAR : CASE_CONTROL)
                    + " "
                    + URLEncoder.encode(each.name(), UTF_8))
        .collect(Collectors.joining("\n"));
  }

  static List<Tested> parse(String list, boolean hasInfo) {
    return list.lines()
        .map(line -> line.split(" ", 2))
        .map(
            words ->
                new Tested(URLDecoder.decode(words[1], UTF_8), words[0].equals(LINEAR), hasInfo))
        .toList();
  }
}
