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
import java.util.stream.Collectors;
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

@Timeout(60)
class StreamJobTest {
  private static final String MANY_LINES = "a line of input\n".repeat(500_000);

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

  @ParameterizedTest
  @EnumSource(Feed.class)
  void nothingIsAddedToBinaryOutput(Feed feed) throws IOException {
    String mapper = "printf 'a\\r\\n\\t\\0b'";
    assertThat(task.map(new StreamSpec(mapper, "", "", feed, true, List.of())))
        .isEqualTo("a\r\n\t\0b");
    assertThat(StreamWarnings.of(task.counters)).isEmpty();
  }

  @Test
  void norToAReducers() throws IOException {
    StreamSpec spec = new StreamSpec("cat", "", "gzip -n", Feed.LINES, false, List.of());
    try (CommandReducer reducer = new CommandReducer(spec, task)) {
      reducer.reduce(Bytes.of("k"), List.of(Bytes.of("\n")));
      reducer.finish();
    }
    assertThat(task.output().toString()).endsWith("\2\0\0\0");
  }

  @Test
  void theBinaryOutputsOfWholeFilesAreJoinedUnchangedWithAWarning() throws IOException {
    task.files.put("/in/a", MANY_LINES + "\0");
    task.files.put("/in/b", "\3\377");
    String part = task.map(new StreamSpec("cat", "", "", Feed.WHOLE_FILES, true, List.of()));
    assertThat(part.equals(MANY_LINES + "\0\3\377")).isTrue();
    assertThat(StreamWarnings.of(task.counters)).singleElement().asString().contains("tar -xi");
  }

