import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import roost.api.*;
import roost.formats.TextInput;

/** Copies lines, after some trouble. Given a file's name too, it makes trouble only once. */
public class Troubled implements Job {
  private static boolean troubleDue;

  @Override
  public Pipeline<?, ?, ?> define(List<String> args) {
    return Pipeline.map(
        TextInput.lines(),
        Codec.BYTES,
        Codec.STRING,
        context ->
            (line, out) -> {
              if (args.size() == 1 || Path.of(args.get(1)).toFile().createNewFile()) {
                out.emit(Bytes.of("from a failed attempt"), "");
                System.out.println("about to " + args.getFirst());
                misbehave(args.getFirst());
              }
              out.emit(line, Message.version());
            });
  }

  /** Can fail to initialise, as a library does whose thread is interrupted meanwhile. */
  private static final class Library {
    static {
      if (troubleDue) {
        throw new IllegalStateException("a bug in the library");
      }
    }

    static void use() {}
  }

  private static void misbehave(String how) throws IOException {
    List<long[]> hoard = new ArrayList<>();
    switch (how) {
      case "exit" -> System.exit(0);
      case "throw" -> throw new IllegalStateException("a bug");
      case "reject" -> throw new BadInputException("line 1 is wrong");
      case "hoard" -> {
        while (true) {
          hoard.add(new long[Integer.MAX_VALUE - 8]);
        }
      }
      case "spin" -> {
        while (true) {}
      }
      case "use-library", "break-library" -> {
        troubleDue = how.equals("break-library");
        Library.use();
      }
      case "use-hidden-library" -> picocli.CommandLine.tracer();
      default -> throw new IllegalArgumentException(how);
    }
  }
}
