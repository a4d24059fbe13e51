package roost.cli.jobs;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import roost.api.BadInputException;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.scan.files.GenotypeFiles;

/** Checks what a scan's tasks can't see: its inputs' own names, and what its patterns miss. */
final class ScanInputs {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private final RoostClient client;
  private final List<String> inputs;

  ScanInputs(RoostClient client, List<String> inputs) {
    this.client = client;
    this.inputs = inputs;
  }

  void check(List<String> excluded) throws IOException {
    if (inputs.contains("")) {
      return; // Refused with the job's other options.
    }
    for (String glob : excluded) {
      refuseSlip(glob);
    }
    for (String input : inputs) {
      refuseShards(client.stat(input), new GenotypeFiles(excluded));
    }
  }

  /** A misspelt pattern lets in all that it should keep out, so each must match a file. */
  private void refuseSlip(String glob) throws IOException {
    String bare = glob.replaceFirst("/+$", "");
    if (matchesAny(glob, entry -> !entry.folder())) {
      return;
    }
    // A final * takes in all that a matching folder holds.
    if (!glob.endsWith("*") && matchesAny(bare, FileStatus::folder)) {
      throw new IllegalArgumentException(
          "--exclude matches files, and %s is a folder. Give --exclude '%s/*'"
              .formatted(glob, bare));
    }
    throw new IllegalArgumentException(
        "--exclude '%s' names nothing in %s. Check its spelling, and give the path below --input. If its files have been removed, leave the option out"
            .formatted(glob, String.join(" or ", inputs)));
  }

  private boolean matchesAny(String glob, Predicate<FileStatus> wanted) throws IOException {
    GenotypeFiles pattern = new GenotypeFiles(List.of(glob));
    for (String input : inputs) {
      BiPredicate<String, FileStatus> matches =
          (path, entry) -> wanted.test(entry) && pattern.isExcluded(path);
      if (find(client.stat(input), fixedStart(glob), matches).isPresent()) {
        return true;
      }
    }
    return false;
  }

  /** The names before the first that has a wildcard. All matches lie at or below them. */
  private static String fixedStart(String glob) {
    String[] halves = WILDCARD.split(glob, 2);
    return halves.length == 1
        ? glob
        : halves[0].substring(0, Math.max(0, halves[0].lastIndexOf('/')));
  }

  private void refuseShards(FileStatus input, GenotypeFiles files) throws IOException {
    if (input.folder() && GenotypeFiles.isNamedLikeGenotypes(input.path())) {
      Optional<String> shard =
          find(input, "", (path, entry) -> !entry.folder() && files.isShard(input.path(), path));
      if (shard.isPresent()) {
        throw new BadInputException(
            "%s/%s: %s.".formatted(input.path(), shard.get(), GenotypeFiles.SHARDS_ARE_LOST));
      }
    }
  }

  /** The first path below the input that passes the test, looked for at and below a start. */
  private Optional<String> find(
      FileStatus input, String start, BiPredicate<String, FileStatus> test) throws IOException {
    if (!input.folder()) {
      String name = input.path().substring(input.path().lastIndexOf('/') + 1);
      return Optional.of(name).filter(_ -> test.test(name, input));
    }
    String root = input.path().endsWith("/") ? input.path() : input.path() + "/";
    String top = start.isEmpty() ? input.path() : root + start;
    if (!start.isEmpty()) {
      if (!isPlainPath(start) || !client.exists(top)) {
        return Optional.empty();
      }
      FileStatus found = client.stat(top);
      if (test.test(start, found) || !found.folder()) {
        return Optional.of(start).filter(_ -> test.test(start, found));
      }
    }
    try (Listing listing = client.list(top, true)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        String path = entry.path().substring(Math.min(root.length(), entry.path().length()));
        if (!path.isEmpty() && test.test(path, entry)) {
          return Optional.of(path);
        }
      }
    }
    return Optional.empty();
  }

  private static boolean isPlainPath(String path) {
    return List.of(path.split("/", -1)).stream().noneMatch(List.of("", ".", "..")::contains);
  }
}
