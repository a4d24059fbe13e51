package roost.stream;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import roost.api.BadInputException;
import roost.api.Bytes;
import roost.stream.StreamSpec.Feed;
import roost.testing.KnownBug;

@Timeout(60)
class StreamJobTest {
  private static final String MANY_LINES = "a line of input\n".repeat(500_000);

  /** No program runs meanwhile, since plain bash would then forget the job too. */
  private static final String ENDED_JOB =
      "mkfifo p; exec 3<>p; (exit 3) & until read -t 0.5 -u 3; ! kill -0 $! || ((++n > 20)); do :; done; ";

  @TempDir Path scratch;
  private FakeTask task;

  @BeforeEach
  void newTask() throws IOException {
    task = new FakeTask(scratch);
    task.files.put("/in/a", MANY_LINES);
  }

  @Test
  void oneProcessGetsAllFilesWithTheirBytesUnchanged() throws IOException {
    task.files.put("/in/b", "\377\0\tx\r\n\nno newline");
    task.files.put("/in/c", "last");
    String output = task.map(mapOnly("echo start; cat"));
    assertThat(output.equals("start\n" + MANY_LINES + "\377\0\tx\r\n\nno newline\nlast\n"))
        .isTrue();
  }

  @Test
  void theKeyEndsAtTheFirstTab() throws IOException {
    String longKey = "k".repeat(400_000);
    task.files.put("/in/a", "a\tb\tc\nno tab\nempty\t\n\n\tv\n" + longKey + "\t1\n");
    task.map(new StreamSpec("cat; printf end", "", "", Feed.LINES, false, List.of()));
    assertThat(task.pairs)
        .containsExactly(
            "a|\tb\tc\n", "no tab|\n", "empty|\t\n", "|\n", "|\tv\n", longKey + "|\t1\n", "end|\n");
  }

  @Test
  void stderrCarriesCountersStatusAndTheLog() throws IOException {
    task.map(
        mapOnly(
            "printf '%s\\n' reporter:counter:g,n,2 reporter:counter:g,n,-5 reporter:counter:bad"
                + " 'reporter:status:half way' hello >&2"));
    assertThat(task.counters).isEqualTo(Map.of("g.n", -3L));
    assertThat(task.status).isEqualTo("half way");
    assertThat(task.log).containsExactly("reporter:counter:bad", "hello");
  }

  @Test
  void aLongCounterIsCounted() throws IOException {
    String name = "遺".repeat(490);
    task.map(mapOnly("printf 'reporter:counter:g,%s,2\\n' $(printf '\\u907a%.0s' {1..490}) >&2"));
    assertThat(task.counters).isEqualTo(Map.of("g." + name, 2L));
  }

  @Test
  void aCounterThatIsTooLongIsNotDropped() {
    assertThatThrownBy(() -> task.map(mapOnly("printf 'reporter:counter:g,%03000d,2\\n' 0 >&2")))
        .hasMessageContaining("counter's line");
  }

  @Test
  void aWholeFileWithALongNameKeepsItsSuffix() throws IOException {
    task.files.clear();
    task.files.put("/in/" + "n".repeat(1000) + ".gz", "text");
    String mapper = "echo ${1##*.} $(cat)";
    assertThat(task.map(new StreamSpec(mapper, "", "", Feed.WHOLE_FILES, true, List.of())))
        .isEqualTo("gz text\n");
  }

