package roost.hadoop;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.spi.ToolProvider;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The other tests run the newest Hadoop. The oldest must call the connector by the same ways. */
class OldestHadoopTest {
  @Test
  void itsCopyLoopsCleanUpThroughMethodsThatTheConnectorKnows() {
    for (String loop : Callers.COPY_LOOPS) {
      List<String> cleanups = Callers.CLEANUPS.stream().map(OldestHadoopTest::nameOf).toList();
      String code = codeOf(loop);
      assertThat(cleanups).as(loop).anyMatch(name -> code.contains(name + ":"));
    }
    Callers.CLEANUPS.forEach(cleanup -> assertThat(codeOf(cleanup)).as(cleanup).isNotEmpty());
  }

  @Test
  void itComparesAndListsWhereTheConnectorExpects() {
    assertThat(codeOf(Callers.UPDATE_CHECK)).contains("checksumsAreEqual:");
    assertThat(codeOf(Callers.LISTER)).contains("Exception in listStatus");
  }

  private static String nameOf(String method) {
    return method.substring(method.lastIndexOf('.') + 1);
  }

  /** Of all methods of that name, as javap shows it. */
  private static String codeOf(String method) {
    String jars =
        Stream.of(Objects.requireNonNull(new File("target/oldest").listFiles()))
            .map(File::getPath)
            .collect(Collectors.joining(File.pathSeparator));
    StringWriter text = new StringWriter();
    PrintWriter out = new PrintWriter(text);
    String type = method.substring(0, method.lastIndexOf('.'));
    int status =
        ToolProvider.findFirst("javap").orElseThrow().run(out, out, "-p", "-c", "-cp", jars, type);
    assertThat(status).as("%s", text).isZero();
    return Arrays.stream(text.toString().split("\n\n", -1))
        .filter(member -> member.contains(" " + nameOf(method) + "("))
        .collect(Collectors.joining());
  }
}
