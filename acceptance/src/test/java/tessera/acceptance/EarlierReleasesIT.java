package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Release.THIS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tessera.bench.traffic.Driver;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tessera.verify.history.SentBatch;
import tools.jackson.databind.node.ObjectNode;

/** What each earlier release has stored is of use to this one. */
class EarlierReleasesIT extends Upgrade {
  @ParameterizedTest
  @CsvSource({
    Release.FIRST + ",market",
    Release.FIRST + ",reference",
    Release.SECOND + ",market",
    Release.SECOND + ",reference",
    Release.THIRD + ",market",
    Release.FOURTH + ",market",
    Release.FIFTH + ",market",
    Release.SIXTH + ",market"
  })
  void itsDirectoriesAndItsBackupOpenWhole(String commit, String workload) throws Exception {
    startOn(commit, workload);
    String status = THIS.run("status", "--to", http(primary()));
    assertThat(status).contains("pinned");
    assertThat(status.contains("free")).as(status).isEqualTo(!commit.equals(Release.FIRST));
    Path shelf = directory.resolve("backups");
    previous.run("backup", "take", "--to", http(primary()), "--dir", shelf);
    List<Object> backedUp = contents(shop.driver, primary());
    for (int i = 0; i < 20; i++) {
      shop.update();
    }

    cluster.killAll();
    cluster.nodes.forEach(this::noteRestart);
    cluster.startAll(THIS);
    assertNothingIsForgotten("late");
    assertPromisesKept();
    cluster.killAll();

    assertThat(THIS.run("backup", "verify", "--dir", shelf)).contains(": sound");
    try (var restored = new MixedCluster(directory.resolve("restored"), THIS, "--from", shelf);
        var driver =
            new Driver(restored.nodes.stream().map(restored::address).toList(), PATIENCE)) {
      restored.startAll(THIS);
      for (String node : restored.nodes) {
        assertThat(contents(driver, node)).isEqualTo(backedUp);
      }
      Answer late = driver.commit(SentBatch.of("late", String.join("\n", LATE).getBytes(UTF_8)));
      assertThat(late.json().path("stale")).hasSameSizeAs(LATE);
    }
  }

  @Test
  void aReindexUnderLoadGivesItsDirectoriesTheNewAnalysis() throws Exception {
    startOn(Release.FIRST, "market");
    shop.write("case", List.of("{\"put\":{\"id\":\"case\",\"title\":\"iPad case\"}}"));
    ObjectNode search = Testbed.fresh().put("q", "case for ipad");
    cluster.killAll();
    cluster.nodes.forEach(this::noteRestart);
    cluster.startAll(THIS);
    shop.open();
    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    assertThat(shop.driver.search(primary(), search).json().required("hits")).isEmpty();

    THIS.run("reindex", "--to", http(primary()));

    noteSchema();
    assertThat(shop.driver.search(primary(), search).json().path("hits")).hasSize(1);

    shop.pause();
    assertNothingIsForgotten("late after a re-index");
    assertPromisesKept();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {Release.FIRST, Release.SECOND, Release.THIRD, Release.FOURTH, Release.FIFTH})
  void aNodeTakesNoPartBesideOneThatIsTooOldAndSaysWhy(String commit) throws Exception {
    startOn(commit, "reference");
    String early = cluster.withRole("standby").getFirst();
    stop(early);
    cluster.start(early, THIS);
    Await.until(
        early + " to say why", PATIENCE, () -> cluster.log(early).contains("older than 0.6.0"));
    shop.update();
    Thread.sleep(Duration.ofSeconds(3));
    assertThat(cluster.ask(early, "/v1/status").required("serving").asBoolean()).isFalse();
    assertThat(cluster.withRole("primary")).doesNotContain(early);

    cluster.killAll();
    cluster.nodes.forEach(this::noteRestart);
    cluster.startAll(THIS);
    assertPromisesKept();
  }

  /** Every listing, and what the added field finds. */
  private static List<Object> contents(Driver driver, String node) throws InterruptedException {
    ExportTrace all = driver.export(node, Testbed.fresh(), Driver.Pace.FLAT_OUT);
    assertThat(all.isDone()).isTrue();
    long[] listings = new long[all.listingCount()];
    Arrays.setAll(listings, all::listingHash);
    return List.of(
        Arrays.stream(listings).boxed().toList(),
        driver.search(node, byColour()).json().required("hits"));
  }
}
