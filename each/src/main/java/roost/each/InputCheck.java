package roost.each;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import roost.client.FileStatus;
import roost.client.Listing;
import roost.client.RoostClient;
import roost.client.cluster.RoostPaths;
import roost.wire.EachJobs;
import roost.wire.JobInputs;
import roost.wire.RoostException;
import roost.wire.proto.Each;
import roost.wire.proto.ErrorCode;
import roost.wire.proto.JobSpec;

/** Finds what would fail a job's runs, before it is submitted. */
public final class InputCheck {
  private static final int MOST_NAME_BYTES = 255;
  private static final int MOST_LISTED = 10_000;
  private static final Pattern PLAIN_TO_A_SHELL =
      Pattern.compile("[\\p{L}\\p{N}_.][\\p{L}\\p{M}\\p{N}_./,:=+@%-]*");

  /** A folder that the listing is in. */
  private record Folder(String prefix, Set<String> files, List<String> matched) {}

  private final RoostClient client;
  private final Each job;
  private final List<String> inputs;
  private final Predicate<String> selection;
  private final Set<String> takenNames = new HashSet<>(Set.of(RunNames.OUT));
  private final boolean namesEnterAScript;
  private final List<String> problems = new ArrayList<>();
  private final List<String> siblingsOfNamedFiles = new ArrayList<>();
  private long problemCount;
  private boolean lacksSibling;
  private long matches;

  private InputCheck(RoostClient client, JobSpec spec) {
    this.client = client;
    job = spec.getEach();
    inputs = JobInputs.of(spec);
    selection = EachJobs.selection(spec);
    namesEnterAScript = Scripts.in(job.getCommandList()).anyMatch(RunNames::hasPlaceholder);
  }

  /** Needs no cluster. */
  public static void requireSoundTemplates(Each job) {
    String program = job.getCommand(0);
    if (program.isEmpty() || RunNames.hasPlaceholder(program)) {
      throw new IllegalArgumentException(
          "The first word after -- must name a program. Files' names can only be its arguments.");
    }
    for (String sibling : job.getSiblingsList()) {
      if (sibling.isEmpty() || sibling.contains("/") || sibling.contains("{path}")) {
        throw new IllegalArgumentException(
            "--with takes names in the matched file's folder, such as '{stem}.bim', and not '%s'. Give other files with --ref."
                .formatted(sibling));
      }
    }
    if (!job.getStdout().isEmpty()
        && Stream.of(job.getStdout().split("/", -1)).anyMatch(name -> name.matches("\\.{0,2}"))) {
      throw new IllegalArgumentException(
          "--stdout takes a path below the output, such as '{path}.txt', and not "
              + job.getStdout());
    }
  }

  /**
   * Returns the siblings that lie outside the job's inputs, which it must pin.
   *
   * @param spec with normalized inputs, and a name for each reference
   */
  public static List<String> run(RoostClient client, JobSpec spec, List<Path> attachments)
      throws IOException {
    InputCheck check = new InputCheck(client, spec);
    Stream.concat(
            spec.getReferenceNamesList().stream().map(name -> name.split("/", -1)[0]),
            attachments.stream().map(file -> String.valueOf(file.getFileName())))
        .forEach(check::take);
    for (String input : check.inputs) {
      check.walk(input);
    }
    check.conclude();
    return check.siblingsOfNamedFiles;
  }

  private void take(String referenceName) {
    if (referenceName.equals(RunNames.OUT)) {
      throw new IllegalArgumentException(
          "A reference can't be named out, as the program's folder is");
    }
    takenNames.add(referenceName);
  }

  private void walk(String input) throws IOException {
    Deque<Folder> open = new ArrayDeque<>();
    try (Listing listing = client.list(input, true)) {
      for (FileStatus entry = listing.next(); entry != null; entry = listing.next()) {
        String path = entry.path();
        if (!entry.folder() && path.equals(input)) {
          checkNamed(path);
        } else if (!entry.folder()) {
          String prefix = path.substring(0, path.lastIndexOf('/') + 1);
          while (!open.isEmpty() && !prefix.startsWith(open.getFirst().prefix)) {
            check(open.pop());
          }
          if (open.isEmpty() || !open.getFirst().prefix.equals(prefix)) {
            open.push(new Folder(prefix, new HashSet<>(), new ArrayList<>()));
          }
          add(path, open.getFirst());
        }
      }
    }
    open.forEach(this::check);
  }

  private void add(String path, Folder folder) {
    if (job.getSiblingsCount() == 0) {
      if (selection.test(path)) {
        check(path, Set.of());
      }
      return;
    }
    folder.files.add(path.substring(folder.prefix.length()));
    if (selection.test(path)) {
      folder.matched.add(path);
    }
  }

  private void check(Folder folder) {
    folder.matched.forEach(path -> check(path, folder.files));
  }

  private void checkNamed(String path) throws IOException {
    if (!selection.test(path)) {
      return;
    }
    Set<String> present = new HashSet<>();
    for (String name : namesOf(path).siblings(job)) {
      String sibling = RoostPaths.child(RoostPaths.parent(path), name);
      if (client.exists(sibling) && !client.stat(sibling).folder()) {
        present.add(name);
        siblingsOfNamedFiles.add(sibling);
      }
    }
    check(path, present);
  }

  private RunNames namesOf(String path) {
    return new RunNames(EachJobs.belowInput(inputs, path));
  }

  private void check(String path, Set<String> filesBeside) {
    matches++;
    RunNames names = namesOf(path);
    List<String> local = new ArrayList<>(names.siblings(job));
    List<String> missing = local.stream().filter(name -> !filesBeside.contains(name)).toList();
    if (!missing.isEmpty()) {
      lacksSibling = true;
      note(path, "it lacks " + String.join(" and ", missing));
    }
    local.add(names.name());
    local.stream()
        .filter(takenNames::contains)
        .forEach(name -> note(path, "a reference or the folder out has the name " + name));
    local.addAll(List.of(names.folders().split("/", -1)));
    if (local.stream().anyMatch(name -> name.getBytes(UTF_8).length > MOST_NAME_BYTES)) {
      note(path, "a local name may have only " + MOST_NAME_BYTES + " bytes");
    }
    if (namesEnterAScript
        && !Stream.of(names.name(), names.relativePath())
            .allMatch(PLAIN_TO_A_SHELL.asMatchPredicate())) {
      note(
          path,
          "the shell would misread its name. Pass it after the script: sh -c 'wc \"$1\"' sh {}");
    }
  }

  private void note(String path, String problem) {
    if (problemCount++ < MOST_LISTED) {
      problems.add("\n  " + path + ": " + problem);
    }
  }

  private void conclude() throws RoostException {
    if (matches == 0) {
      throw new RoostException(
          ErrorCode.NOT_FOUND,
          "No file in %s matches %s"
              .formatted(String.join(" or ", inputs), String.join(" or ", job.getMatchList())));
    }
    if (problemCount > 0) {
      problems.sort(null);
      throw new RoostException(
          lacksSibling ? ErrorCode.NOT_FOUND : ErrorCode.INVALID,
          "Nothing was run, because of these files:"
              + String.join("", problems)
              + (problemCount > MOST_LISTED
                  ? "\n  and " + (problemCount - MOST_LISTED) + " more"
                  : ""));
    }
  }
}
