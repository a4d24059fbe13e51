package roost.system.watch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static roost.system.web.Http.get;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import roost.system.TestCluster;
import roost.system.web.Browser;
import roost.system.web.Http;
import roost.web.Tokens;
import roost.web.Tokens.Scope;
import roost.web.WebServer;
import roost.wire.access.Credential;
import roost.wire.access.KeyFile;
import roost.wire.access.Security;
import roost.wire.access.Tls;

/** The HTTP port, in front of states that a real cluster can't be put in on one machine. */
class MadeUpClusterTest {
  private static final Security SECURITY = Security.of(MadeUpCluster.SECRET);
  private final String pageToken = Tokens.issue(SECURITY.credential(), Scope.PAGE, Instant.now());
  private final String metricsToken =
      Tokens.issue(SECURITY.credential(), Scope.METRICS, Instant.now());

  @TempDir Path scratch;
  private MadeUpCluster cluster;
  private WebServer web;
  private String url;

  @BeforeEach
  void start() throws IOException {
    cluster = new MadeUpCluster();
    web = new WebServer("127.0.0.1:0", cluster.members(), SECURITY, scratch);
    url = "http://127.0.0.1:" + web.port() + "/";
  }

  @AfterEach
  void stop() throws IOException {
    web.close();
    cluster.close();
  }

  @Test
  void aNodeThatHasMissedAWithdrawalShowsHerNothing() throws Exception {
    Credential eve = SECURITY.credential().issue(Credential.analyst("eve")).orElseThrow();
    String token = "Bearer " + Tokens.issue(eve, Scope.PAGE, Instant.now());
    try (HttpClient http = HttpClient.newHttpClient()) {
      for (String path : List.of("metrics", "health", "api/overview")) {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create(url + path)).header("Authorization", token).build();
        assertThat(http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
            .isEqualTo(403);
      }
    }
  }

  /** It prints how long each view took, and judges only what they show. */
  @Test
  void thePageShows600WorkersAnd17000Tasks() throws IOException {
    try (Browser browser = new Browser(scratch)) {
      browser.open(url);
      timed("cluster", () -> browser.signIn(pageToken), browser, "597 of 600", "r20");
      assertThat(browser.text())
          .contains("r3w11", "silent", "Input/output error", "900.0 GiB left to move", "7,900")
          .doesNotContain("r1w1");
      assertThat(browser.all(".cell")).hasSize(600);
      browser.screenshot("large-cluster");
      timed("rack", () -> browser.open(url + "#cluster?rack=r20"), browser, "r20w30");

      timed("job", () -> browser.open(url + "#jobs?id=7"), browser, "Attempts in all: 17,017");
      assertThat(browser.text()).contains("99.0% local", "0.9% same rack", "for a free slot");
      assertThat(browser.text())
          .contains("with high priority", "<b>choose</b>", "321", "not begun");
      browser.screenshot("large-job");
      System.out.println(
          "redraw: "
              + browser.script(
                  "const start = performance.now();"
                      + " document.querySelector('task-timeline').oninput();"
                      + " document.querySelector('canvas').getContext('2d').getImageData(0, 0, 1, 1);"
                      + " return Math.round(performance.now() - start) + ' ms'"));
      browser.tabTo("List");
      browser.type("F");
      browser.awaitText("Out of memory");
      assertThat(browser.errors()).isEmpty();
    }
  }

  private static void timed(String view, Runnable action, Browser browser, String... shown) {
    long start = System.nanoTime();
    action.run();
    browser.awaitText(shown);
    System.out.println(view + ": " + (System.nanoTime() - start) / 1_000_000 + " ms");
  }

