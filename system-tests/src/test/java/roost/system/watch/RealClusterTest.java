package roost.system.watch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;
import roost.system.TestCluster;
import roost.system.TestCluster.Outcome;
import roost.system.web.Browser;
import roost.system.web.Http;

/** The page of a local cluster in a real browser, driven by keyboard alone. */
class RealClusterTest {
  private static final String MARKUP = "<img src=x onerror=document.title='hacked'>";
  private static final String ODD_FOLDER = "a+b & c=%41 #?\"é😀";

  @TempDir static Path scratch;
  private static TestCluster cluster;
  private static Browser browser;
  private static String token;
  private static List<String> urls;

  @BeforeAll
  static void start() throws IOException {
    cluster = TestCluster.start(scratch, "--racks=2", "--workers-per-rack=2", "--block-size=128k");
    Outcome printed = cluster.ok("token");
    token = printed.out().strip();
    urls =
        Pattern.compile("http\\S+")
            .matcher(printed.err())
            .results()
            .map(MatchResult::group)
            .toList();
    browser = new Browser(scratch);
    browser.open(urls.getFirst());
    browser.screenshot("sign-in");
    browser.signIn("not a token");
    browser.awaitText("is not this cluster's");
    browser.signIn(token);
    browser.awaitText("4 of 4", "leader");
    browser.screenshot("cluster");
  }

  @AfterEach
  void noScriptFailedAndNoTextBecameMarkup() {
    assertThat(browser.all("main img, main script")).isEmpty();
    assertThat(browser.errors()).isEmpty();
  }

  @AfterAll
  static void stop() {
    try (TestCluster _ = cluster;
        Browser _ = browser) {}
  }

  @Test
  void awkwardNamesStayTextAndLeadToTheirBlocks() throws IOException {
    Path file = Files.write(scratch.resolve("blocks"), new byte[300_000]);
    for (String name : List.of(MARKUP, "two\nlines", "\u202etxt.exe")) {
      cluster.ok("put", file, "/" + ODD_FOLDER + "/" + name);
    }
    browser.open(urls.getFirst() + "#files");

    browser.press(ODD_FOLDER);
    browser.awaitText(MARKUP, "two\\u{a}lines", "\\u{202e}txt.exe");
    browser.screenshot("folder");
    browser.press(MARKUP);

    browser.awaitText("Block locations", "Bytes: 300,000");
    browser.screenshot("file");
    List<String> located =
        cluster.ok("locate", "/" + ODD_FOLDER + "/" + MARKUP, "--json").out().lines().toList();
    assertThat(browser.all("tbody tr")).hasSameSizeAs(located).hasSizeGreaterThan(2);
    assertThat(workersIn(browser.all("tbody").getFirst().getText()))
        .isEqualTo(workersIn(String.join("", located)));
  }

  private static List<String> workersIn(String text) {
    return Pattern.compile("r\\dw\\d").matcher(text).results().map(MatchResult::group).toList();
  }

  @Test
  void anAnalystSeesUseByOwnerButNoOtherOwnersFiles() throws IOException {
    Path conf = scratch.resolve("ann.conf");
    cluster.ok("credential", "ann", conf);
    cluster.ok(
        "put", "--conf", conf, Files.write(scratch.resolve("own"), new byte[300_000]), "/anns/own");
    cluster.ok("put", scratch.resolve("own"), "/admins/secret");
    cluster.ok("quota", "--owner=ann", "--bytes=1m");
    browser.press("Sign out");
    browser.signIn(cluster.ok("token", "--conf", conf).out().strip());
    try {
      browser.open(urls.getFirst() + "#cluster");
      browser.awaitText("Use by owner", "ann", "admin");
      browser.screenshot("use-by-owner");
      browser.open(urls.getFirst() + "#files?path=/admins");
      browser.awaitText("you are ann, and lack that right");
      browser.press("Go to the top folder");
      browser.awaitText("anns/");
      assertThat(browser.text()).doesNotContain("admins");
    } finally {
      browser.press("Sign out");
      browser.signIn(token);
      browser.awaitText("Cluster");
    }
  }

