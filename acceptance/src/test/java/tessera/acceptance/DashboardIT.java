package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.logging.Level;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.By;
import org.openqa.selenium.Keys;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;
import org.openqa.selenium.logging.LogType;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.Security;
import tessera.client.NodeClient;

/** The dashboard of a secured cluster, in a real browser. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DashboardIT {
  private static final String MARKUP = "<img src=x onerror=alert(1)><b id=planted>Mug</b>";
  private static final String LISTINGS =
      """
      {"put": {"id": "k1", "title": "Red steel kettle", "brand": "Acme", "price": 19.99}}
      {"put": {"id": "k2", "title": "Blue glass kettle", "brand": "Borel", "price": 75.50}}
      {"put": {"id": "m1", "title": "%s", "brand": "<i id=planted>", "price": 3}}
      """
          .formatted(MARKUP);

  private ChromeDriver browser;

  @BeforeEach
  void openBrowser() {
    Optional<File> chromium = onPath("chromium");
    Optional<File> driver = onPath("chromedriver");
    assumeTrue(
        (chromium.isPresent() && driver.isPresent()) || System.getenv("CI") != null,
        "it needs chromium and chromedriver");
    var options = new ChromeOptions().setBinary(chromium.orElseThrow());
    options.setAcceptInsecureCerts(true);
    options.addArguments(
        "--headless",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--window-size=1280,1000");
    if (System.getProperty("user.name").equals("root")) {
      options.addArguments("--no-sandbox");
    }
    browser =
        new ChromeDriver(
            new ChromeDriverService.Builder().usingDriverExecutable(driver.orElseThrow()).build(),
            options);
  }

  @AfterEach
  void closeBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @Test
  void showsTheClusterAndSearchesIt(@TempDir Path directory) throws Exception {
    Path secrets = directory.resolve("secrets");
    tessera(0, "secrets", "create", secrets);
    var security = Security.of(secrets);
    try (var cluster =
            LocalCluster.create(directory.resolve("c"), 2, Testbed.limits(15, 300, 0), security);
        var client =
            new NodeClient(cluster.addresses().getFirst().http(), security.credentials())) {
      assertThat(client.write(LISTINGS).isOk()).isTrue();
      assertAlertsUseOnlyWhatThePrimaryReports(cluster, security);

      browser.get("https://" + client.address() + "/");
      Await.until("the login", PATIENCE, () -> browser.findElement(By.id("key")).isDisplayed());
      String key = tessera(0, "secrets", "key", secrets, "search").strip();
      type("key", "\u201c" + key + "\u201d" + Keys.ENTER);
      await("#login-note", notes -> notes.getFirst().contains("curly quote"));
      browser.findElement(By.id("key")).clear();
      type("key", key + Keys.ENTER);
      await("#tree .lag", lags -> lags.stream().filter(lag -> lag.startsWith("lag ")).count() == 3);
      await("#segments div", bars -> !bars.isEmpty());
      Await.until("the panels", PATIENCE, browser.findElement(By.id("panels"))::isDisplayed);
      assertKeepsFocusAsItRedraws(browser.findElement(By.cssSelector("#tree a")));
      await("#hits summary span", titles -> titles.size() == 3 && titles.contains(MARKUP));
      assertThat(browser.findElements(By.id("planted"))).isEmpty();
      var _ = browser.manage().logs().get(LogType.BROWSER);

      type("q", "kettel");
      await("#hits summary span", titles -> titles.size() == 2);
      browser.findElement(By.xpath("//label[span='50 to 200']")).click();
      await("#hits summary span", List.of("Blue glass kettle")::equals);
      await("#hits summary b", List.of("75.50")::equals);

      assertThat(browser.switchTo().activeElement().isSelected()).isTrue();
      await("#sort option", sorts -> sorts.contains("popularity:desc"));
      await("#traffic small", notes -> notes.getFirst().contains("p99"));
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));

      await("#facets small", counts -> !counts.isEmpty() && !counts.toString().contains("+"));
      assertThat(client.write(moreKettlesThanAreCounted()).isOk()).isTrue();
      Await.until("a partial count", PATIENCE, this::searchAgainShowsAPartialCount);
      await("#facets h2 small", notes -> notes.contains("in the first 1,000"));

      cluster.nodes().getLast().kill();
      await("#tree .down .name", List.of(cluster.nodes().getLast().name())::equals);
      await(
          "#troubles li",
          lines ->
              lines.toString().matches(".*cannot fail over, because.*last heard [23]\\d s ago.*"));
      await("#tree-note", notes -> notes.getFirst().startsWith("2 of 3"));
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#login-note", notes -> notes.getFirst().contains("admin key"));
      browser.findElement(By.id("key")).clear();
      type("key", tessera(0, "secrets", "key", secrets, "admin").strip() + Keys.ENTER);
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#tree-note", notes -> notes.getFirst().startsWith("2 of 2"));
      assertThat(client.cluster().json().findValuesAsString("up"))
          .containsExactly("true", "true", "true");

      cluster.nodes().getFirst().pause();
      Await.until(
          "a red badge",
          Duration.ofSeconds(7),
          () -> browser.findElement(By.id("health")).getText().startsWith("No answer"));
      cluster.nodes().getFirst().resume();
    }
  }

  private void assertKeepsFocusAsItRedraws(WebElement element) throws InterruptedException {
    browser.executeScript("arguments[0].focus()", element);
    Thread.sleep(2500);
    assertThat(browser.switchTo().activeElement()).isEqualTo(element);
  }

  private static String moreKettlesThanAreCounted() {
    return IntStream.range(0, 1100)
        .mapToObj("{\"put\": {\"id\": %d, \"title\": \"Kettle\", \"price\": 5}}\n"::formatted)
        .collect(joining());
  }

  private boolean searchAgainShowsAPartialCount() {
    type("q", " ");
    return browser.findElement(By.id("facets")).getText().contains("+");
  }

  private static void assertAlertsUseOnlyWhatThePrimaryReports(
      LocalCluster cluster, Security security) throws Exception {
    var scraped = new StringBuilder();
    for (var node : cluster.addresses()) {
      try (var client = new NodeClient(node.http(), security.credentials())) {
        if (client.status().json().path("role").asString().equals("primary")) {
          Await.until("the primary's survey", PATIENCE, () -> hasSurveyed(client));
          scraped.append(client.metrics().text());
        }
      }
    }
    String metrics = scraped.toString();
    String alerts = Files.readString(Path.of("../deploy/alerts.yml"));
    assertThat(Pattern.compile("tessera_\\w+").matcher(alerts).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name.group() + "[ {]"));
  }

  private static boolean hasSurveyed(NodeClient primary) {
    try {
      return primary.metrics().text().contains("tessera_can_fail_over");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void type(String id, String keys) {
    browser.findElement(By.id(id)).sendKeys(keys);
  }

  /** Reads the texts in one script, since the page replaces its elements as it polls. */
  private void await(String selector, Predicate<List<String>> holds) throws InterruptedException {
    String script = "return [...document.querySelectorAll(arguments[0])].map(e => e.textContent)";
    Await.until(
        selector,
        PATIENCE,
        () ->
            holds.test(
                ((List<?>) browser.executeScript(script, selector))
                    .stream().map(String::valueOf).toList()));
  }

  private static Optional<File> onPath(String program) {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(System.getenv("PATH"))
        .map(directory -> new File(directory, program))
        .filter(File::canExecute)
        .findFirst();
  }
}