  @Test
  void theLastLineOfTextIsEndedInAnyEncoding() throws IOException {
    task.files.put("/in/b", "x");
    String mapper = "printf 'caf\\351\\t\\r'";
    assertThat(task.map(new StreamSpec(mapper, "", "", Feed.LINES_PER_FILE, true, List.of())))
        .isEqualTo("caf\351\t\r\n".repeat(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id\1Zo\303\253", "caf\351\032"})
  void textMayHaveControlCharactersBesideLetters(String line) throws IOException {
    task.files.put("/in/b", "x");
    String escaped = line.chars().mapToObj("\\%03o"::formatted).collect(Collectors.joining());
    StreamSpec spec =
        new StreamSpec("printf '" + escaped + "'", "", "", Feed.LINES_PER_FILE, true, List.of());
    assertThat(task.map(spec)).isEqualTo((line + "\n").repeat(2));
  }

  @Test
  void aWholeFilesOpenLineMayNotRunIntoTheNext() {
    StreamSpec spec = new StreamSpec("printf 12", "", "", Feed.WHOLE_FILES, true, List.of());
    assertThatThrownBy(() -> task.map(spec))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("/in/a", "awk 1");
  }

  @ParameterizedTest
  @EnumSource(Feed.class)
  void binaryOutputIsNotSorted(Feed feed) {
    String mapper = feed == Feed.WHOLE_FILES ? "gzip; echo" : "gzip";
    assertThatThrownBy(() -> task.map(new StreamSpec(mapper, "", "", feed, false, List.of())))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("binary", "--reduces 0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip; echo", "printf 'BZh91AY&SY\\n'"})
  void norIsAPackedFileThatEndsWithANewlineOrComesFromACombiner(String command) throws IOException {
    StreamSpec spec = new StreamSpec(command, command, "", Feed.LINES, false, List.of());
    assertThatThrownBy(() -> task.map(spec)).hasMessageContaining("binary");
    try (CommandCombiner combiner = new CommandCombiner(spec, task)) {
      combiner.combine(Bytes.of("k"), List.of(Bytes.of("\n")), task);
      assertThatThrownBy(() -> combiner.finish(task)).hasMessageContaining("binary");
    }
  }

  @Test
  void aCutGzipFileFailsAMapperThatHidesTheFailure() throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream gzip = new GZIPOutputStream(packed)) {
      gzip.write(MANY_LINES.getBytes(ISO_8859_1));
    }
    String whole = packed.toString(ISO_8859_1);
    String counter = "set -eo pipefail; echo chat >&2; echo \"$(zcat \"$1\" | wc -l)\"";
    StreamSpec count = new StreamSpec(counter, "", "", Feed.WHOLE_FILES, true, List.of());
    task.files.put("/in/a", whole);
    task.files.put("/in/b", whole.substring(0, whole.length() / 2));
    assertThatThrownBy(() -> task.map(count))
        .isInstanceOf(BadInputException.class)
        .hasMessageContainingAll("/in/b", "succeeded on it");
  }

  @Test
  void filesThatAMapperLeavesAreNamed() throws IOException {
    ship("tool", "");
    String mapper = "mkdir out; touch out/x.afreq gone \"$1.tbi\"; rm gone; echo >> \"$1\"";
    task.map(new StreamSpec(mapper, "", "", Feed.WHOLE_FILES, true, List.of()));
    assertThat(StreamWarnings.of(task.counters))
        .singleElement()
        .asString()
        .contains("left 3 files", ": a, a.tbi, out/x.afreq.");
  }

  @Test
  void soAreSomeOfAReducers() throws IOException {
    StreamSpec spec = new StreamSpec("cat", "", "touch {1..5000}", Feed.LINES, false, List.of());
    try (CommandReducer reducer = new CommandReducer(spec, task)) {
      reducer.reduce(Bytes.of("k"), List.of(Bytes.of("\n")));
      reducer.finish();
    }
    assertThat(StreamWarnings.of(task.counters))
        .singleElement()
        .asString()
        .contains("left 5000 files", "among them 1, 10, 100.");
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
    ship("tool", "#!/bin/sh\necho $mapreduce_map_input_file $mapreduce_task_partition $X");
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
  @ValueSource(strings = {"head -1", "cat | head -1", "cat | cat | head -1", "cat | head -1 | cat"})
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
        "(exit 3) | yes | head -1",
        "set -eo pipefail; (exit 3) | cat; true",
        "sleep 1000 & exit 3"
      })
  void aFailureAnywhereFailsTheAttempt(String mapper) {
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("with status 3.");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{ echo first; exit 141; } | sort",
        "{ echo first; kill -PIPE $BASHPID; } | sort | head -1",
        "cat | (exit 141)",
        "set -eo pipefail; cat | head -1; echo next"
      })
  void aBrokenPipeIsAFailureUnlessTheNextStageHadStoppedReading(String mapper) {
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("with status 141 ");
  }

  @Test
  void theStagesOfACombinerAndAReducerAreCheckedToo() throws IOException {
    String command = "cat | { cat; exit 3; } | cat";
    StreamSpec spec = new StreamSpec("cat", command, command, Feed.LINES, false, List.of());
    try (CommandCombiner combiner = new CommandCombiner(spec, task);
        CommandReducer reducer = new CommandReducer(spec, task)) {
      combiner.combine(Bytes.of("k"), List.of(Bytes.of("\n")), task);
      reducer.reduce(Bytes.of("k"), List.of(Bytes.of("\n")));
      assertThatThrownBy(() -> combiner.finish(task))
          .hasMessageContainingAll("status 3.", "stage 2");
      assertThatThrownBy(reducer::finish).hasMessageContainingAll("status 3.", "stage 2");
    }
  }

  @Test
  void aShellScriptWithWindowsLineEndsIsRefused() throws IOException {
    ship("first.sh", "echo a\r\n");
    assertThatThrownBy(() -> task.map(mapOnly("bash first.sh")))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("first.sh has Windows line ends");
  }

  @Test
  void anotherScriptsWindowsLineEndsAreNamedIfItFails() throws IOException {
    ship("show", "#!/bin/cat\r\n");
    assertThatThrownBy(() -> task.map(mapOnly("./show")))
        .hasMessageContaining("show has Windows line ends");
    newTask();
    ship("shown", "#!/bin/cat\r\n");
    assertThat(task.map(mapOnly("cat shown"))).isEqualTo("#!/bin/cat\r\n");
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
        "(sleep 2 && echo late) &",
        "setsid --fork sh -c 'sleep 1 && echo late' | cat",
        "echo late > >(exec setsid bash -c 'sleep 1.5; cat')",
        "{ while ((SECONDS < 3)); do :; done; echo late; } &"
      })
  void aSlowHelperIsHeardOut(String mapper) throws IOException {
    assertThat(task.map(mapOnly(mapper))).isEqualTo("late\n");
  }

  @Test
  void aLateCounterIsCountedAndTheWaitIsExplained() throws IOException {
    task.map(mapOnly("(sleep 2 && echo reporter:counter:g,n,1) >&2 &"));
    assertThat(task.counters).isEqualTo(Map.of("g.n", 1L));
    assertThat(task.log).singleElement().asString().contains("sleep", ">/dev/null 2>&1");
  }

  @Test
  void aSignalThatCutsOffALateWriterFailsTheAttempt() {
    String mapper =
        "(while [ -e /proc/$PPID/fd/1 ]; do :; done; kill $PPID; sleep 1000; echo late) &";
    assertThatThrownBy(() -> task.map(mapOnly(mapper))).hasMessageContaining("signal");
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
    ship("sort", "#!/bin/sh\necho b; echo a");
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
        "timeout 1000 sleep 1000 >/dev/null 2>&1",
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

  private void ship(String name, String text) throws IOException {
    Path script = Files.writeString(scratch.resolve(name), text);
    Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("r-x------"));
    task.references.put(name, script);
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
