package roost.cli.jobs;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.jar.Manifest;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import roost.api.Job;
import roost.runner.JobLoader;
import roost.wire.RoostException;
import roost.wire.proto.ErrorCode;

/** {@code roost run}. */
@Command(
    name = "run",
    customSynopsis = "roost run JAR [CLASS] --output PATH [OPTIONS] [-- ARGS]",
    description = "Run a Java job: a class that implements roost.api.Job.",
    footer = {
      "%nExample:",
      "  roost run examples.jar roost.examples.WordCount --input /books --output /words"
    })
public final class RunCommand implements Callable<Integer> {
  @Spec CommandSpec command = CommandSpec.create();
  @Mixin JobOptions options = new JobOptions();

  @Parameters(
      arity = "1..*",
      paramLabel = "JAR [CLASS]",
      hideParamSyntax = true,
      description =
          "The job with its libraries, and its class (default: the jar's Main-Class)."
              + " What follows -- goes to the job.")
  List<String> words = new ArrayList<>();

  @Option(
      names = "--ref",
      paramLabel = "PATH",
      description = "A file in Roost of which each machine gets a local copy.")
  List<String> references = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "LOCAL",
      description = "A local file of which each machine gets a copy.")
  List<Path> files = new ArrayList<>();

  @Option(
      names = "--pin",
      paramLabel = "PATH",
      description = "A file or tree in Roost that tasks may read as it is now. It is not copied.")
  List<String> pinned = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    pinned.forEach(options::pin);
    List<String> given = command.commandLine().getParseResult().expandedArgs();
    int dashes = given.indexOf("--");
    List<String> args = dashes < 0 ? List.of() : given.subList(dashes + 1, given.size());
    int own = words.size() - args.size();
    if (own < 1 || own > 2) {
      throw new IllegalArgumentException(
          "Give the jar and at most one class. Put the job's own arguments after --");
    }
    Path jar = Path.of(words.getFirst());
    String mainClass = mainClass(jar);
    String className = own == 2 ? words.get(1) : mainClass;
    if (className == null) {
      throw new IllegalArgumentException(
          jar + " names no Main-Class. Give the job's class after the jar.");
    }
    try (JobLoader loader = new JobLoader(jar)) {
      Thread.currentThread().setContextClassLoader(loader);
      Job job = JobLoader.instantiate(loader, className);
      return options.run(job, className, args, references, files, jar);
    } catch (LinkageError e) {
      throw new IllegalArgumentException(
          "Cannot define the job: " + e + ". Put the libraries that it uses in its jar.", e);
    }
  }

  private static @Nullable String mainClass(Path jar) throws IOException {
    if (!Files.isRegularFile(jar)) {
      throw new RoostException(ErrorCode.NOT_FOUND, "There is no local file " + jar);
    }
    try (JarFile file = new JarFile(jar.toFile())) {
      Manifest manifest = file.getManifest();
      return manifest == null
          ? null
          : manifest.getMainAttributes().getValue(Attributes.Name.MAIN_CLASS);
    } catch (ZipException e) {
      throw new IllegalArgumentException(jar + " is not a jar: " + e.getMessage(), e);
    }
  }
}