  @Test
  void referencesAndTheEnvironmentAreThere() throws IOException {
    Path script = scratch.resolve("tool");
    Files.writeString(
        script, "#!/bin/sh\necho $mapreduce_map_input_file $mapreduce_task_partition $X");
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("r-x------"));
    task.references.put("tool", script);
    assertThat(task.map(new StreamSpec("./tool; tool", "", "", Feed.LINES, true, List.of("X=a=b"))))
        .isEqualTo("/in/a 2 a=b\n".repeat(2));
  }

  @Test
  void perFileModeNamesEachFile() throws IOException {
    task.files.put("/in/b", "x");
    String mapper = "echo $mapreduce_map_input_file $(wc -l)";
    assertThat(task.map(new StreamSpec(mapper, "", "", Feed.LINES_PER_FILE, true, List.of())))
        .isEqualTo("/in/a 500000\n/in/b 1\n");
  }

  @Test
  void wholeFileModeHandsOverEachFileAsStored() throws IOException {
    task.files.put("/in/it's $(odd).gz", "\037\213 not gzip");
    task.files.put("/in/empty", "");
    String mapper = "echo \"${1##*/}\" $(wc -c) $(wc -c < \"$1\")";
    assertThat(task.map(new StreamSpec(mapper, "", "", Feed.WHOLE_FILES, true, List.of())))
        .isEqualTo("a 8000000 8000000\nit's $(odd).gz 11 11\nempty 0 0\n");
  }

  @Test
  void aWholeFileThatRotsFailsTheAttemptThoughTheCommandMayChangeIt() throws IOException {
    task.files.put("/in/changed", "good");
    task.files.put("/in/rotten", "good");
    String mapper =
        "touch -r \"$1\" time; printf evil > \"$1\"; [[ $1 == *changed ]] || touch -r time \"$1\"";
    StreamSpec spec = new StreamSpec(mapper, "", "", Feed.WHOLE_FILES, true, List.of());
    assertThatThrownBy(() -> task.map(spec))
        .hasMessageContaining("damaged the local copy")
        .hasMessageEndingWith("/rotten");
  }

  @Test
  void aCombinerMayWriteItsKeysInAnyOrder() throws IOException {
    StreamSpec spec = new StreamSpec("cat", "tac # backwards", "", Feed.LINES, false, List.of());
    try (CommandCombiner combiner = new CommandCombiner(spec, task)) {
      for (String key : List.of("B", "a", "a b")) {
        combiner.combine(Bytes.of(key), List.of(Bytes.of("\t1\n"), Bytes.of("\t2\n")), task);
      }
      combiner.finish(task);
    }
    assertThat(task.pairs)
        .containsExactly("B|\t2\n", "B|\t1\n", "a|\t2\n", "a|\t1\n", "a b|\t2\n", "a b|\t1\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"head -1", "cat | head -1", "cat | cat | head -1; true", "true && cat | head -1"})
  void aCommandMayStopReading(String mapper) throws IOException {
    assertThat(task.map(mapOnly(mapper))).isEqualTo("a line of input\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat; exit 3",
        "exit 3",
        "exec <&-; echo out; exit 3",
        "(exit 3) | cat",
        "cat | (exit 3)",
        "(exit 3) | cat; true",
        "(exit 3) | yes | head -1",
        "(exit 3) | cat && true",
        "sleep 1000 & exit 3"
      })
  void aFailureAnywhereFailsTheAttempt(String mapper) {
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("with status 3.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "set -e; seq 999999 | head -1; echo next",
        "if seq 999999 | grep -q 1; then echo found; else echo none; fi",
        "seq 999999 | head -1 && echo then; echo $? ${PIPESTATUS[@]}",
        "trap 'echo bye' EXIT; seq 999999 | head -1",
        "set -eu; x=$(seq 999999 | head -1); echo $x",
        "seq 3 | grep x || echo none; x=$(seq 3 | grep x) || echo none",
        "seq 3 | while read n; do [ $n = 3 ] && echo $n; done; ! seq 3 | grep -q x",
        "seq 999999 | head -1; echo ${PIPESTATUS[@]}; seq 2 | cat; : last; echo $_",
        "{ seq 999999 | cat; echo more; } | head -1; true | false && :; [[ a == b ]]; echo on",
        "cat <<END\nan open here-document",
        "trap 'echo bye' EXIT; (trap 'echo inner' EXIT; echo a); echo $(echo b) $#",
        "log() { :; }; f() { trap 'echo cleanup' RETURN; log; seq 2 | cat; echo work; }; f",
        "for i in 1 2 3; do sleep 0.0$i & done; read n < <(sleep 0.1; echo 7); wait; echo $? $n",
        "echo 'echo $(seq 2) $(seq 3)' >script; seq 2 | cat; . ./script",
        "for i in 1 2 3; do sleep 0.0$i & done; seq 3 | cat; wait; echo $?",
        "a=(if done); case done in if) ;; done) for done in ${a[@]}; do { echo $done; } done; esac",
        "f() if true; then (echo in) fi; export -f f; bash -c f; set -e; for i in 1; do ! :; done; f",
        "alias echo='echo aliased'\nfor i in 1; { echo $LINENO; }",
        "set -o posix; eval :; sleep 0.1 & sleep 0.5 & wait $!; echo $?",
        "set -euo pipefail; readonly file=x status=y; seq 3 | tac >o & wait; cat o",
        "mkfifo p; : | (trap 'echo stopped; exit' TERM; : >p; while :; do :; done) & cat p; kill $!; wait",
        "mkfifo p; for i in 1; do cat p | cat; done & jobs | grep -c 'cat p'; : >p; wait",
        "mkfifo p; true && cat p | cat & jobs | wc -l; : >p; wait",
        "mkfifo p; { exec >&-; cat p >&2; } | { cat; echo >p; } & wait; echo $?",
        "ulimit -n 100; trap '' HUP; sh -c 'echo a' | cat & wait",
        "{ cat & wait; } | wc -l & wait",
        "{ trap 'echo bye' EXIT; echo a; } | cat & wait",
        "{(echo h) | sort&};wait;for i in 1;do(echo a)|cat&&echo;done|cat",
        "g() { seq 2 | tac; echo z; }; g || exit 1; sh -uc \"$(declare -f g); g\"",
        "for i in 1; do seq 3 | false; done || echo $?; f() { seq 3 | false; echo on; }; f || true",
        "f() { seq 3 | grep x; seq 3 | while read n; do [ $n = 1 ] && echo; done; :; }; f || exit 1",
        "retry() { \"$@\" || echo again; }; f() { seq 3 | (exit $1); }; retry f 3; f 0",
        "show() { echo $?; }; f() { seq 3 | (exit 3); show; }; f || exit 1",
        "echo 'show() { echo ${PIPESTATUS[@]}; }' >lib; . ./lib; f() { : | :; show; }; f || exit 1",
        "[ -z \"$(seq 3 | grep x)\" ] && echo empty; x=$(seq 3 | false) || echo $?",
        "sleep 1000 & if [ $(jobs -r | wc -l) = 1 ] && (($(jobs -p | wc -l))); then echo one; fi; kill $!",
        "[[ $(seq 2 | tac) =~ ^$(echo 2 | cat) && -z `: | grep x` ]] && echo $BASH_REMATCH",
        "seq 3 | (exit 3) & wait $! || echo $?",
        "IFS=$'\\n\\t'; for i in 1; do if seq 3 | grep -q x; then :; else echo no; fi; done | cat",
        "f() { local IFS=; seq 3 | grep x; echo on; }; f || exit 1",
        "f() { seq 3 | { read h; tac; } }; f || exit 1",
        "echo \"n=`for i in 1; do seq 3 | (wc -l) done | cat`\"",
        "printf '#!/bin/sh\\necho $1' >time; chmod +x time; PATH=.:$PATH; : | time -p & wait; echo $(: |& time -v &)",
        "printf '#!/bin/sh\\necho $1' >time; chmod +x time; PATH=.:$PATH; set -o posix\ntime -v | cat & wait",
        "seq 3 | (exit 3) & f() { \"$@\" || echo $?; }; f wait $!",
        "set -o posix; seq 2 | tac & wait; for i in 1; do : | false || echo no; done | cat",
        "f() { trap 'echo end' return; seq 2 | tac; echo on; }; f || exit 1",
        "g() { :; }; f() { trap 'echo end' 'Return'; g; echo on; }; f",
        "s=RETURN; f() { trap 'echo end' $s; seq 2 | tac; echo on; }; f || exit 1",
        "g() { trap 'echo bye' EXIT; }; f() { g; }; { echo a; f; } | cat & wait",
        "g() { trap 'echo bye' EXIT; }; c=g; { echo a; $c; } | cat & wait",
        "mkfifo p; (flock 200; : 200>&- | cat p 200>&- &) 200>l; flock -w 20 l echo free; : >p",
        "seq 3 | \\grep x & seq 3 | \"grep\" x & seq 3 | env A=b timeout 60 grep x & wait",
        "for i in 1; do seq 2 | tac; for p in a; do echo $? ${PIPESTATUS[@]}; done; done | cat",
        "(eval :; trap 'echo signal' USR1; (:); wait; kill -USR1 $BASHPID; echo on); :",
        "(set -o posix; trap 'echo signal' USR1; wait; kill -USR1 $BASHPID; echo on); :",
        "eval :; wait; find . -name '.roost*' -exec cat {} +",
        "trap : USR1; eval 'sleep 0 | sleep 0 | cat $''(:); echo ${PIPESTATUS[@]}'",
        "f() { seq 3 | grep x; }; main() { f || echo; f; echo on; }; main || exit 1",
        "f() { [ $1 ] || return 2; : | :; }; main() { f 1 || :; f; echo on; }; main || exit 1",
        "f() { : | :; }; main() { f || :; f <missing; echo on; }; main || exit 1",
        "f() { : | false; }; main() { f || :; f; echo $?; }; main || exit 1",
        "main() { false || :; false; echo on; }; main || exit 1; false() { : | :; }",
        "f() { eval \"$@\"; echo $?; }; for c in $(:) ': | echo a\\' '# a | b' ': |' ': | : &&'; do f \"$c\"; done",
        "c=$(printf 'cat <<E | cat\\nopen'); eval \"$c\"; c='echo $?; yes | head -1'; false; eval \"$c\"",
        "c=$(echo ': | :'); eval \"$c\"; echo \"$_\"",
        "count() { grep -c $1; }; if [ $(seq 3 | count x) = 0 ]; then echo none; fi",
        "g=grep; [[ $(seq 3 | $g -c x) = 0 && -z $(echo /dev/null | xargs grep x) ]] && echo none",
        "f() { [ $1 ] || [ -z \"$(f 1 | env -u X grep x)\" ]; }; f && echo none",
        "for x in <(seq 2) <(seq 3 | tac); do cat $x; done; echo end",
        "for x in <(seq 2); do cat $x | wc -l; if seq 3 | grep x; then :; fi; done",
        "f() { seq 999999 | head -1; }; f && f; (f); false; echo $?"
      })
  void aCommandDoesWhatItDoesInPlainBash(String mapper) throws Exception {
    Process bash = new ProcessBuilder("bash", "-c", mapper).directory(scratch.toFile()).start();
    String wanted = new String(bash.getInputStream().readAllBytes(), UTF_8);

    assertThat(bash.waitFor()).isZero();
    assertThat(task.map(mapOnly(mapper))).isEqualTo(wanted);
  }

  @ParameterizedTest
  @KnownBug("bash can crash if a job ends just as the CHLD trap is removed for a wait")
  @ValueSource(
      strings = {
        "(eval :; trap 'echo signal' USR1; : & wait; kill -USR1 $BASHPID; echo on); :",
        "eval :; : & wait; find . -name '.roost*' -exec cat {} +"
      })
  void soDoesOneWithAnEvalThatWaitsForAQuickJob(String mapper) throws Exception {
    aCommandDoesWhatItDoesInPlainBash(mapper);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "cat <<H\n$(false | cat)\nH\n:",
        "set -e; cat <(seq 3 | false)",
        "echo $(false | wc -l)",
        "echo $(seq 3 | false)",
        "echo `echo $(false | cat; echo more)`",
        "if false | grep -q x; then echo found; fi",
        "false | cat && echo then; true",
        "while read n; do :; done < <(false | cat)",
        "f() { local n=$(false | cat); }; f",
        "(false | cat); true",
        "f() { false | cat; }; f",
        "f() { false | cat; }; x=$(f)",
        "for i in 1; do false | cat; done | sort",
        "for i in 1; do false | cat; done & wait",
        "case a in a) false | cat ;; esac | sort",
        "if [[ a ]]; then { :; } | { false; }; fi; true",
        "LC_ALL=C eval 'false | cat'",
        "eval 'false | cat'",
        "c=$(echo 'false | cat'); eval \"$c\"",
        "run() { eval \"$@\"; }; run \"$(echo false)\" '| cat'",
        "false | cat & wait -n",
        ": & wait -n; false | cat",
        "f() { false | cat; }; f $(echo x)",
        "echo 'false | cat' >script; . ./script",
        "trap '' EXIT; false | cat",
        "{ false | cat; } | cat",
        "{ false | cat; } & wait",
        "trap 'exit 0' EXIT; false | cat",
        "trap - EXIT; false | cat",
        "seq 3 | false & wait",
        ": | { echo h; false | cat; } & pid=$!; wait $pid",
        "f() { { echo h; false | cat; } | cat & wait; }; export -f f; f",
        "wait; for i in 1; do false | cat; f() { :; }; done | cat",
        "false | cat & wait && printf '%s' ${n%.gz}",
        "false | cat & wait; echo skill; grep -c kill /dev/null || :",
        "f() { false | cat & }; find . -type f; f; wait",
        "seq 3 | false & wait; awk '{ wait += $1 }' /dev/null",
        "false --jobs 4 /jobs/a | cat & wait",
        "{ : bootstrap 1; exit 1; } | cat & wait",
        "seq 3 | false & wait $!; echo on",
        "set -e; { exit 1; } | cat & wait",
        "paste <(seq 3 | false) /dev/null && echo on",
        "echo \"n=$(seq 3 | false)\" && echo on",
        "f() { seq 3 | false; n=$(grep -c a /dev/null || [ $? = 1 ]); }; f || exit 1",
        "step() { seq 3 | false; }; export -f step; main() { step; :; }; main || exit 1",
        "main() { for c in false cat; do seq 3 | $c; done; }; main || exit 1",
        "trap : RETURN; f() { false | cat; :; }; f",
        "echo $( (false) | (cat) )",
        "cat ${REF:-<(false | cat)}",
        "wait; for i in 1; do false | cat; for p in $none; do :; done; done | cat",
        "for i in 1; do false | cat; { for p; do :; done; } | (f() { :; }); done & wait",
        "wait; for i in 1; do false | cat; f() { :; }; for p in; do :; done; :; done | cat",
        "for i in 1; do false | cat; done | cat; : ${PIPESTATUS[0]} && echo please wait >&2",
        "for i in 1; do false | cat; done\\\n| cat; echo please wait >&2",
        "trap ': ; return 1' USR1; eval 'f() { false | cat; :; }'; f",
        "trap : return; f() { false | cat; :; }; f",
        "g() { :; }; f() { trap : EXIT; : | { g; exit 1; } | cat & wait; }; f",
        "for i in 1; do false | cat; done\\\n| cat; : & wait",
        "coproc :; for i in 1; do false | cat; done | cat; wait",
        "(trap 'false | cat' EXIT; :); : & wait",
        "[ -z \"$(seq 3 | false)\" ] && echo empty",
        "if [[ $(seq 3 | false) ]]; then echo some; fi",
        "until (($(seq 3 | false) + 1)); do :; done",
        "for x in <(seq 2); do cat $x; done; false | cat; echo on",
        "for x in <(seq 2); do cat $x | false; done; echo on",
        "for x in <(false | cat); do cat $x; done; echo on",
        "set -eo pipefail; seq 999999 | head -1; echo next"
      })
  void aFailedStageFailsTheAttemptWhereverItStands(String mapper) {
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("with status 1");
  }

  @Test
  void aFailedStageOfABackgroundPipelineFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("false | cat & wait")))
        .hasMessageContaining("status");
  }

  @Test
  void aFailedStageAtTheEndOfAPipedLoopFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("for i in $(seq 1); do false | cat; done | sort")))
        .hasMessageContaining("status");
  }

  @Test
  void soDoesOneInAPipedCaseAfterWait() {
    assertThatThrownBy(() -> task.map(mapOnly("wait; case a in a) false | cat ;; esac | sort")))
        .hasMessageContaining("status");
  }

  @Test
  void aFailedLastStageInATestedFunctionFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("f() { seq 3 | false; true; }; f || exit 1")))
        .hasMessageContaining("status");
  }

  @Test
  @KnownBug(
      "no trap follows an eval beside a $(...), and a check would run the one in its word again")
  void aFailedStageAtTheEndOfAnEvalFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("eval \"$(echo 'false | cat')\"")))
        .hasMessageContaining("status");
  }

  @Test
  @KnownBug("a shell that waits for a background stage would take the signals meant for it")
  void aFailedBackgroundStageOfACommandThatKillsFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("false | cat & wait; sleep 1000 & kill -KILL $!")))
        .hasMessageContaining("status");
  }

  @Test
  @KnownBug("only traps watch a sourced file, and bash gives them no background statuses")
  void aFailedBackgroundStageInASourcedFileFailsTheAttempt() {
    assertThatThrownBy(() -> task.map(mapOnly("echo 'false | cat & wait' >lib; . ./lib")))
        .hasMessageContaining("status");
  }

  @Test
  void aFailedLastStageOfAFunctionThatIsTestedElsewhereFailsTheAttempt() {
    String mapper = "f() { seq 3 | false; }; main() { f || echo; f; :; }; main || exit 1";
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("status");
  }

  @Test
  @KnownBug("the status of a call with a redirection may be that of the redirection")
  void soDoesOneInARedirectedCall() {
    String mapper = "f() { seq 3 | false; }; main() { f || echo; f >out; :; }; main || exit 1";
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("status");
  }

  @ParameterizedTest
  @ValueSource(strings = {"wait -n", "wait %1"})
  void waitFindsAJobThatHasEnded(String wait) throws IOException {
    assertThat(task.map(mapOnly(ENDED_JOB + wait + "; echo $?"))).isEqualTo("3\n");
  }

  @Test
  @KnownBug("a pipeline needs the traps, whose runs make bash forget the jobs that have ended")
  void waitFindsAJobThatHasEndedBesideAPipeline() throws IOException {
    assertThat(task.map(mapOnly(": | :; " + ENDED_JOB + "wait -n; echo $?"))).isEqualTo("3\n");
  }

  @Test
  @KnownBug("bash runs the ERR trap in a substitution of an arithmetic test")
  void grepMayFindNothingInAnArithmeticTest() throws IOException {
    String mapper = "if (($(seq 3 | grep -c x) > 0)); then echo some; else echo none; fi";
    assertThat(task.map(mapOnly(mapper))).isEqualTo("none\n");
  }

  @Test
  void aFailedStageBeforePipestatusInACommandThatWaitsFailsTheAttempt() {
    String mapper = "for i in 1; do false | cat; done | cat; : ${PIPESTATUS[0]}; : & wait";
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("status");
  }

  @ParameterizedTest
  @ValueSource(strings = {"cat | wc -l & wait", "{ cat; } | (wc -l) & wait"})
  void aBackgroundPipelineGetsTheInput(String mapper) throws IOException {
    assertThat(task.map(mapOnly(mapper))).isEqualTo("500000\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "%s",
        "trap ': || :' EXIT; %s",
        "trap ': | :' EXIT; %s",
        "for i in 1; do %s | cat; done | cat; exit ${PIPESTATUS[0]}"
      })
  void aSubshellThatWaitsHasNoTrapWhoseRemovalCanCrashBash(String place) throws IOException {
    String mapper = place.formatted("(: & trap -p CHLD; wait; echo done)");
    assertThat(task.map(mapOnly(mapper))).isEqualTo("done\n");
  }

  @Test
  void aSubshellThatCrashesAsItsTrapIsRemovedFailsTheAttempt() {
    // The real crash shows only by chance.
    String crash = "trap() { [[ $* != '- CHLD' ]] || kill -KILL $BASHPID; builtin trap \"$@\"; }";
    String mapper = crash + "; (:; wait; echo skipped); :";
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("bash crashed");
  }

  @Test
  void takingInputIsProgress() throws IOException {
    task.map(mapOnly("cat >/dev/null"));

    assertThat(task.progress.get()).isGreaterThan(MANY_LINES.length() / Lines.PIPE_BYTES / 2);
  }

  @Test
  void aFailureShowsTheCommandTheInputAndTheEndOfAFloodOfStderr() {
    String mapper =
        "seq 300000 >&2; head -c 3000000 /dev/zero >&2; echo the cause >&2; kill -SEGV $BASHPID";
    assertThatThrownBy(() -> task.map(mapOnly(mapper)))
        .hasMessageContainingAll("`" + mapper + "`", "/in/a", "signal 11", "the cause")
        .message()
        .hasSizeLessThan(4000);
  }

  @Test
  void anEndlessLineIsRefusedWithoutRetries() {
    StreamSpec spec = new StreamSpec("cat /dev/zero", "", "", Feed.LINES, false, List.of());
    assertThatThrownBy(() -> task.map(spec))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("cat /dev/zero", "/in/a", "64 MiB");
  }

  @Test
  void aHelperThatOutlivesTheCommandBrieflyIsHeard() throws IOException {
    assertThat(task.map(mapOnly("cat > >(wc -l)"))).isEqualTo("500000\n");
  }

  @ParameterizedTest
  @ValueSource(strings = {"tee >(tac) >/dev/null", "cat >in; tac in &"})
  void aHelperIsHeardOutWhileStorageStalls(String mapper) throws IOException {
    task.stall = Duration.ofSeconds(2);
    assertThat(task.map(mapOnly(mapper)).length()).isEqualTo(MANY_LINES.length());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "echo late > >(sleep 1.5; cat)",
        "echo late > >(exec setsid bash -c 'sleep 1.5; cat')",
        "{ while ((SECONDS < 3)); do :; done; echo late; } &"
      })
  void aSlowHelperIsHeardOut(String mapper) throws IOException {
    assertThat(task.map(mapOnly(mapper))).isEqualTo("late\n");
  }

  @Test
  void aWholeFileFindsNothingThatWasMadeBesideAnother() throws IOException {
    task.files.put("/in/2/a", "");
    String mapper = "ls \"${1%/*}\"; touch \"$1.tbi\"";
    assertThat(task.map(new StreamSpec(mapper, "", "", Feed.WHOLE_FILES, true, List.of())))
        .isEqualTo("a\na\n");
  }

  @ParameterizedTest
  @EnumSource(names = {"LINES", "LINES_PER_FILE"})
  void aLaterSplitOfAGzipFileStartsNoProcess(Feed feed) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(MANY_LINES.getBytes(UTF_8));
    }
    task.files.put("/in/a", packed.toString(ISO_8859_1));
    task.splitStart = 100;
    assertThat(task.map(new StreamSpec("wc -l", "", "", feed, true, List.of()))).isEmpty();
  }

  @Test
  void aShippedProgramComesFirstButNotForRoostsOwnSort() throws IOException {
    Path script = Files.writeString(scratch.resolve("sort"), "#!/bin/sh\necho b; echo a");
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("r-x------"));
    task.references.put("sort", script);
    assertThat(task.map(mapOnly("sort"))).isEqualTo("b\na\n");
    StreamSpec spec = new StreamSpec("cat", "sort", "", Feed.LINES, false, List.of());
    try (CommandCombiner combiner = new CommandCombiner(spec, task)) {
      combiner.combine(Bytes.of("k"), List.of(Bytes.of("\n")), task);
      combiner.finish(task);
    }
    assertThat(task.pairs).containsExactly("a|\n", "b|\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "sleep 1000 <&0",
        "timeout 1000 sleep 1000",
        "setsid sleep 1000 <&0",
        "setsid sleep 1000 200<&-"
      })
  void backgroundChildrenAreKilled(String child) throws Exception {
    awaitGone(task.map(mapOnly(child + " & echo $!")).strip());
  }

  @Test
  void anInterruptEndsACommandThatHangsWithoutReading() throws Exception {
    String mapper = "(sleep 1000 & echo reporter:status:$! >&2); sleep 1000";
    FutureTask<String> run = new FutureTask<>(() -> task.map(mapOnly(mapper)));
    Thread thread = Thread.ofPlatform().start(run);
    task.statusSet.await();
    thread.interrupt();
    assertThatThrownBy(run::get).hasCauseInstanceOf(InterruptedIOException.class);
    awaitGone(task.status);
    assertThat(task.log).anyMatch(line -> line.contains(mapper) && line.contains("/in/a"));
  }

  @Test
  void aStrangersFileOnAHungDiskHoldsNothingUp(@TempDir Path disk) throws Exception {
    String hang =
        """
        mkdir real hung; bindfs -f -o attr_timeout=0 real hung & daemon=$!
        until mountpoint -q hung; do kill -0 $daemon || exit; sleep 0.1; done
        exec 200>hung/file; kill -STOP $daemon; echo hangs; read -r; kill -KILL $daemon
        """;
    Process stranger =
        new ProcessBuilder("unshare", "--mount", "bash", "-c", hang)
            .directory(disk.toFile())
            .start();
    try {
      assumeTrue("hangs".equals(stranger.inputReader().readLine()), "It takes root and FUSE");
      assertThat(task.map(mapOnly("wc -l"))).isEqualTo("500000\n");
    } finally {
      stranger.getOutputStream().close();
      stranger.waitFor();
    }
  }

  /** A killed orphan may stay a zombie, which has no command. */
  private static void awaitGone(String pid) throws InterruptedException {
    while (ProcessHandle.of(Long.parseLong(pid)).flatMap(p -> p.info().command()).isPresent()) {
      Thread.sleep(10);
    }
  }

  private static StreamSpec mapOnly(String mapper) {
    return new StreamSpec(mapper, "", "", Feed.LINES, true, List.of());
  }
}
