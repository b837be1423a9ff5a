package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.search.Searcher;
import tessera.store.config.Limits;
import tessera.store.env.Loop.Lane;
import tessera.store.log.Edit;
import tessera.store.part.PartId;
import tessera.store.read.Snapshot;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Operations that carry a version may arrive in any order. */
class VersionsTest {
  private static final Limits LIMITS =
      new Limits(Duration.ofSeconds(5), Duration.ofSeconds(1), Duration.ofSeconds(5), 0, 1);

  @TempDir Path directory;
  private Rig rig;

  @BeforeEach
  void lead() {
    rig = new Rig(directory.resolve("primary")).lead(LIMITS, false);
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void aLatePricePatchIsNotLostToANewerStockPatch() {
    save(op("put", 1, "'price':10,'stock':1"), op("patch", 3, "'stock':3"));

    Saved late = save(op("patch", 2, "'price':11,'stock':2"));
    Saved repeated = save(op("patch", 2, "'price':12"), op("put", 1, "'title':'old'"));

    assertThat(late.stale()).isEmpty();
    assertThat(repeated.stale()).containsExactly("a", "a");
    assertThat(get()).isEqualTo("{'id':'a','price':11,'stock':3}");
  }

  @Test
  void afterItsFirstPutEveryOrderOfPutsAndPatchesEndsTheSame() {
    List<String> updates =
        new ArrayList<>(
            List.of(
                op("patch", 2, "'price':2,'colour':'red','size':1"),
                op("put", 3, "'title':'three','price':3,'stock':3,'note':'n'"),
                op("patch", 4, "'stock':4,'colour':'blue'"),
                op("patch", 5, "'note':null,'title':'five'"),
                op("put", 6, "'title':'six','stock':6,'brand':'b','note':'m'"),
                op("patch", 7, "'stock':7,'note':null"),
                op("patch", 8, "'price':8.50,'size':[8]")));
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      String id = "'id':'r" + round + "'";
      Collections.shuffle(updates, random);
      save(op("put", 1, "'price':1,'stock':1").replace("'id':'a'", id));
      for (int from = 0, to; from < updates.size(); from = to) {
        to = Math.min(updates.size(), from + 1 + random.nextInt(3));
        save(String.join("", updates.subList(from, to)).replace("'id':'a'", id));
      }

      assertThat(get("r" + round))
          .isEqualTo("{" + id + ",'title':'six','brand':'b','price':8.50,'stock':7,'size':[8]}");
    }
  }

  @Test
  void everyOrderOfPutsPatchesAndADeleteEndsTheSame() {
    List<String> updates =
        new ArrayList<>(
            List.of(
                op("put", 1, "'price':1,'stock':1"),
                op("patch", 2, "'price':2,'colour':'red'"),
                op("delete", 3, ""),
                op("put", 4, "'title':'four','price':4,'stock':4,'note':'n'"),
                op("patch", 5, "'price':5,'note':null"),
                op("patch", 6, "'title':'six','size':[6]")));
    Random random = new Random(1);
    for (int round = 0; round < 60; round++) {
      String id = "'id':'r" + round + "'";
      Collections.shuffle(updates, random);
      updates.forEach(update -> save(update.replace("'id':'a'", id)));

      assertThat(get("r" + round))
          .as("after %s", updates)
          .isEqualTo("{" + id + ",'title':'six','price':5,'stock':4,'size':[6]}");
    }
  }

  @Test
  void anEarlyPatchOutlivesARestartAndGoesWithTheFloor() {
    String early = "{'patch':{'id':'a','price':8},'version':2}\n";
    assertThat(save(early, early.replace("'a'", "'b'")).missing()).containsExactly("a", "b");
    assertThat(get()).isEmpty();
    rig.restart();
    rig.lead(LIMITS, false);

    String put = op("put", 1, "'price':10,'stock':5");
    save(put);
    rig.raiseFloor(3);
    assertThat(rig.write(json(put.replace("'a'", "'b'")), null))
        .isInstanceOf(WriteOutcome.Refused.class);
    save(op("put", 3, "'price':10,'stock':5").replace("'a'", "'b'"));

    assertThat(get()).isEqualTo("{'id':'a','price':8,'stock':5}");
    assertThat(get("b")).isEqualTo("{'id':'b','price':10,'stock':5}");
  }

  @Test
  void anEarlyPatchWithAPreconditionIsNotHeld() {
    save("{'patch':{'id':'a','price':5},'version':2,'if':{'$not':{'tags':'locked'}}}");
    save(op("put", 1, "'price':100,'tags':'locked'"));

    assertThat(get()).contains("'price':100");
  }