  @Test
  void promtoolAcceptsTheMetricsAndTheAlertsThatUseThem() throws Exception {
    String metrics = get(url + "metrics", metricsToken).body();
    Path alerts = TestCluster.CHECKOUT.resolve("packaging/prometheus/alerts.yml");

    Http.assertPromtoolAccepts(metrics, "check", "metrics");
    Http.assertPromtoolAccepts("", "check", "rules", alerts.toString());
    Http.assertPromtoolAccepts("", "test", "rules", "" + alerts.resolveSibling("alerts-test.yml"));
    assertThat(Pattern.compile("roost_\\w+").matcher(Files.readString(alerts)).results())
        .extracting(MatchResult::group)
        .isNotEmpty()
        .allMatch(name -> metrics.contains("# TYPE " + name + " "));
    assertThat(metrics)
        .contains(
            "roost_worker_up{node=\"r3w11\",rack=\"r3\"} 0",
            "roost_worker_lost_disks{node=\"r7w21\",rack=\"r7\"} 1",
            "roost_worker_unwell{node=\"r7w21\",rack=\"r7\",why=\"slow\"} 1",
            "roost_disk_bytes_per_second{folder=\"/data/1\",node=\"r7w21\",rack=\"r7\"} 1.2E7",
            "roost_blocks_under_replicated 7900",
            "roost_label_spare_seconds{label=\"night\",owner=\"night\"} -600",
            "roost_job_input_bytes_total{source=\"local\"} 0",
            "roost_self_request_seconds_count{request=",
            "roost_jobs_running 1")
        .doesNotContain("roost_worker_free_bytes{node=\"r3w11\"");
  }

  @Test
  void fewerCopiesPassTheHealthCheckWithAWarning() throws Exception {
    HttpResponse<String> health = get(url + "health", metricsToken);

    assertThat(health.statusCode()).isEqualTo(200);
    assertThat(health.body()).startsWith("ok\n").contains("7900", "Silent workers: r3w11.");
  }

  @Test
  void aMissingBlockFailsIt() throws Exception {
    cluster.missing = 2;

    HttpResponse<String> health = get(url + "health", metricsToken);

    assertThat(health.statusCode()).isEqualTo(503);
    assertThat(health.body()).contains("no live copy: 2");
  }

  @Test
  void withoutALeaderItFailsAndTheMetricsLeaveOutWhatIsNotKnown() throws Exception {
    cluster.leads = false;

    assertThat(get(url + "health", metricsToken).statusCode()).isEqualTo(503);
    assertThat(get(url + "metrics", metricsToken).body())
        .contains("roost_healthy 0", "roost_meta_up{node=\"meta1\"} 1")
        .doesNotContain("roost_blocks_missing", "roost_worker_up");
  }

  @Test
  void offLoopbackItSpeaksTlsWithTheClustersCertificate() throws Exception {
    Path key = scratch.resolve("node.p12");
    String certificate = KeyFile.create(key, List.of("127.0.0.1"));
    Security keyed = new Security(MadeUpCluster.SECRET, Tls.ON.withKey(key), List.of());

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new WebServer("0.0.0.0:0", cluster.members(), SECURITY, scratch));
    try (WebServer secure = new WebServer("0.0.0.0:0", cluster.members(), keyed, scratch);
        HttpClient client = Http.trusting(certificate)) {
      String health = "://127.0.0.1:" + secure.port() + "/health";
      HttpRequest request = Http.request("https" + health, metricsToken).build();
      assertThat(client.send(request, HttpResponse.BodyHandlers.ofString()).body())
          .startsWith("ok");
      assertThatIOException().isThrownBy(() -> get("http" + health, metricsToken));
    }
  }

  @Test
  void eachPathNeedsItsTokenAndTheClusterIsNotAskedWithoutOne() throws Exception {
    for (String path : List.of("metrics", "health", "api/overview", "api/jobs", "api/stat", "x")) {
      assertThat(Http.send(HttpRequest.newBuilder(URI.create(url + path))).statusCode())
          .isEqualTo(401);
      assertThat(get(url + path, MadeUpCluster.SECRET).statusCode()).isEqualTo(401);
    }
    assertThat(get(url + "api/overview", metricsToken).statusCode()).isEqualTo(403);
    assertThat(Http.send(Http.request(url + "api/jobs", pageToken).DELETE()).statusCode())
        .isEqualTo(405);
    assertThat(cluster.overviews).hasValue(0);

    assertThat(get(url + "api/job?id=x", pageToken).statusCode()).isEqualTo(400);
    assertThat(get(url + "Api.class", pageToken).statusCode()).isEqualTo(404);
    assertThat(get(url, "").headers().firstValue("Content-Security-Policy").orElseThrow())
        .startsWith("default-src 'none'")
        .doesNotContain("unsafe");
  }
}
