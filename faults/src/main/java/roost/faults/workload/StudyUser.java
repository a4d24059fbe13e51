package roost.faults.workload;

import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import roost.faults.history.Result;

/**
 * A client that runs jobs in stages and follow-ups on a cohort, of which one file comes and goes.
 * So they meet kept genotypes that are current, incomplete or partly withdrawn.
 */
final class StudyUser {
  private static final List<JobKind> JOBS = List.of(JobKind.FIT, JobKind.REGION, JobKind.GENES);

  /** Where the file is, and a client that knows what the jobs must give then. */
  private record Night(String file, JobUser user) {}

  private final Session session;
  private final Inputs inputs;
  private final Random random;
  private Night tonight;
  private Night next;
  private int steps;

  /** Loads the cohort, and runs each job with and without the file. No fault may strike yet. */
  StudyUser(Session session, Inputs inputs, Path local, Random random)
      throws IOException, InterruptedException {
    this.session = session;
    this.inputs = inputs;
    this.random = random;
    Inputs.must(
        session
            .cli()
            .run(
                "generate",
                local.toString(),
                "--shape=families",
                "--bytes=6m",
                "--files=40",
                "--samples=800",
                "--seed=" + random.nextInt(1 << 30)));
    session.client().put(local, inputs.study());
    next = learn(session.files(inputs.study() + "/vcf").getFirst());
    String aside = inputs.study() + "/aside";
    session.client().move(next.file(), aside);
    tonight = learn(aside);
  }

  void step() throws InterruptedException {
    if (steps % 2 == 0) {
      session.history().require("a study's file can be moved", JobUser.OUTAGE, this::moveFile);
    }
    tonight.user().run(JOBS.get(steps++ % JOBS.size()));
  }

  private Night learn(String file) throws IOException, InterruptedException {
    Map<JobKind, String> expected = new EnumMap<>(JobKind.class);
    JobUser user = new JobUser(session, inputs, expected, random);
    for (JobKind kind : JOBS) {
      expected.put(kind, user.failureFree(kind));
    }
    return new Night(file, user);
  }

  private Result moveFile() throws IOException {
    // An earlier try may have moved it, and lost the answer.
    if (!session.client().exists(next.file())) {
      session.client().move(tonight.file(), next.file());
    }
    Night last = tonight;
    tonight = next;
    next = last;
    return Result.OK;
  }
}
