package roost.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.stream.StreamSpec.Feed;

/** A command gives plain bash's output with every stage checked, or is refused. */
@Timeout(60)
class PlainBashTest {
  private static final String ADVICE = "a >tmp.$$ || exit; b <tmp.$$ || exit";
  private static final String INPUT = "b|2\na|1\nc 3\na|1\n";

  /** Each is a single command that succeeds. */
  static final List<String> STAGES =
      List.of(
          "awk -F'|' '$1 == \"a\" || /c|d/ { print $1 }'",
          "grep -E \"a|c\"",
          "cut -d\\| -f1",
          "tr $'|\\'' '#\"'",
          "LC_ALL=C A='x|y' sort -r",
          "sort \\\n  -u",
          "{ grep x || [ $? = 1 ]; }",
          "{ echo '}'; echo }; cat; } 2>/dev/null",
          "(cd /; pwd; cat)",
          "((cat); (echo b))",
          "(( 1 | 2 ))",
          "{ cat >|f; cat <f; echo e >&2; } 2>&1",
          "echo lost &>/dev/null",
          "cat - <<<'a|b'",
          "echo a#b $# ${#HOME} \\# $((5 | 2 << 1)) \"$(( (1) | 2 ))\"",
          "echo ${X:-a|b} \"${X:-\"}|\"}\" ${X:-'}|'}",
          "echo \"$(echo \"a|b\" ')')\" `echo '|'` \"`echo \\\"|\\\"`\" '$(a | b)' \"\\$(a | b)\"",
          "paste - <(seq 4)",
          "while IFS='|' read -r k v; do echo \"$v\" done; done",
          "for ((i = 0; i < (1 | 2); i++)); do echo $i; done",
          "for w in if do; do if [ $w = do ]; then cat; else echo fi; fi done",
          "case a in b|a) cat ;; (c|d) : ;& *) echo no; esac",
          "if [[ a =~ ^(a|b)$ || a < b ]]; then cat; fi",
          "{ cat <<'E'\nit's $(a | b)\nE\n}",
          "{ cat <<-E # it's\n\t\"a | $(echo b)\n\tE\n}",
          "echo eval time",
          "sh -c 'grep -E \"a|b\"'",
          "{ function f { grep -E \"a|b\"; }; f; }",
          "grep -v bash",
          "sh -c \"grep -v x${HOME}\"",
          "bash -o pipefail -c 'sort | uniq'",
          "bash -c 'set -eo pipefail; sort | uniq'");

  @TempDir Path scratch;

  @ParameterizedTest
  @FieldSource("STAGES")
  void aStageGivesTheSameOutputAloneAndInAPipeline(String stage) throws Exception {
    aCommandGivesTheSameOutput(stage);
    aCommandGivesTheSameOutput("cat|" + stage + "|cat -n");
    assertThat(PipeStages.of(stage + "|" + stage)).containsExactly(stage, stage);
  }

