package roost.cli.access;

import com.google.gson.stream.JsonWriter;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import roost.cli.files.Stdout;
import roost.cli.options.ConfOption;
import roost.client.Access;
import roost.wire.proto.AuditEntry;

/** {@code roost audit}. */
@Command(
    name = "audit",
    description = {
      "List who read, listed, changed or scanned what, oldest first.",
      "An admin sees all. An analyst sees her own entries, and all for a --path that she owns."
    },
    footer = {"%nExample:", "  roost audit --path /cohort --who bob"})
public final class AuditCommand implements Callable<Integer> {
  @Mixin ConfOption conf = new ConfOption();

  @Option(names = "--who", paramLabel = "NAME", description = "Only this analyst's, or admin's.")
  String who = "";

  @Option(
      names = "--path",
      paramLabel = "PATH",
      description = "Only what concerned this path, or lay below it.")
  String path = "";

  @Option(
      names = "--json",
      description =
          "One object a line: time, who, action, path, other_paths, job, detail and refused.")
  boolean json;

  @Override
  public Integer call() throws IOException, InterruptedException {
    return conf.onMeta(
        meta ->
            Stdout.lines(
                out ->
                    new Access(meta)
                        .audit(
                            who,
                            path,
                            entry -> {
                              if (json) {
                                printJson(entry, out.jsonLine());
                              } else {
                                out.text(text(entry));
                              }
                              out.endLine();
                            })));
  }

  private static void printJson(AuditEntry entry, JsonWriter line) throws IOException {
    line.beginObject().name("time").value(Instant.ofEpochMilli(entry.getMillis()).toString());
    line.name("who").value(entry.getWho()).name("action").value(entry.getAction());
    line.name("path").value(entry.getPathsCount() == 0 ? "" : entry.getPaths(0));
    line.name("other_paths").beginArray();
    for (int i = 1; i < entry.getPathsCount(); i++) {
      line.value(entry.getPaths(i));
    }
    line.endArray().name("job").value(entry.getJob() == 0 ? null : Long.toString(entry.getJob()));
    line.name("detail")
        .value(entry.getDetail())
        .name("refused")
        .value(entry.getRefused())
        .endObject();
  }

  private static String text(AuditEntry entry) {
    List<String> rest = new ArrayList<>(entry.getPathsList());
    if (entry.getRefused()) {
      rest.addFirst("REFUSED");
    }
    if (entry.getJob() != 0) {
      rest.add("(job " + entry.getJob() + ")");
    }
    rest.add(entry.getDetail());
    // A name with a line break in it must not pass for another entry.
    String oneLine = String.join("  ", rest).strip().replaceAll("[\\p{Cc}\\p{Zl}\\p{Zp}]", "?");
    return "%s  %-12s %-8s %s"
        .formatted(
            Instant.ofEpochSecond(entry.getMillis() / 1000),
            entry.getWho(),
            entry.getAction(),
            oneLine);
  }
}
