package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Release.THIS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.bench.cluster.Await;
import tools.jackson.databind.JsonNode;

class RollingUpgradeIT extends Upgrade {
  private static final String REFUSAL = "and this release reads";

  @ParameterizedTest
  @ValueSource(strings = {"market", "reference"})
  void aClusterTakesItOneNodeAtATimeUnderLoad(String workload) throws Exception {
    startOn(Release.SIXTH, workload);
    beginToMix();
    JsonNode oldFormats = formats();
    String first = cluster.withRole("standby").getFirst();
    String last = cluster.withRole("standby").getLast();
    List<String> allButLast = cluster.nodes.stream().filter(node -> !node.equals(last)).toList();
    shop.open();
    shop.keep(fixed::askAnyNode);

    // A new node copies from old ones, and then is their primary.
    replaceWithEmpty(first, THIS);
    makeLeader(first);
    assertWritesByWordsWait();
    fixed.assertCursorsAreRefusedBetween(last, first);
    addField("weight", "integer");
    // An old node copies from new ones, and then is their primary.
    for (String node : allButLast) {
      replace(node, THIS);
    }
    replaceWithEmpty(last, previous);
    makeLeader(last);
    assertNothingIsForgotten("late under an old primary");
    // The first goes back, with all that it wrote as a new primary and as a new replica.
    replace(first, previous);
    makeLeader(first);
    shop.readEveryNode();
    fixed.askEach(cluster.nodes);
    fixed.assertThePreviousReleaseAnswersFor(List.of(first, last));
    assertThat(formats()).isEqualTo(oldFormats);

    for (String coordinator : cluster.coordinators) {
      cluster.process(coordinator).stop();
      cluster.start(coordinator, THIS);
      Thread.sleep(Duration.ofSeconds(3));
    }
    replace(last, THIS);
    replace(first, THIS);

    endTheMix();
    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    assertNothingIsForgotten("late on the newest formats");
    assertWritesByWordsAreTaken();
    shop.readEveryNode();
    shop.pause();
    awaitTheEndOfTheOldSegments();

    assertThePreviousReleaseRefusesTheDirectoryOf(last);
    assertThePreviousReleaseRefusesToCopyInto(first);
    assertNothingIsForgotten("late at the end");
    assertPromisesKept();
  }

  @Override
  void start(String node, Release release) throws Exception {
    noteThePreviousRelease(List.of(node), release.equals(previous));
    super.start(node, release);
  }

  private void replaceWithEmpty(String node, Release release) throws Exception {
    stop(node);
    PathUtils.deleteDirectory(cluster.process(node).data());
    start(node, release);
  }

  private void awaitTheEndOfTheOldSegments() throws InterruptedException {
    List<String> old = segments();
    for (int i = 0; i < 5_000 && !Collections.disjoint(old, segments()); i++) {
      shop.update();
    }
    assertThat(segments()).doesNotContainAnyElementsOf(old);
  }

  private void assertThePreviousReleaseRefusesTheDirectoryOf(String node) throws Exception {
    stop(node);
    Map<Path, Integer> before = hashes(cluster.process(node).data());
    awaitRefusal(node);
    assertThat(hashes(cluster.process(node).data())).containsAllEntriesOf(before);
    start(node, THIS);
  }

  private void assertThePreviousReleaseRefusesToCopyInto(String node) throws Exception {
    stop(node);
    PathUtils.deleteDirectory(cluster.process(node).data());
    awaitRefusal(node);
    start(node, THIS);
  }

  private void awaitRefusal(String node) throws Exception {
    int logged = cluster.log(node).length();
    cluster.start(node, previous);
    Await.until(
        node + " to say why it takes no part",
        PATIENCE,
        () -> cluster.log(node).indexOf(REFUSAL, logged) >= 0);
    assertThat(cluster.ask(node, "/v1/status").path("serving").asBoolean(false)).isFalse();
    stop(node);
  }

  private static Map<Path, Integer> hashes(Path data) throws IOException {
    Map<Path, Integer> hashes = new HashMap<>();
    try (Stream<Path> files = Files.list(data)) {
      for (Path file : files.toList()) {
        hashes.put(file.getFileName(), Arrays.hashCode(Files.readAllBytes(file)));
      }
    }
    return hashes;
  }

  private List<String> segments() {
    JsonNode storage = cluster.ask(cluster.nodes.getFirst(), "/v1/storage");
    return storage.required("segments").findValuesAsString("name");
  }
}
