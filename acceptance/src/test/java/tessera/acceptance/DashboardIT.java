package tessera.acceptance;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
import org.openqa.selenium.logging.LogType;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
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
    browser = Chromium.open();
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
    tessera(0, "secrets", "add", secrets, "web", "--role=search", "--scope={\"brand\": \"Acme\"}");
    tessera(0, "secrets", "add", secrets, "slow", "--role=search", "--rate=3");
    var security = Security.of(secrets);
    try (var cluster =
            LocalCluster.create(directory.resolve("c"), 2, Testbed.limits(15, 300, 0), security);
        var client =
            new NodeClient(cluster.addresses().getFirst().http(), security.credentials())) {
      assertThat(client.write(LISTINGS).isOk()).isTrue();
      assertAlertsUseOnlyWhatThePrimaryReports(cluster, security);

      browser.get("https://" + client.address() + "/");
      Await.until("the login", PATIENCE, () -> browser.findElement(By.id("key")).isDisplayed());
      await("#health", List.of("Needs an API key")::equals);
      assertThat(contrastOfTheBadge()).isGreaterThan(4.5);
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
      tick("50 to 200");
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
      type("key", "mistyped" + Keys.ENTER);
      await("#login-note", notes -> notes.getFirst().contains("no such key"));
      assertThat(browser.findElement(By.id("panels")).isDisplayed()).isTrue();
      browser.findElement(By.id("cancel")).click();
      assertThat(browser.findElement(By.id("login")).isDisplayed()).isFalse();
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#login-note", notes -> notes.getFirst().contains("admin key"));
      browser.findElement(By.id("key")).clear();
      type("key", tessera(0, "secrets", "key", secrets, "slow").strip() + Keys.ENTER);
      await("#login[hidden]", forms -> !forms.isEmpty());
      browser.navigate().refresh();
      await("#hits li", hits -> !hits.isEmpty());
      await("#troubles button", buttons -> !buttons.isEmpty());
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#login-note", notes -> notes.getFirst().contains("admin key"));
      browser.findElement(By.id("key")).clear();
      type("key", tessera(0, "secrets", "key", secrets, "web").strip() + Keys.ENTER);
      await("#login-note", notes -> notes.getFirst().contains("may not read"));
      browser.navigate().refresh();
      await("#troubles button", buttons -> !buttons.isEmpty());
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#login-note", notes -> notes.getFirst().contains("admin key"));
      type("key", tessera(0, "secrets", "key", secrets, "admin").strip() + Keys.ENTER);
      await("#login[hidden]", forms -> !forms.isEmpty());
      browser.findElement(By.cssSelector("#troubles button")).click();
      await("#tree-note", notes -> notes.getFirst().startsWith("2 of 2"));
      Eventually.holds(
          () ->
              assertThat(client.cluster().json().findValuesAsString("up"))
                  .containsExactly("true", "true", "true"));

      cluster.nodes().getFirst().pause();
      Await.until(
          "a red badge",
          Duration.ofSeconds(7),
          () -> browser.findElement(By.id("health")).getText().startsWith("No answer"));
      cluster.nodes().getFirst().resume();
    }
  }

  @Test
  void pagesAndTicksAreKeptInTheAddress(@TempDir Path directory) throws Exception {
    try (var cluster = LocalCluster.create(directory, 1, Testbed.limits(15, 300, 0));
        var client = new NodeClient(cluster.addresses().getFirst().http())) {
      assertThat(client.write(jugsOfThreeBrands()).isOk()).isTrue();
      String home = "http://" + client.address() + "/";
      browser.get(home);
      await("#hits li", hits -> hits.size() == 10);
      type("q", "jug");
      tick("B&Q");
      awaitJugs(0, 3, 6, 9, 12, 15, 18, 21, 24, 27);
      assertThat(browser.findElement(By.id("next")).isEnabled()).isFalse();
      tick("Bolt");
      awaitJugs(0, 1, 3, 4, 6, 7, 9, 10, 12, 13);

      // The next page is of the same snapshot, so a delete does not make it skip a listing.
      assertThat(client.write("{\"delete\": {\"id\": 0}}").isOk()).isTrue();
      browser.findElement(By.id("next")).click();
      awaitJugs(15, 16, 18, 19, 21, 22, 24, 25, 27, 28);
      assertThat(browser.getCurrentUrl())
          .isEqualTo(home + "?q=jug&page=2&f.brand=B%26Q&f.brand=Bolt");

      Await.until("the delete", PATIENCE, this::reloadShowsNineHits);
      awaitJugs(16, 18, 19, 21, 22, 24, 25, 27, 28);
      await("#facets :checked + span", ticks -> Set.copyOf(ticks).equals(Set.of("B&Q", "Bolt")));
      assertThat(browser.findElement(By.id("q")).getDomProperty("value")).isEqualTo("jug");
      browser.navigate().back();
      awaitJugs(1, 3, 4, 6, 7, 9, 10, 12, 13, 15);
      await("#page", List.of("Page 1")::equals);

      browser.get(home + "?sort=price:desc&distinct=brand&f.price=under+10&f.price=10+to+50");
      awaitJugs(29, 28, 27);
      await("#found", notes -> notes.getFirst().startsWith("3 results"));
      browser.get(home + "?sort=none&distinct=none&page=x&f.none=1&f.price=none&q=jug+7");
      await("#hits summary span", titles -> titles.indexOf("Jug 7") == 0);
      browser.get(home + "?q=jug&sort=price:asc&page=7");
      awaitJugs(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
      await("#page", List.of("Page 1")::equals);
      assertASlowSearchLeavesTheFocus();
      assertThat(browser.manage().logs().get(LogType.BROWSER).getAll())
          .noneMatch(entry -> entry.getLevel().equals(Level.SEVERE));
    }
  }

  @Test
  void aFailedSearchShowsNothingOfTheLastAndIsTriedAgain(@TempDir Path directory) throws Exception {
    try (var cluster = LocalCluster.create(directory, 2, Testbed.limits(15, 300, 0));
        var client = new NodeClient(cluster.addresses().getFirst().http())) {
      assertThat(client.write(LISTINGS).isOk()).isTrue();
      browser.get("http://" + client.address() + "/?q=kettle");
      await("#facets label span", values -> values.contains("Acme"));

      cluster.nodes().getFirst().kill();
      browser.findElement(By.id("q")).clear();
      type("q", "mug");
      await("#hits li, #facets label", List::isEmpty);

      cluster.nodes().getFirst().start();
      await("#hits summary span", List.of(MARKUP)::equals);
    }
  }

  @Test
  void pagesOfASnapshotThatHasExpiredGoOnWithNoRepeat(@TempDir Path directory) throws Exception {
    try (var cluster = LocalCluster.create(directory, 1, Testbed.limits(1, 300, 0));
        var client = new NodeClient(cluster.addresses().getFirst().http())) {
      assertThat(client.write(jugsOfThreeBrands()).isOk()).isTrue();
      Eventually.holds(() -> assertThat(client.get("0").isOk()).isTrue());
      browser.get("http://" + client.address() + "/?q=jug&sort=price:desc");
      awaitJugs(29, 28, 27, 26, 25, 24, 23, 22, 21, 20);
      String dearer = "{\"put\": {\"id\": 30, \"title\": \"Jug 30\", \"price\": 30}}";
      long seq = client.write(dearer).json().required("seq").longValue();
      Eventually.holds(
          () -> assertThat(client.status().json().path("oldest_snapshot").asLong()).isEqualTo(seq));

      type("next", Keys.ENTER.toString());
      awaitJugs(19, 18, 17, 16, 15, 14, 13, 12, 11, 10);
      await("#found", notes -> notes.getFirst().startsWith("The results have changed"));
      browser.switchTo().activeElement().sendKeys(Keys.ENTER);
      awaitJugs(9, 8, 7, 6, 5, 4, 3, 2, 1, 0);
      type("previous", Keys.ENTER.toString());
      awaitJugs(19, 18, 17, 16, 15, 14, 13, 12, 11, 10);
    }
  }

  @Test
  void onAPhoneItHelpsWhileTypingAndCutsNothingOff(@TempDir Path directory) throws Exception {
    try (var cluster = LocalCluster.create(directory, 2, Testbed.limits(15, 300, 0));
        var client = new NodeClient(cluster.addresses().getFirst().http())) {
      assertThat(client.write(LISTINGS).isOk()).isTrue();
      Eventually.holds(() -> assertThat(client.get("k1").isOk()).isTrue());
      browser.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", true));
      browser.get("http://" + client.address() + "/?q=red+ketl");
      await("#found", notes -> notes.getFirst().contains("red kettle"));
      await("#suggestions [value='red kettle']", options -> options.size() == 1);
      browser.findElement(By.cssSelector("#suggestions [value='red kettle']")).click();
      assertThat(browser.getCurrentUrl()).endsWith("?q=red+kettle");
      await("#facets [title=Acme]", List.of("Acme")::equals);
      browser.findElement(By.cssSelector("#profile summary")).click();
      await("#stages li", lines -> lines.toString().matches(".*match[\\d,.]+ µs.*segments \\d.*"));
      await("#tree .lag", lags -> lags.size() == 3);
      WebElement tree = browser.findElement(By.cssSelector(".scroll:has(#tree)"));
      assertThat(tree.getDomProperty("scrollWidth")).isEqualTo(tree.getDomProperty("clientWidth"));

      String sixPins =
          """
          return import(new URL('storage.js', document.scripts[0].src)).then((storage) => {
            const pins = Array(6).fill({snapshot: 1, age_ms: 1, bytes: 1});
            storage.showStorage({pinned_bytes: 6, disk_bytes: 9}, {segments: [], index_memory_bytes: 0, pins});
            return document.querySelectorAll('#pins li').length;
          })""";
      assertThat(browser.executeScript(sixPins)).isEqualTo(6L);

      browser.executeScript("q.value = 'jug '.repeat(20000); performance.clearResourceTimings();");
      type("q", " ");
      await("#found", notes -> notes.getFirst().contains("may hold up to"));
      Thread.sleep(2500);
      assertThat(
              browser.executeScript(
                  "return performance.getEntriesByType('resource').filter(e => e.responseStatus === 413).length"))
          .isEqualTo(1L);
    }
  }

  @Test
  void aPartitionThatCannotCommitIsNamedInRed(@TempDir Path directory) throws Exception {
    try (var cluster =
            LocalCluster.create(directory, 2, 1, Testbed.limits(15, 300, 0), Security.NONE);
        var client = new NodeClient(cluster.addresses().getFirst().http())) {
      assertThat(client.write(jugsOfThreeBrands()).isOk()).isTrue();
      browser.get("http://" + client.address() + "/");
      await("#identity", lines -> lines.getFirst().contains("30 listings in 2 partitions"));
      Map<String, String> namesByRole =
          client
              .cluster()
              .json()
              .path("nodes")
              .valueStream()
              .filter(node -> node.path("partition").toString().equals("1"))
              .collect(
                  toMap(
                      node -> node.path("role").asString(), node -> node.path("name").asString()));

      String judgeWithTrouble =
          """
                  const { judge } = await import(new URL("health.js", document.querySelector("script[src]").src));
                  const cluster = await (await fetch("/v1/cluster")).json();
                  cluster.nodes.find((node) => node.name === arguments[0]).trouble = arguments[1];
                  return judge(cluster, { serving: true }, 1);
                  """;
      assertThat(
              browser.executeScript(
                  judgeWithTrouble,
                  namesByRole.get("builder"),
                  "cannot commit: no standby takes its log"))
          .isEqualTo(
              List.of(
                  "Writes have stopped: partition 1 cannot commit: no standby takes its log",
                  "bad"));
      assertThat(
              browser.executeScript(
                  judgeWithTrouble, namesByRole.get("standby"), "is short of disk"))
          .isEqualTo(
              List.of("Only deletes are taken: partition 1 has no standby with room", "bad"));

      cluster.node(namesByRole.get("standby")).kill();
      await("#health.bad", List.of("Writes have stopped: partition 1 has no standby")::equals);
      await("#troubles li", lines -> lines.toString().contains("of partition 1 does not answer"));

      cluster.node(namesByRole.get("builder")).kill();
      Eventually.holds(() -> assertThat(client.search("{}").isOk()).isFalse());
      browser.navigate().refresh();
      await("#health.bad", badges -> !badges.isEmpty());
      // As with a second window, or hung coordinators.
      browser.executeScript(
          """
          const quick = fetch;
          fetch = (path, options) => new Promise((go) => setTimeout(go, path === "/v1/cluster" ? 1500 : 0)).then(() => quick(path, options));""");
      for (int look = 0; look < 10; look++) {
        assertThat(browser.findElement(By.cssSelector("#health.bad")).getText())
            .startsWith("Partition 1 has no builder");
        assertThat(browser.findElements(By.cssSelector(".stale"))).isEmpty();
        Thread.sleep(800);
      }

      await("#troubles li", lines -> lines.toString().matches("(.*last heard){2}.*"));
      for (LocalProcess coordinator : cluster.coordinators()) {
        coordinator.kill();
      }
      await("#troubles li", lines -> lines.toString().matches("(.*coordinator at){3}.*"));
      Eventually.holds(() -> assertThat(client.cluster().json().path("nodes")).hasSize(6));
    }
  }

  private static String jugsOfThreeBrands() {
    List<String> brands = List.of("B&Q", "Bolt", "Cove");
    return IntStream.range(0, 30)
        .mapToObj(
            n ->
                """
                {"put": {"id": %1$d, "title": "Jug %1$d", "brand": "%2$s", "price": %1$d, "popularity": %3$d}}
                """
                    .formatted(n, brands.get(n % 3), 100 - n))
        .collect(joining());
  }

  /** By the formula of the Web Content Accessibility Guidelines. */
  private double contrastOfTheBadge() {
    String script =
        """
        const light = (colour) => colour.match(/\\d+/g).map((value) => ((value / 255 + 0.055) / 1.055) ** 2.4)
          .reduce((sum, value, i) => sum + value * [0.2126, 0.7152, 0.0722][i], 0.05);
        const ratio = light(getComputedStyle(health).color) / light(getComputedStyle(document.body).backgroundColor);
        return Math.max(ratio, 1 / ratio);""";
    return ((Number) browser.executeScript(script)).doubleValue();
  }

  private void tick(String label) {
    browser.findElement(By.xpath("//label[span='" + label + "']")).click();
  }

  private void awaitJugs(int... numbers) throws InterruptedException {
    await("#hits summary span", IntStream.of(numbers).mapToObj(n -> "Jug " + n).toList()::equals);
  }

  private boolean reloadShowsNineHits() {
    List<WebElement> hits = browser.findElements(By.cssSelector("#hits li"));
    if (hits.size() == 10) {
      browser.navigate().refresh();
    }
    return hits.size() == 9;
  }

  private void assertASlowSearchLeavesTheFocus() throws InterruptedException {
    tick("Bolt");
    awaitJugs(1, 4, 7, 10, 13, 16, 19, 22, 25, 28);
    browser.executeScript(
        """
        const quick = fetch;
        fetch = (path, options) => new Promise((go) => setTimeout(go, options.body ? 900 : 0)).then(() => quick(path, options));""");
    WebElement box = browser.switchTo().activeElement();
    box.sendKeys(Keys.SPACE);
    awaitJugs(1, 2, 3, 4, 5, 6, 7, 8, 9, 10);
    assertThat(browser.switchTo().activeElement()).isEqualTo(box);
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
}
