package roost.scan.table;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import roost.api.BadInputException;
import roost.scan.text.ArgLists;

/**
 * The files of predictions that --loco gives for a scan's phenotypes.
 *
 * @param path of REGENIE's list
 * @param files in the order of the phenotypes
 */
public record PredictionList(String path, List<String> phenotypes, List<String> files) {
  public PredictionList {
    phenotypes = List.copyOf(phenotypes);
    files = List.copyOf(files);
  }

  /** Each line is a phenotype and a path, whose last name is looked for beside the list. */
  public static PredictionList parse(String path, String text, Predicate<String> scanned)
      throws BadInputException {
    String folder = path.substring(0, path.lastIndexOf('/') + 1);
    Map<String, String> files = new LinkedHashMap<>();
    for (String line : text.lines().map(Spelling::trimmed).filter(l -> !l.isEmpty()).toList()) {
      String[] words = line.split("[ \t]+", 2);
      if (words.length < 2) {
        throw new BadInputException(
            "%s: the line '%s' is not a phenotype and a path. Give REGENIE's _pred.list to --loco."
                .formatted(path, Spelling.shown(line)));
      }
      String file = folder + words[1].substring(words[1].lastIndexOf('/') + 1);
      if (scanned.test(words[0])
          && (files.containsValue(file) || files.put(words[0], file) != null)) {
        throw new BadInputException(
            "%s names %s or %s twice. Give each phenotype one file, with a name of its own."
                .formatted(path, words[0], file));
      }
    }
    return new PredictionList(path, List.copyOf(files.keySet()), List.copyOf(files.values()));
  }

  String fileOf(String phenotype) throws BadInputException {
    int place = phenotypes.indexOf(phenotype);
    if (place < 0) {
      throw new BadInputException(
          "%s has no line for phenotype %s. Add its predictions, or leave it out of the scan."
              .formatted(path, phenotype));
    }
    return files.get(place);
  }

  List<String> toArgs() {
    return ArgLists.join(List.of(List.of(path), phenotypes, files));
  }

  static @Nullable PredictionList fromArgs(List<String> args) {
    ArgLists lists = new ArgLists(args);
    return args.isEmpty()
        ? null
        : new PredictionList(lists.next().getFirst(), lists.next(), lists.next());
  }
}
