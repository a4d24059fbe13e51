package roost.faults.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import roost.client.jobs.JobClient;
import roost.faults.history.History;
import roost.faults.history.Op.Kind;
import roost.faults.history.Op.Outcome;
import roost.faults.history.Result;
import roost.wire.proto.JobRecord;

/** A client that imports one folder again and again, and watches the files arrive. */
final class ImportUser {
  private static final String LABEL = "/import-";
  private static final int FILES = 40;

  private final Session session;
  private final JobClient jobs;
  private final Path source;
  private final String entries;
  private final Random random;
  private int number;

  /** Makes the source, which every worker must be able to read. */
  ImportUser(Session session, Path source, Random random) throws IOException {
    this.session = session;
    this.source = source;
    this.random = random;
    jobs = new JobClient(session.client());
    List<String> made = new ArrayList<>();
    for (int i = 0; i < FILES; i++) {
      byte[] bytes = new byte[i == 0 ? 600_000 : random.nextInt(1 << random.nextInt(18))];
      random.nextBytes(bytes);
      Files.write(Files.createDirectories(source.resolve("d" + i % 3)).resolve("f" + i), bytes);
      made.add("/d" + i % 3 + "/f" + i + "=" + Content.of(bytes));
    }
    entries = String.join(" ", made);
  }

  static boolean isTarget(String path) {
    return path.startsWith(LABEL);
  }

  /** Records every file that has arrived, with its content. */
  static Result look(Session session, String target) {
    String folder = session.base() + target;
    History.Action read =
        () -> {
          List<String> seen = new ArrayList<>();
          for (String file : session.files(folder)) {
            seen.add(file.substring(folder.length()) + "=" + Content.of(session.bytes(file)));
          }
          return Result.ok(String.join(" ", seen));
        };
    return session.history().record(Kind.READ, target, "", read);
  }

  void step() throws InterruptedException {
    String target = LABEL + ++number;
    int draw = random.nextInt(6);
    if (draw < 3) {
      watch(target, List.of(start(target, true)));
    }
    // A cancelled import that is not resumed stays, so the audit would see a late file.
    if (draw > 0) {
      Thread first = start(target, false);
      watch(target, draw == 3 ? List.of(first, start(target, false)) : List.of(first));
      if (random.nextInt(10) > 0) {
        session.remove(target);
      }
    }
    Thread.sleep(random.nextInt(2000));
  }

  private Thread start(String target, boolean cancel) {
    History.Action job = () -> attend(target, cancel);
    return Thread.ofPlatform()
        .daemon()
        .start(() -> session.history().record(Kind.IMPORT, target, entries, job));
  }

  private void watch(String target, List<Thread> imports) throws InterruptedException {
    for (Thread running : imports) {
      while (!running.join(Duration.ofMillis(200))) {
        look(session, target);
      }
    }
    look(session, target);
  }

  private Result attend(String target, boolean cancel) throws IOException, InterruptedException {
    String folder = session.base() + target;
    Result submitted = session.cli().run("import", "--detach", source.toString(), folder);
    if (!submitted.succeeded()) {
      return submitted;
    }
    long id = Long.parseLong(submitted.detail().lines().toList().getLast());
    if (cancel) {
      // If this meets an outage, the import goes on, and is checked all the same.
      var _ = History.attempt(() -> cancelMidway(id, folder));
    }
    List<JobRecord> ended = new ArrayList<>();
    Result waited =
        History.retry(
            JobUser.OUTAGE,
            () -> {
              ended.add(jobs.await(id, _ -> {}));
              return Result.OK;
            });
    return ended.isEmpty()
        ? Result.of(Outcome.HUNG, waited.detail())
        : outcome(ended.getFirst(), cancel);
  }

  private Result cancelMidway(long id, String folder) throws IOException, InterruptedException {
    for (int look = 0; look < 500 && !hasFiles(folder); look++) {
      Thread.sleep(10);
    }
    jobs.cancel(id);
    return Result.OK;
  }

  private boolean hasFiles(String folder) throws IOException {
    return session.client().exists(folder) && !session.files(folder).isEmpty();
  }

  private static Result outcome(JobRecord job, boolean cancelled) {
    boolean flawed =
        job.getReport().getCountersList().stream().anyMatch(c -> c.getName().equals("problems"));
    Outcome outcome =
        switch (job.getState()) {
          case SUCCEEDED -> flawed ? Outcome.FAILED : Outcome.OK;
          case CANCELLED -> cancelled ? Outcome.ABANDONED : Outcome.FAILED;
          default -> Outcome.FAILED;
        };
    String said = job.getReport().getError() + job.getReport().getSummary();
    return Result.of(outcome, "job " + job.getId() + " " + said);
  }
}
