package roost.system.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.logging.Level;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.interactions.Actions;
import org.openqa.selenium.logging.LogEntry;
import org.openqa.selenium.logging.LogType;
import org.openqa.selenium.support.ui.WebDriverWait;

/** Headless Chromium, from the PATH. Screenshots go to target/screenshots. */
public final class Browser implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(90);
  private static final int MOST_TABS = 300;

  private final ChromeDriver driver;

  public Browser(Path scratch) throws IOException {
    ChromeOptions options = new ChromeOptions().setBinary(onPath("chromium").toFile());
    options.addArguments(
        "--headless",
        "--window-size=1280,1100",
        "--disable-gpu",
        "--disable-quic",
        "--no-first-run",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-sync",
        "--user-data-dir=" + Files.createTempDirectory(scratch, "browser"));
    if (Files.getAttribute(scratch, "unix:uid").equals(0)) {
      options.addArguments("--no-sandbox");
    }
    ChromeDriverService service =
        new ChromeDriverService.Builder()
            .usingDriverExecutable(onPath("chromedriver").toFile())
            .build();
    driver = new ChromeDriver(service, options);
  }

  public static Path onPath(String program) {
    return Stream.of(System.getenv("PATH").split(":"))
        .map(folder -> Path.of(folder, program))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(() -> new AssertionError("This test needs " + program + ". Run bin/test"));
  }

  public void open(String url) {
    driver.get(url);
  }

  /** By keyboard: the field has the focus. */
  public void signIn(String token) {
    awaitText("roost token");
    type(token, Keys.ENTER);
  }

  public void type(CharSequence... keys) {
    new Actions(driver).sendKeys(keys).perform();
  }

  /** Presses Tab until the control with this text or label has the focus. */
  public void tabTo(String label) {
    awaitText(label);
    for (int tabs = 0; !focused().startsWith(label); tabs++) {
      assertThat(tabs).as("Tabs to reach " + label).isLessThan(MOST_TABS);
      type(Keys.TAB);
    }
  }

  public void press(String label) {
    tabTo(label);
    type(Keys.ENTER);
  }

  private String focused() {
    return (String)
        script(
            "const it = document.activeElement;"
                + " return it.tabIndex < 0 ? '' : (it.labels?.[0] ?? it).textContent");
  }

  public String text() {
    return (String) script("return document.body.innerText");
  }

  public void awaitText(String... wanted) {
    new WebDriverWait(driver, PATIENCE, Duration.ofMillis(10))
        .withMessage(() -> List.of(wanted) + " in:\n" + text())
        .until(_ -> Stream.of(wanted).allMatch(text()::contains));
  }

  public List<WebElement> all(String selector) {
    return driver.findElements(By.cssSelector(selector));
  }

  public Object script(String code) {
    return driver.executeScript(code);
  }

  /** Script errors and breaches of the security policy, but not the failed requests of a test. */
  public List<String> errors() {
    return driver.manage().logs().get(LogType.BROWSER).getAll().stream()
        .filter(entry -> entry.getLevel().intValue() >= Level.WARNING.intValue())
        .map(LogEntry::getMessage)
        .filter(message -> !(message.contains("/api/") && message.contains("Failed to load")))
        .toList();
  }

  public void screenshot(String name) throws IOException {
    Path folder = Files.createDirectories(Path.of("target", "screenshots"));
    Files.write(folder.resolve(name + ".png"), driver.getScreenshotAs(OutputType.BYTES));
  }

  @Override
  public void close() {
    driver.quit();
  }
}
