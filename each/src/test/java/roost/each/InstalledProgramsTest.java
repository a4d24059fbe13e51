package roost.each;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import roost.testing.KnownBug;

class InstalledProgramsTest {
  @TempDir Path tools;
  @TempDir Path staged;
  private Path caller;

  @BeforeEach
  void install() throws IOException {
    caller = Files.createFile(Files.createDirectory(tools.resolve("bin")).resolve("caller"));
    assertThat(caller.toFile().setExecutable(true)).isTrue();
    assertThat(Files.createFile(tools.resolve("bin/other")).toFile().setExecutable(true)).isTrue();
    Files.createSymbolicLink(tools.resolve("bin/bin"), Path.of("."));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s/bin/caller",
        "TOOLS=%s; \"$TOOLS/bin/caller\"",
        "TOOLS=${TOOLS:-%s}; SUB=bin; ${TOOLS}/${SUB}/caller",
        "export PATH=%s/bin:$PATH; caller",
        "cd %s/bin && ./caller"
      })
  void aScriptWithoutAFirstLineMayJoinThePathInAnyWay(String text) throws IOException {
    Path inner = Files.writeString(staged.resolve("lib"), text.formatted(tools));
    Path outer = Files.writeString(staged.resolve("run.sh"), ". ./lib");
    assertThat(namedIn(List.of("bash", "./run.sh"), List.of(inner, outer))).containsExactly(caller);
    assertThat(namedIn(List.of("true"), List.of(inner))).isEmpty();
  }

  @Test
  @KnownBug("Only a trace of the run would show a name that a script computes")
  void evenItsName() throws IOException {
    String script = "END=er; %s/bin/call$END".formatted(tools);
    assertThat(namedIn(List.of(script), List.of())).contains(caller);
  }

  @Test
  void aFolderOnThePathMayHaveAnyName() throws IOException {
    Path odd = Files.move(tools.resolve("bin"), tools.resolve("ann@lab.org 2"));
    assertThat(namedIn(List.of("caller", "/nowhere:" + odd), List.of()))
        .containsExactly(odd.resolve("caller"));
  }

  @Test
  void dataIsNoProgramOnADiskThatGivesEveryFileAnXBit() throws IOException {
    Path data = Files.writeString(tools.resolve("calls.vcf"), "##fileformat");
    Path program = Files.writeString(tools.resolve("plink1.9"), "\177ELF");
    assertThat(List.of(data, program)).allMatch(file -> file.toFile().setExecutable(true));
    assertThat(namedIn(List.of("" + program, "" + data), List.of())).containsExactly(program);
  }

  @Test
  void codeNeedsNoXBitButDataIsNoProgram() throws IOException {
    Path jar = Files.createFile(tools.resolve("picard.jar"));
    Path data = Files.createFile(tools.resolve("genome.fa"));
    assertThat(namedIn(List.of("java", "-jar", "" + jar, "R=" + data), List.of()))
        .containsExactly(jar);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ann@lab.org", "Program Files (x86)", "o'brien", "a=b,c:d", "josé"})
  void aScriptMayNameAnyFolder(String name) throws IOException {
    assumeThat(Charset.forName(System.getProperty("sun.jnu.encoding")).newEncoder())
        .matches(names -> names.canEncode(name));
    Path odd = Files.move(tools.resolve("bin"), tools.resolve(name));
    for (String script :
        List.of(
            "exec \"%s/caller\" \"$1\"".formatted(odd),
            "exec %s/caller".formatted(odd.toString().replaceAll("[ ()']", "\\\\$0")),
            "D=\"%s\"; $D/caller".formatted(odd),
            "D=%s; cd \"$D/%s\"; ./caller".formatted(tools, name))) {
      assertThat(namedIn(List.of(script), List.of())).as(script).contains(odd.resolve("caller"));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"steps.py", "Steps.pm", "Makefile"})
  void shippedCodeIsSearchedThoughNothingSpellsItsName(String name) throws IOException {
    Path module = Files.writeString(staged.resolve(name), "run([\"%s\"])".formatted(caller));
    assertThat(namedIn(List.of("import steps"), List.of(module))).containsExactly(caller);
  }

  private static Set<Path> namedIn(List<String> texts, List<Path> shipped) throws IOException {
    return InstalledPrograms.namedIn(texts, shipped, () -> {});
  }
}
