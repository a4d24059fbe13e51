import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.util.List;
import roost.api.Bytes;
import roost.api.Codec;
import roost.api.Emitter;
import roost.api.Mapper;
import roost.api.Partitioner;
import roost.api.Pipeline;
import roost.api.Split;
import roost.api.Stage;
import roost.api.StagedJob;
import roost.api.TaskContext;
import roost.formats.TextInput;

/**
 * Five stages, whose output shows how each was cut and in what order its values came. The stage
 * named by the first argument waits until the file named by the second exists, or fails if that is
 * "fail".
 */
public final class Relay implements StagedJob {
  @Override
  public List<Stage> stages(List<String> args) {
    return List.of(
        new Stage("deal", deal(args), 6).lasting(),
        new Stage("sort", sort(args)),
        new Stage("measure", measure()).reading(Stage.Input.NOTHING),
        new Stage("again", again()).reading(Stage.Input.JOB).reduces(2),
        new Stage("copy", copy(args)));
  }

  private static Pipeline<Bytes, String, String> byLine() {
    return Pipeline.map(
        TextInput.lines(),
        Codec.STRING,
        Codec.STRING,
        _ -> (line, out) -> out.emit(line.toString(), ""));
  }

  private static Pipeline<?, ?, ?> deal(List<String> args) {
    return byLine()
        .reduce(
            context -> {
              pass("deal", context, args);
              return (line, _) -> {
                context.count("lines", 1);
                write(context.output(), line + "\n");
              };
            })
        .finish(
            (_, results) -> {
              write(results.create("label"), "dealt " + results.counters().get("lines"));
              results.sizeNextStage(20, 4);
              return "dealt";
            });
  }

  private static Pipeline<?, ?, ?> sort(List<String> args) {
    return Pipeline.<Bytes, String, String>map(
            TextInput.lines(),
            Codec.STRING,
            Codec.STRING,
            context ->
                (line, out) ->
                    out.emit("" + line.toString().hashCode() % 997, line + "@" + context.task()))
        .partition(new Partitioner.ByRange<>())
        .reduce(
            context -> {
              pass("sort", context, args);
              return (key, lines) ->
                  write(context.output(), key + " " + String.join(" ", lines) + "\n");
            })
        .finish(
            (context, results) -> {
              write(results.create("label"), Files.readString(context.reference("label")) + " and sorted");
              results.sizeNextStage(results.notes().size(), 0);
              return "";
            });
  }

  private static Pipeline<?, ?, ?> measure() {
    return Pipeline.<Bytes, String, String>map(
            TextInput.lines(),
            Codec.STRING,
            Codec.STRING,
            context ->
                new Mapper<>() {
                  @Override
                  public void map(Bytes line, Emitter<String, String> out) {}

                  @Override
                  public void finish(Emitter<String, String> out) throws IOException {
                    String part = read(context.temporaryFile("part-0000" + context.task()));
                    write(context.create("sums/" + context.task()), "" + part.hashCode());
                  }
                })
        .withoutEmptyParts();
  }

  private static Pipeline<?, ?, ?> again() {
    return byLine()
        .partition(new Partitioner.ByRange<>())
        .keep("1")
        .reduce(
            context -> {
              for (int part = 0; part < 4; part++) {
                write(context.output(), read(context.temporaryFile("sums/" + part)) + "\n");
              }
              return (_, _) -> context.count("lines", 1);
            });
  }

  private static Pipeline<?, ?, ?> copy(List<String> args) {
    return Pipeline.<Bytes, String, String>map(
            TextInput.lines(),
            Codec.STRING,
            Codec.STRING,
            context -> {
              pass("copy", context, args);
              return (line, out) -> out.emit(line.toString(), "");
            })
        .finish(
            (context, results) ->
                Files.readString(context.reference("label"))
                    + ", read "
                    + results.counters().get("lines")
                    + read(context.pinnedFile("/pinned/note"))
                    + " such as "
                    + read(context.temporaryFile("part-00005")).substring(0, 4));
  }

  private static void pass(String stage, TaskContext context, List<String> args)
      throws IOException {
    while (args.getFirst().contains(stage) && context.task() == context.tasks() - 1) {
      if (args.get(1).equals("fail")) {
        throw new IOException("Told to fail");
      }
      context.status("at the gate of " + stage);
      try {
        context.open(args.get(1) + "-" + stage).close();
        return;
      } catch (FileNotFoundException shut) {
        pause();
      }
    }
  }

  private static void pause() throws IOException {
    try {
      Thread.sleep(50);
    } catch (InterruptedException e) {
      throw new InterruptedIOException();
    }
  }

  private static String read(Split file) throws IOException {
    byte[] bytes = new byte[(int) file.fileSize()];
    file.read(0, bytes, 0, bytes.length);
    return new String(bytes, UTF_8);
  }

  private static void write(OutputStream out, String text) throws IOException {
    out.write(text.getBytes(UTF_8));
  }
}
