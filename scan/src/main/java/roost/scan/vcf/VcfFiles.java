package roost.scan.vcf;

import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import roost.api.InputFormat;
import roost.api.Split;

/**
 * Chooses a scan's files. Each split is passed on whole, so that a task's one {@link VcfReader}
 * keeps its buffers, and its place in a long line, from split to split.
 */
public final class VcfFiles implements InputFormat<Split> {
  private static final List<String> READ = List.of(".vcf", ".vcf.gz", ".vcf.bgz");
  private static final List<String> NOT_READ =
      List.of(".bcf", ".bgen", ".pgen", ".vcf.zst", ".vcf.bz2", ".vcf.xz");

  /** A star, a question mark, a class in brackets, or any other character. */
  private static final Pattern GLOB_PART = Pattern.compile("(?s)\\[([!^]?)([^\\[\\]]+)]|.");

  private final List<String> globs;
  private final List<Pattern> excluded;

  public VcfFiles(List<String> excludedGlobs) {
    globs = excludedGlobs;
    excluded = excludedGlobs.stream().map(VcfFiles::compile).toList();
  }

  private static Pattern compile(String glob) {
    String regex =
        GLOB_PART
            .matcher(glob)
            .replaceAll(
                part ->
                    Matcher.quoteReplacement(
                        switch (part.group()) {
                          case "*" -> ".*";
                          case "?" -> ".";
                          default ->
                              part.group(2) == null
                                  ? Pattern.quote(part.group())
                                  : (part.group(1).isEmpty() ? "[" : "[^")
                                      + part.group(2).replaceAll("[\\\\&^]", "\\\\$0")
                                      + "]";
                        }));
    return Pattern.compile(regex, Pattern.DOTALL);
  }

  @Override
  public void read(Split split, Sink<Split> splits) throws IOException {
    splits.accept(split);
  }

  @Override
  public boolean accepts(String path) {
    return READ.stream().anyMatch(path::endsWith) && isWanted(path);
  }

  /** A path also excludes itself, so that one from an error can be pasted whatever is in it. */
  public boolean isExcluded(String path) {
    return globs.contains(path) || excluded.stream().anyMatch(glob -> glob.matcher(path).matches());
  }

  /** The suffix of a file that holds genotypes which the scan would lose by skipping it. */
  public Optional<String> unreadFormat(String path) {
    String lowerCase = path.toLowerCase(Locale.ROOT);
    return NOT_READ.stream()
        .filter(suffix -> lowerCase.endsWith(suffix) && isWanted(path))
        .findAny();
  }

  private boolean isWanted(String path) {
    return InputFormat.super.accepts(path) && !isExcluded(path);
  }
}
