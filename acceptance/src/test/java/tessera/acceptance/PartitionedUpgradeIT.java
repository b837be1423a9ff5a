package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.acceptance.Release.THIS;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.bench.cluster.Await;
import tools.jackson.databind.JsonNode;

class PartitionedUpgradeIT extends Upgrade {
  @Test
  void partitionsTakeItOneNodeAtATimeUnderLoad() throws Exception {
    startOn(Release.FOURTH, "market", List.of("--partitions=2", "--replicas=2"));
    JsonNode oldFormats = formats();
    // One partition goes before the primary's group and one after, so each release builds for the
    // other.
    List<String> before = List.of("node-4", "node-6", "node-8");
    List<String> after = List.of("node-5", "node-7");
    String last = cluster.nodes.getLast();
    shop.open();

    for (List<String> nodes : List.of(before, cluster.nodes.subList(0, 3), after)) {
      for (String node : nodes) {
        replace(node, THIS);
      }
      shop.readEveryNode();
    }
    stop(last);
    Await.until(
        "the primary to name the last node",
        UNTIL_THE_FORMATS_RISE,
        () -> cluster.log(primary()).contains("The formats wait for [" + last + "]"));
    assertThat(formats()).isEqualTo(oldFormats);
    start(last, THIS);

    Await.until("the newest formats", UNTIL_THE_FORMATS_RISE, () -> formats().equals(newest()));
    shop.pause();
    assertNothingIsForgotten("late on the newest formats");
    assertPromisesKept();
  }
}
