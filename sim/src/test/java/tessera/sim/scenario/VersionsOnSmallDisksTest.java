package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.Refusal.Code;
import tessera.sim.probe.Reader;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/**
 * A lack of room may refuse a batch. One that is taken does what the oracle, with no disk, says.
 */
class VersionsOnSmallDisksTest extends Scenario {
  private static final long DISK_BYTES = 2 << 20;
  private static final int IDS = 12;

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private Oracle oracle;
  private int rounds;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noLackOfRoomChangesWhatABatchDoes(boolean isFullOfAbsentListings) {
    start(3);
    oracle = new Oracle(cluster.layout().schema());
    cluster.machines().forEach(machine -> machine.disk().fill(DISK_BYTES));
    churn();
    IntStream.range(0, IDS).forEach(id -> assertThat(write(large(id))).isTrue());

    fill(
        isFullOfAbsentListings
            ? "{'patch':{'id':'early%d','details':'%s'},'version':1}"
            : "{'put':{'id':'filler%d','details':'%s'}}");
    if (isFullOfAbsentListings) {
      // Only restores can take them past their share.
      fill(
          "{'restore':{'id':'gone%d','details':'%s'},'versions':{'deleted':true,'fields':{'details':1}}}");
    }
    assertThat(p.store().stats().shortOfDisk() || s1.store().stats().shortOfDisk()).isTrue();
    for (int id = 0; id < IDS; id++) {
      boolean hasVersion = id % 3 == 0;
      assertThat(write(delete(id, hasVersion ? version() : "")))
          .as("the delete of k%d on a short disk is taken", id)
          .isTrue();
    }

    cluster.machines().forEach(machine -> machine.disk().makeRoom());
    cluster.runFor(ofSeconds(5));
    churn();
  }

  private void churn() {
    for (int step = 0; step < 150; step++) {
      int id = random.nextInt(IDS);
      String version = random.nextBoolean() ? version() : "";
      String lines =
          switch (random.nextInt(5)) {
            case 0 -> large(id);
            case 1 -> delete(id, version);
            case 2 -> "{'delete_where':{'id':'k%d'}%s}".formatted(id, version);
            case 3 -> "{'put':{'id':'k%d','details':'put'}%s}".formatted(id, version);
            default -> "{'patch':{'id':'k%d','stock':%d}%s}".formatted(id, step, version());
          };
      assertThat(write(lines)).as("%s is taken", lines).isTrue();
    }
  }

  /** The patch is newer than most of what follows it. */
  private String large(int id) {
    return "{'put':{'id':'k%d'}}\n{'patch':{'id':'k%d','details':'%s'},'version':%d}"
        .formatted(id, id, noise(1000), rounds + 100);
  }

  private static String delete(int id, String version) {
    return "{'delete':{'id':'k%d'}%s}".formatted(id, version);
  }

  private String version() {
    return ",'version':" + (rounds++ + random.nextInt(20));
  }

  /** Writes such lines until they are refused. */
  private void fill(String line) {
    int saved = 0;
    for (int refusals = 0; refusals < 25; ) {
      String batch =
          IntStream.range(saved, saved + 4)
              .mapToObj(n -> line.formatted(n, noise(2000)))
              .collect(joining("\n"));
      boolean isSaved = write(batch);
      saved += isSaved ? 4 : 0;
      refusals = isSaved ? 0 : refusals + 1;
    }
  }

  /** Returns whether it was saved. */
  private boolean write(String lines) {
    byte[] body = lines.replace('\'', '"').getBytes(UTF_8);
    WriteOutcome outcome = cluster.await(p.call(node -> node.write(body, null)));
    cluster.runFor(ofMillis(200));
    if (outcome instanceof Saved saved) {
      assertThat(
              new Oracle.Outcome(saved.missing(), saved.stale(), saved.matched(), saved.spared()))
          .as(lines)
          .isEqualTo(oracle.apply(body));
    } else {
      assertThat(refusalOf(outcome)).isEqualTo(Code.UNAVAILABLE);
    }
    try (Snapshot snapshot = p.store().snapshots().newest()) {
      for (int n = 0; n < IDS; n++) {
        String id = "k" + n;
        JsonNode found = new Reader().get(snapshot.index(), id).orElseGet(Json::object);
        JsonNode expected = oracle.get(oracle.seq(), id).orElseGet(Json::object);
        assertThat(Json.same(found, expected)).as("%s for %s", found, expected).isTrue();
      }
    }
    return outcome instanceof Saved;
  }

  private String noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
