package roost.meta.node;

import java.util.UUID;
import java.util.regex.Pattern;
import roost.wire.proto.JobSpec;

/** Adds to a submitted job what format 5's command leaves out. */
final class OlderSpecs {
  /** Later commands put a digest after the class. See {@code roost.runner.attempt.KeptForm}. */
  private static final Pattern NAMES_ARGUMENTS = Pattern.compile("\\S+ job \\S+ \\S+/");

  private OlderSpecs() {}

  /** A jar's mapper may use any argument, so its kept output must be named by them all. */
  static void nameKeptOutputByArguments(JobSpec.Builder job) {
    if (!job.getJar().isEmpty()) {
      byte[] args = JobSpec.newBuilder().addAllArgs(job.getArgsList()).build().toByteArray();
      UUID digest = UUID.nameUUIDFromBytes(args);
      name(job, digest);
      job.getStagesBuilderList().forEach(stage -> name(stage, digest));
    }
  }

  /** In front, since runners check a form's end. */
  private static void name(JobSpec.Builder stage, UUID digest) {
    String form = stage.getKeptForm();
    if (!form.isEmpty() && !NAMES_ARGUMENTS.matcher(form).lookingAt()) {
      stage.setKeptForm("args=" + digest + " " + form);
    }
  }
}