  @Test
  void earlyPatchesHoldNoMoreThanAListingMay() {
    String half = "'%s':'" + "x".repeat(600_000) + "'";
    save(op("patch", 2, half.formatted("one")));

    WriteOutcome outcome = rig.write(json(op("patch", 3, half.formatted("two"))), null);

    assertThat(outcome).isInstanceOf(WriteOutcome.Refused.class);
    assertThat(((WriteOutcome.Refused) outcome).code()).isEqualTo(Refusal.Code.TOO_LARGE);
  }

  @Test
  void aDeleteThatComesFirstKeepsItsPutOut() {
    assertThat(save(op("delete", 5, "")).missing()).containsExactly("a");

    Saved late = save(op("put", 4, "'stock':4"), op("patch", 5, "'stock':5"));

    assertThat(late.stale()).containsExactly("a", "a");
    assertThat(late.missing()).containsExactly("a");
    assertThat(get()).isEmpty();
    save(op("put", 6, "'stock':6"));
    assertThat(get()).isEqualTo("{'id':'a','stock':6}");
  }

  @Test
  void aPatchOutlivesALateDeleteAndALatePut() {
    save(op("put", 1, "'price':8,'stock':1"), op("patch", 9, "'price':9,'stock':null"));

    save(op("delete", 2, ""));
    assertThat(get()).isEmpty();
    save(op("put", 3, "'title':'back','price':3,'stock':3"));

    assertThat(get()).isEqualTo("{'id':'a','title':'back','price':9}");
  }

  @Test
  void anOperationWithoutAVersionAppliesAndLeavesTheVersions() {
    save(op("put", 5, "'stock':5"));

    assertThat(save("{'patch':{'id':'a','stock':0}}").stale()).isNull();
    assertThat(save(op("patch", 5, "'stock':5")).stale()).containsExactly("a");
    assertThat(get()).isEqualTo("{'id':'a','stock':0}");
    save("{'delete':{'id':'a'}}");
    assertThat(save(op("put", 5, "'stock':5")).stale()).containsExactly("a");
  }

  @Test
  void aVersionedPatchOfANumberIndexesNothing() {
    rig.loop.holdUp(Lane.MERGE);
    save(op("put", 1, "'price':10,'stock':1"), op("patch", 9, "'title':'kettle'"));

    save(op("patch", 2, "'price':10.50,'title':'late'"));

    var commit = (Edit.Commit) rig.store.log().read(rig.store.log().last().position()).edit();
    assertThat(commit.segments())
        .extracting(part -> part.id().kind())
        .containsExactly(PartId.Kind.VERSIONS, PartId.Kind.IDS);
    assertThat(get()).isEqualTo("{'id':'a','title':'kettle','price':10.50,'stock':1}");
  }

  @Test
  void aRestoreIsMergedFieldByFieldAndIsStaleTheSecondTime() {
    save(op("put", 1, "'title':'old'"), op("patch", 9, "'price':9"), op("patch", 4, "'stock':4"));
    String restore =
        "{'restore':{'id':'a','title':'new','price':5,'stock':6},'versions':{'whole':3,'fields':{'price':5,'stock':6,'note':7}}}\n";

    assertThat(save(restore, restore).stale()).containsExactly("a");

    assertThat(get()).isEqualTo("{'id':'a','title':'new','price':9,'stock':6}");
    assertThat(save(op("patch", 6, "'stock':0,'note':0"), op("put", 3, "")).stale()).hasSize(2);
  }

  @Test
  void aRestoreTakesTheLargestListingWithTheMostVersions() {
    String fields =
        IntStream.range(0, 60_000)
            .mapToObj(n -> "'%x':%d".formatted(n, Long.MAX_VALUE - n))
            .collect(Collectors.joining(","));
    String value = "x".repeat(1_040_000);

    save(
        "{'restore':{'id':'a'},'versions':{'deleted':true,'whole':1,'fields':{%s},'held':{'0':'%s'}}}"
            .formatted(fields, value));

    assertThat(save(op("put", 2, "'ff':1,'stock':2")).stale()).isEmpty();
    assertThat(get()).isEqualTo("{'id':'a','stock':2,'0':'" + value + "'}");
  }

  @Test
  void aRestoredDeleteWithoutAVersionRemovesNothing() {
    save(op("put", 1, "'stock':1"));

    WriteOutcome outcome =
        rig.write(json("{'restore':{'id':'a'},'versions':{'deleted':true,'fields':{}}}"), null);

    assertThat(((WriteOutcome.Refused) outcome).code()).isEqualTo(Refusal.Code.PRECONDITION_FAILED);
    assertThat(rig.stock()).containsOnlyKeys("a");
  }