  @ParameterizedTest
  @FieldSource("STAGES")
  void noStageHidesALaterFailure(String stage) {
    assertThatThrownBy(() -> run(stage + " | (exit 3) | cat")).hasMessageContaining("status 3.");
    aPipelineThatCannotBeCheckedIsRefused(stage + "\nfalse | cat");
    aPipelineThatCannotBeCheckedIsRefused(stage + "; echo \"$(false | cat)\"");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "# it's a | b\n\nsort | # first | (\n\n  uniq -c \\\n  | tac; # last | x\n",
        "{ echo e >&2; cat; } 2>/dev/null |& sort",
        "X=1 | echo \"[$X]\"",
        "yes | cat | head -2",
        "tee copy.$$ | sort",
        "true | cat <<E\na | b\nE",
        "grep x || echo none && echo on",
        "cat <<END\nan open here-document",
        "trap 'echo bye' EXIT; trap -p; echo $- $SHELLOPTS $LINENO; declare -F",
        "echo \"$BASH_EXECUTION_STRING\" # as written",
        "for f in \\\n  <(seq 3); do wc -l <\"$f\"; done",
        "echo 'for f in <(seq 3); do cat $f; done' >lib; source ./lib",
        "set -eo pipefail; echo \"$(sort | uniq)\"; eval 'seq 2 | tac'",
        "#!/bin/bash\nset -o errexit -o 'pipefail' -u # strict\nsort | uniq; echo end",
        "shopt -so pipefail && false | cat || echo failed",
        "set +o pipefail; false | cat; yes | head -1"
      })
  void aCommandGivesTheSameOutput(String command) throws Exception {
    Process bash =
        new ProcessBuilder("bash", "-c", command)
            .directory(scratch.toFile())
            .redirectInput(Files.writeString(scratch.resolve("input"), INPUT).toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    String wanted = new String(bash.getInputStream().readAllBytes(), ISO_8859_1);

    assertThat(bash.waitFor()).isZero();
    assertThat(run(command)).isEqualTo(wanted);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a | b; c",
        "a\nb | c",
        "cd x && a | b",
        "a | b || true",
        "a | b &",
        "a | { b & wait; }",
        "! a | b",
        "time a | b",
        "a | | b",
        "a |",
        "a 'b | c",
        "{ a | b; } | c",
        "(a | b)",
        "((a) | b)",
        "echo $((a) | b)",
        "echo \"n=$(a | b)\"",
        "echo \"it's `a | b` isn't it\"",
        "echo `echo \\`a | b\\``",
        "echo \"${x:-$(a | b)}\"",
        "echo \"${x:-'$(a | b)'}\"",
        "echo $(( $(a | b) + 1 ))",
        "echo \"$(case x in x) a | b ;; esac)\"",
        "echo \"$(: # )\na | b)\"",
        "[[ -n $(a | b) ]]",
        "paste <(a | b) c",
        "a > >(b | c)",
        "f() { a | b; }; f",
        "for f in *; do a | b; done",
        "if a | b; then c; fi",
        "cat <<E\n'$(a | b)'\nE",
        "cat <<E | b\ntext\nE",
        "tee f.$$ | cat - f.$$",
        "eval $c",
        "c='a | b'; 2>/dev/null X=1 command 'eval' \"$c\"",
        "trap 'a | b' EXIT",
        "bash -c 'a | b'",
        "bash -Eeuc 'a | b'",
        "bash -c -e 'a | b'",
        "bash -O extglob -c -- 'a | b'",
        "\"${BASH}\" -c 'a | b'",
        "bash <<END\na | b\nEND",
        "bash -s x <<< 'a | b'",
        "echo 'a | b' | bash",
        "cmd='a | b'; bash -c \"$cmd\"",
        "xargs -n1 /bin/sh -ec \"a | b\"",
        "set -e; a | b",
        "set -- -o pipefail; a | b",
        "set -o pipefail | a; b | c",
        "set -o pipefail & a | b",
        "# set -o pipefail;\na | b; c",
        "a | b; set -o pipefail; c"
      })
  void aPipelineThatCannotBeCheckedIsRefused(String command) {
    for (List<String> roles :
        List.of(List.of(command, "", ""), List.of("a", command, ""), List.of("a", "", command))) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () ->
                  new StreamSpec(
                      roles.get(0), roles.get(1), roles.get(2), Feed.LINES, false, List.of()))
          .withMessageContainingAll(command, "`" + ADVICE + "`")
          .satisfies(
              e ->
                  assertThat(("" + e.getMessage()).replace(command, ""))
                      .contains("pipefail is no cure")
                      .containsOnlyOnce("pipefail"));
    }
  }

  /** With pipefail, the first hides a failure and the others go wrong on sound input. */
  @ParameterizedTest
  @CsvSource({"echo \"$(wc -l)\",200000", "if grep -q 1; then echo yes; fi,yes", "head -1,1"})
  void theAdviceIsRightWhereverThePipelineWas(String last, String wanted) throws Exception {
    String form = ADVICE.replace("a >", "%s >").replace("b <", "{ %s; } <");

    assertThat(run(form.formatted("seq 200000", last))).isEqualTo(wanted + "\n");
    assertThatThrownBy(() -> run(form.formatted("{ seq 9; false; }", last)))
        .isInstanceOf(IOException.class);
  }

  @Test
  void aLongProgramInQuotesIsOneStage() {
    String stage = "perl -e $'" + "a\\'|".repeat(25_000) + "'";
    assertThat(PipeStages.of(stage + "|sort")).containsExactly(stage, "sort");
  }

  private String run(String command) throws IOException {
    FakeTask task = new FakeTask(scratch);
    task.files.put("/in/a", INPUT);
    return task.map(new StreamSpec(command, "", "", Feed.LINES, true, List.of()));
  }
}
