package roost.client;

import java.util.Set;

/** What the suffixes of files' names say. Each method takes a name or a path. */
public final class FileNames {
  private static final Set<String> COMPRESSED = Set.of(".gz", ".bgz", ".bz2", ".xz", ".zst");

  /** These are added to the whole name of the file that they describe. */
  private static final Set<String> INDEXES =
      Set.of(".tbi", ".csi", ".bgi", ".pgi", ".bai", ".crai", ".fai", ".gzi", ".idx", ".md5");

  private FileNames() {}

  /** Without its suffix. That of compression counts with the one before: {@code .vcf.gz}. */
  public static String stem(String path) {
    return withoutSuffix(without(COMPRESSED, path));
  }

  /** What the files that a tool reads together have in common, as a BGEN, its index and samples. */
  public static String family(String path) {
    return stem(without(INDEXES, path));
  }

  private static String without(Set<String> suffixes, String path) {
    String rest = withoutSuffix(path);
    return suffixes.contains(path.substring(rest.length())) ? rest : path;
  }

  /** Leading dots start no suffix. */
  private static String withoutSuffix(String path) {
    int start = path.lastIndexOf('/') + 1;
    while (start < path.length() && path.charAt(start) == '.') {
      start++;
    }
    int dot = path.lastIndexOf('.');
    return dot > start ? path.substring(0, dot) : path;
  }
}
