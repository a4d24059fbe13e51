import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import roost.api.*;
import roost.formats.TextInput;

/** Has a kept stage for each of two columns of its lines. Their versions are the same. */
public class Columns implements StagedJob {
  @Override
  public List<Stage> stages(List<String> args) {
    return List.of(counting(0), counting(1));
  }

  private static Stage counting(int column) {
    Pipeline<Bytes, String, String> pipeline =
        Pipeline.<Bytes, String, String>map(
                TextInput.lines(),
                Codec.STRING,
                Codec.STRING,
                context ->
                    (line, out) -> {
                      context.count("cells of column " + column, 1);
                      out.emit((line + "\t").split("\t", -1)[column], "x");
                    })
            .partition(new Partitioner.ByRange<>())
            .reduce(
                context ->
                    (cell, marks) ->
                        context
                            .output()
                            .write((cell + " " + String.join("", marks) + "\n").getBytes(UTF_8)))
            .keep("1");
    return new Stage("count", pipeline, 1).reading(Stage.Input.JOB);
  }
}