  @Test
  void aDeleteThatForgetsLetsALowerVersionIn() {
    save(op("put", Long.MAX_VALUE - 1, "'stock':1"), op("patch", Long.MAX_VALUE, "'stock':2"));

    save("{'delete':{'id':'a'},'forget':true}");
    assertThat(get()).isEmpty();
    save(op("put", 1, "'stock':3"));

    assertThat(get()).isEqualTo("{'id':'a','stock':3}");
  }

  @Test
  void aRefusedBatchLeavesNoVersion() {
    save(op("put", 1, "'stock':1"));
    String names =
        IntStream.range(0, 9_000)
            .mapToObj(n -> "'%0100d':null".formatted(n))
            .collect(Collectors.joining(","));

    WriteOutcome outcome =
        rig.write(
            json(
                op("patch", 7, "'stock':7")
                    + op("patch", 7, names)
                    + op("patch", 7, names.replace("'0", "'1"))),
            null);

    assertThat(((WriteOutcome.Refused) outcome).code()).isEqualTo(Refusal.Code.TOO_LARGE);
    assertThat(save(op("patch", 2, "'stock':2")).stale()).isEmpty();
  }

  @Test
  void aRepeatGetsTheFirstAnswerAfterARestart() {
    String batch = json(op("put", 2, "") + op("put", 1, "") + "{'delete':{'id':'b'}}");
    Saved first = (Saved) rig.write(batch, "key");

    rig.restart();
    rig.lead(LIMITS, false);

    assertThat(first.stale()).containsExactly("a");
    assertThat(first.missing()).containsExactly("b");
    assertThat(rig.write(batch, "key")).isEqualTo(first);
  }

  @Test
  void deletesAreKeptThroughMergesACheckpointACopyAndATakeover() {
    for (int batch = 0; batch < 40; batch++) {
      save(many("delete", 5, batch * 50, 50));
    }
    rig.rest();
    assertThat(rig.files("versions-")).isNotEmpty();
    rig.restart();
    rig.lead(LIMITS, false);

    Rig copy = new Rig(directory.resolve("copy"));
    copy.copy(rig);
    copy.follow(rig);
    rig.close();
    rig = copy.lead(LIMITS, false);

    assertThat(save(many("put", 4, 0, 2_000)).stale()).hasSize(2_000);
    assertThat(rig.stock()).isEmpty();
  }

  @Test
  void aDeleteIsForgottenByTheFloorAndItsRoomFreedButALiveListingsVersionsAreNot() {
    save(op("put", 5, "'stock':5"), "{'delete':{'id':'a'}}\n", "{'put':{'id':'a'}}\n");
    for (int batch = 0; batch < 40; batch++) {
      save(many("delete", 5, batch * 100, 100));
    }
    rig.rest();
    rig.raiseFloor(5);
    assertThat(save(many("put", 4, 0, 1)).stale()).containsExactly("k0");
    assertThat(rig.files("versions-")).isNotEmpty();

    rig.raiseFloor(6);
    assertThat(save(many("put", 6, 0, 1), many("put", 6, 3_999, 1)).stale()).isEmpty();
    for (int commit = 0; commit < 10; commit++) {
      assertThat(save(op("put", 5, "")).stale()).containsExactly("a");
    }
    rig.rest();

    assertThat(rig.files("versions-")).isEmpty();
    assertThat(save(many("put", 4, 0, 1)).stale()).containsExactly("k0");
  }

  private static String op(String verb, long version, String members) {
    return "{'%s':{'id':'a'%s},'version':%d}\n"
        .formatted(verb, members.isEmpty() ? "" : "," + members, version);
  }

  private static String many(String verb, long version, int first, int count) {
    return IntStream.range(first, first + count)
        .mapToObj(n -> op(verb, version, "").replace("'a'", "'k" + n + "'"))
        .collect(Collectors.joining());
  }

  private static String json(String quoted) {
    return quoted.replace('\'', '"');
  }

  private Saved save(String... lines) {
    Saved saved = (Saved) rig.write(json(String.join("", lines)), null);
    rig.logMerges();
    return saved;
  }

  private String get() {
    return get("a");
  }

  private String get(String id) {
    BytesRefBuilder json = new BytesRefBuilder();
    try (Snapshot newest = rig.store.snapshots().newest()) {
      new Searcher().get(newest.index(), id.getBytes(UTF_8), Projection.all(Rig.SCHEMA), json);
    }
    return json.get().utf8ToString().replace('"', '\'');
  }
}
