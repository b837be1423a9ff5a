package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Release.THIS;
import static tessera.acceptance.Testbed.PATIENCE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tessera.bench.cluster.Await;
import tessera.bench.traffic.Driver;
import tessera.verify.history.Answer;
import tessera.verify.history.ExportTrace;
import tools.jackson.databind.JsonNode;

/** Nodes 1 to 3 are the primary's group. Of the rest, the even ones have partition 0. */
class PartitionedUpgradeIT extends Upgrade {
  @BeforeEach
  void start() throws Exception {
    startOn(Release.SIXTH, "market", List.of("--partitions=2", "--replicas=2"));
    beginToMix();
  }

  @Test
  void rowByRowNoRequestFails() throws Exception {
    JsonNode oldFormats = formats();
    shop.open();
    shop.keep(fixed::askAnyNode);

    replaceEach(nodes(1, 4));
    fixed.assertThePreviousReleaseAnswersFor(cluster.nodes);
    shop.readEveryNode();
    assertEveryKindOfReadIsPassedOnBy("node-1");
    assertPassedReadsAvoidAPausedNode("node-4", "node-7");

    // An old primary with a new builder, and then a new primary with old builders.
    makeLeader("node-2");
    makeLeader("node-4");
    assertWritesByWordsWait();
    makeLeader("node-1");
    makeLeader("node-6");
    assertWritesByWordsWait();

    replace("node-5", THIS);
    fixed.assertCursorsAreRefusedBetween("node-2", "node-1");
    fixed.askEach(cluster.nodes);
    shop.readEveryNode();

    replaceEach(nodes(2, 6, 7));
    fixed.assertThePreviousReleaseAnswersFor(nodes(3, 8, 9));

    // No node of the last row could answer without the others.
    for (String node : nodes(3, 8, 9)) {
      stop(node);
    }
    cluster.start("node-3", THIS);
    cluster.start("node-8", THIS);
    Await.until(
        "the primary to name the last node",
        UNTIL_THE_FORMATS_RISE,
        () -> cluster.log(primary()).contains("The formats wait for [node-9]"));
    assertThat(formats()).isEqualTo(oldFormats);
    start("node-9", THIS);
    finish();
  }

  @Test
  void partitionByPartitionReadsAreRefusedAndNoneIsWrong() throws Exception {
    shop.openWithoutTheClientsSearches();
    shop.keep(fixed::askAnyNode);

    replaceEach(nodes(4, 6));
    stop("node-8");
    cluster.start("node-8", THIS);
    Await.until(
        "every node to leave the rotation, and the new ones to say why",
        PATIENCE,
        () ->
            cluster.nodes.stream().allMatch(node -> cluster.ask(node, "/health/ready").has("code"))
                && cluster
                    .ask("node-8", "/v1/search")
                    .toString()
                    .contains("partition 1 has no node of this release"));
    fixed.assertRefusedForNowBy(cluster.nodes);

    stop("node-5");
    cluster.start("node-5", THIS);
    fixed.askEach(nodes(4, 5, 6, 8));
    fixed.assertRefusedForNowBy(nodes(1, 2, 3, 7, 9));

    for (String node : nodes(7, 9, 1, 2, 3)) {
      stop(node);
      cluster.start(node, THIS);
      fixed.askEach(List.of(node));
    }
    cluster.awaitHealth();
    finish();
  }

  private void finish() throws Exception {
    endTheMix();
    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    assertWritesByWordsAreTaken();
    shop.pause();
    assertNothingIsForgotten("late on the newest formats");
    assertPromisesKept();
  }

  /** The history's checker judges what they say. */
  private void assertEveryKindOfReadIsPassedOnBy(String node) throws InterruptedException {
    Driver driver = shop.driver;
    assertThat(driver.get(node, "kettle", Testbed.fresh()).isOk()).isTrue();
    assertThat(driver.get(node, "gone", Testbed.fresh()).code()).isEqualTo("not_found");
    var ids = Testbed.fresh();
    ids.putArray("ids").add("kettle").add("gone");
    assertThat(driver.gets(node, ids).isOk()).isTrue();
    assertThat(cluster.ask(node, "/v1/config").has("schema")).isTrue();
    assertThat(cluster.ask(node, "/v1/listings/kettle?fields=stock").at("/listing/stock").asInt())
        .isEqualTo(2);
    assertThat(cluster.ask(node, "/v1/search?limit=x").path("code").asString())
        .isEqualTo("invalid_request");
    assertThat(fixed.secondPage(node, node).path("hits")).isNotEmpty();
    assertThat(fixed.secondPage("node-2", node).path("hits")).isNotEmpty();
    ExportTrace all = driver.export(node, Testbed.fresh(), Driver.Pace.FLAT_OUT);
    var rest = Testbed.fresh().put("after", all.cursors().getLast().text());
    assertThat(driver.export(node, rest, Driver.Pace.FLAT_OUT).isDone()).isTrue();
  }

  private void assertPassedReadsAvoidAPausedNode(String node, String paused) throws Exception {
    cluster.process(paused).pause();
    // One in five goes to it, until it is seen to be silent.
    List<String> codes =
        IntStream.range(0, 40)
            .parallel()
            .mapToObj(_ -> shop.driver.search(node, byColour()).code())
            .toList();
    assertThat(codes).doesNotContain(Answer.NONE.code());
    fixed.assertThePreviousReleaseAnswersFor(List.of(node));
    cluster.process(paused).resume();
    cluster.awaitHealth();
  }

  private void replaceEach(List<String> nodes) throws Exception {
    for (String node : nodes) {
      replace(node, THIS);
    }
  }

  private static List<String> nodes(int... numbers) {
    return IntStream.of(numbers).mapToObj(number -> "node-" + number).toList();
  }
}
