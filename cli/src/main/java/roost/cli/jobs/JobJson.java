package roost.cli.jobs;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import roost.scan.rows.PathCosts;
import roost.scan.rows.RowPath;
import roost.wire.JobInputs;
import roost.wire.Priorities;
import roost.wire.SpaceUses;
import roost.wire.TimeSpent;
import roost.wire.proto.Counter;
import roost.wire.proto.JobRecord;
import roost.wire.proto.JobReport;
import roost.wire.proto.Usage;

/** A job's report for scripts, which depend on these names. */
final class JobJson {
  private JobJson() {}

  static String of(JobRecord job) {
    JobReport report = job.getReport();
    Usage usage = report.getUsage();
    JsonObject json = new JsonObject();
    json.addProperty("id", Long.toString(job.getId()));
    json.addProperty("name", job.getSpec().getName());
    json.addProperty("state", JobText.state(job));
    json.addProperty("owner", job.getOwner());
    json.addProperty("priority", Priorities.name(job.getSpec().getPriority()));
    json.addProperty("label", job.getSpec().getLabel());
    long deadline = job.getSpec().getDeadlineMillis();
    json.addProperty("deadline", moment(deadline));
    json.addProperty("expected_end", moment(job.getExpectedEnd().getMillis()));
    json.addProperty("late", deadline != 0 && JobText.millisLate(job) > 0);
    json.addProperty("command", job.getSpec().getCommand());
    json.addProperty("input", job.getSpec().getInput());
    JsonArray inputs = new JsonArray();
    JobInputs.of(job.getSpec()).forEach(inputs::add);
    json.add("inputs", inputs);
    json.addProperty("output", job.getSpec().getOutput());
    json.addProperty("seconds", JobText.seconds(job));
    json.addProperty("plan_seconds", report.getPlanSeconds());
    json.addProperty("stage", job.getStage() + 1);
    json.addProperty("stages", Math.max(1, job.getSpec().getStagesCount()));
    json.addProperty("maps", report.getMaps());
    json.addProperty("reduces", report.getReduces());
    json.addProperty("maps_done", report.getMapsDone());
    json.addProperty("reduces_done", report.getReducesDone());
    json.addProperty("pieces", report.getPieces());
    json.addProperty("pieces_done", report.getPiecesDone());
    json.addProperty("pieces_divided", report.getPiecesDivided());
    json.addProperty("map_share", report.getMapShare());
    json.addProperty("reduce_share", report.getReduceShare());
    json.addProperty(
        "phase_seconds_left", report.hasSecondsLeft() ? report.getSecondsLeft() : null);
    json.addProperty("maps_rerun", report.getMapsRerun());
    json.addProperty("attempts_running", report.getAttemptsRunning());
    json.addProperty("attempts_failed", report.getAttemptsFailed());
    JsonObject causes = new JsonObject();
    report
        .getFailuresList()
        .forEach(cause -> causes.addProperty(cause.getName(), cause.getValue()));
    json.add("failed_attempts", causes);
    json.addProperty("metadata_calls", usage.getMetadataCalls());
    json.addProperty("shuffle_bytes", usage.getShuffleBytes());

    JsonObject input = new JsonObject();
    input.addProperty("local", usage.getInput().getLocal());
    input.addProperty("rack", usage.getInput().getRack());
    input.addProperty("remote", usage.getInput().getRemote());
    json.add("input_bytes", input);
    json.addProperty("reused_input_bytes", usage.getReusedInput());

    JsonObject crossRack = new JsonObject();
    crossRack.addProperty("input", usage.getInput().getRemote());
    crossRack.addProperty("reference", usage.getCrossRackReference());
    crossRack.addProperty("shuffle", usage.getCrossRackShuffle());
    crossRack.addProperty("output", usage.getCrossRackOutput());
    json.add("cross_rack_bytes", crossRack);

    JsonObject space = new JsonObject();
    SpaceUses.byKind(report.getSpace()).forEach(space::addProperty);
    json.add("space_bytes", space);

    JsonObject spent = new JsonObject();
    TimeSpent.of(usage, JobText.seconds(job)).forEach(spent::addProperty);
    json.add("seconds_by_cause", spent);

    JsonObject counters = new JsonObject();
    Map<String, Long> ofPaths = new HashMap<>();
    for (Counter counter : report.getCountersList()) {
      if (PathCosts.isCounter(counter.getName())) {
        ofPaths.put(counter.getName(), counter.getValue());
      } else {
        counters.addProperty(counter.getName(), counter.getValue());
      }
    }
    json.add("counters", counters);
    if (!ofPaths.isEmpty()) {
      addPaths(PathCosts.of(ofPaths), json);
    }
    JsonArray waiting = new JsonArray();
    report.getWaitingList().forEach(waiting::add);
    json.add("waiting", waiting);
    JsonArray warnings = new JsonArray();
    JobWarnings.of(job).forEach(warnings::add);
    json.add("warnings", warnings);
    json.addProperty("error", report.getError());
    return json.toString();
  }

  private static void addPaths(PathCosts costs, JsonObject json) {
    JsonObject paths = new JsonObject();
    for (RowPath path : RowPath.values()) {
      JsonObject cost = new JsonObject();
      cost.addProperty("rows", costs.rows(path));
      cost.addProperty("seconds", costs.seconds(path));
      paths.add(path.word(), cost);
    }
    json.add("row_paths", paths);
    json.addProperty("dearest_row_seconds", costs.dearestSeconds());
  }

  private static @Nullable String moment(long millis) {
    return millis == 0 ? null : Instant.ofEpochSecond(millis / 1000).toString();
  }
}