  @Test
  void aSnapshotShowsItsSourceAndWhetherAPurgeHasChangedIt() throws IOException {
    cluster.ok(
        "put",
        Files.writeString(scratch.resolve("person"), "calls\n"),
        "/live/" + MARKUP + "/person");
    cluster.ok("snapshot", "/live/" + MARKUP, "/frozen");
    cluster.ok("stream", "--input=/frozen", "--output=/counted", "--mapper=wc", "--reduces=0");
    browser.open(urls.getFirst() + "#snapshots");
    browser.press("/frozen");
    browser.awaitText("Read-only snapshot", MARKUP, "unchanged", "person");
    browser.screenshot("snapshot");
    cluster.ok("rm", "--purge", "/live/" + MARKUP + "/person");
    browser.awaitText("Files purged: 1");
    browser.open(urls.getFirst() + "#files?path=/counted");
    browser.awaitText("What its job read", "/frozen", "unchanged");
    browser.screenshot("inputs");
  }

  @Test
  void aFolderComesInPages() throws IOException {
    Path tree = Files.createDirectory(scratch.resolve("many"));
    for (int i = 0; i < 250; i++) {
      Files.writeString(tree.resolve("f%03d".formatted(i)), "x");
    }
    cluster.ok("put", tree, "/many");
    browser.open(urls.getFirst() + "#files?path=/many");

    browser.press("Next page");
    browser.awaitText("f100", "f199");
    assertThat(browser.text()).doesNotContain("f099", "f200");
    browser.tabTo("Start at the name");
    browser.type("f24", Keys.ENTER);

    browser.awaitText("f249");
    assertThat(browser.all("tbody tr")).hasSize(10);
    assertThat(browser.text()).doesNotContain("Next page");
    browser.open(urls.getFirst() + "#files?path=/nowhere");
    browser.awaitText("/nowhere does not exist");
  }

  @Test
  void aFailedJobKeepsItsReasonLogsAndTimelineThroughAFailoverAndARestart() throws Exception {
    cluster.ok("put", Files.writeString(scratch.resolve("line"), "line\n"), "/line");
    String mapper = "echo \"" + MARKUP + " in the log\" >&2; exit 3";
    Outcome failed =
        cluster.roost("stream", "--input=/line", "--output=/o", "--mapper", mapper, "--json");
    String id = failed.json().get("id").getAsString();
    browser.open(urls.getFirst() + "#jobs");
    browser.awaitText(id + " stream", "failed 4 times");
    browser.screenshot("jobs");
    browser.press(id + " stream");
    browser.awaitText("Why it failed", "Attempts in all: 4");
    browser.press("map 0 on");
    assertThat(browser.all("details[open] pre").getLast().getText())
        .contains(MARKUP + " in the log");
    browser.screenshot("failed-job");

    // The leader dies while it serves the page, which then offers the others.
    JsonObject leader =
        cluster.nodes().stream()
            .filter(node -> node.get("leader").getAsBoolean())
            .findAny()
            .orElseThrow();
    int index = leader.get("name").getAsString().charAt(4) - '1';
    browser.open(urls.get(index) + "#jobs?id=" + id);
    if (index != 0) {
      browser.signIn(token);
    }
    browser.awaitText("Why it failed");
    browser.press("Cluster");
    browser.awaitText("Workers ready");
    browser.open(urls.get(index) + "#jobs?id=" + id);
    browser.awaitText("Why it failed");
    ProcessHandle.of(leader.get("pid").getAsLong()).orElseThrow().destroyForcibly();
    browser.awaitText("does not answer", "Why it failed");
    browser.screenshot("node-gone");
    browser.press(index == 4 ? "meta4" : "meta5");
    browser.signIn(token);
    browser.awaitText("Why it failed", "Attempts in all: 4", "silent or catching up");

    cluster.stopNodes();
    cluster.startNodes();
    browser.open(urls.getFirst() + "#jobs?id=" + id);
    browser.awaitText("Why it failed", MARKUP, "Attempts in all: 4");
  }

  @Test
  void statusNamesThePageWhoseTokenIsInNoLog() throws Exception {
    assertThat(urls).hasSize(5);
    assertThat(cluster.roost("status").out()).contains(urls);
    String forPrometheus = cluster.ok("token", "--metrics").out().strip();
    String metrics = Http.get(urls.getLast() + "metrics", forPrometheus).body();
    assertThat(metrics).contains("roost_worker_up{node=\"r2w2\",rack=\"r2\"}");
    Http.assertPromtoolAccepts(metrics, "check", "metrics");

    assertThat(cluster.dir().resolve("logs/meta1.0.log")).content().contains(urls.getFirst());
    try (Stream<Path> logs = Files.list(cluster.dir().resolve("logs"))) {
      assertThat(logs)
          .allSatisfy(log -> assertThat(log).content().doesNotContain(token, forPrometheus));
    }
  }
}
