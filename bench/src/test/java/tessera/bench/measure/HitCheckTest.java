package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.bench.engine.Update;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.Market;
import tessera.bench.workload.Variant;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

class HitCheckTest {
  private static final int LISTINGS = 300;
  private static final int LAST_SEQ = 200;

  @ParameterizedTest
  @EnumSource(names = {"PLAIN", "TINY", "RELIST", "SALE"})
  void theHistoryHasEveryListingAsAnOracleOfAllDoes(Variant variant) {
    var world = new World(Mix.MARKET, variant);
    var restored = new WriteHistory(world.market, world.feed::slicedInRuns, world.history.save());
    List<String> ids = restored.idsWritten(0, LAST_SEQ, 2_000).distinct().toList();
    assertThat(ids).hasSizeGreaterThan(LISTINGS);
    for (long seq : new long[] {1, 2, 77, LAST_SEQ}) {
      for (String id : ids) {
        assertThat(restored.listing(id, seq, world.market)).isEqualTo(world.oracle.get(seq, id));
      }
      long snapshot = seq;
      assertThat(
              IntStream.range(0, LISTINGS).boxed().flatMap(n -> restored.listingsOf(n, snapshot)))
          .containsExactlyInAnyOrderElementsOf(world.oracle.export(seq, Json.object()).toList());
    }
  }

  @ParameterizedTest
  @CsvSource({"MARKET, INDEXED", "MARKET, TINY", "SHOP, SPECS"})
  void rightAnswersPass(Mix mix, Variant variant) {
    var world = new World(mix, variant);
    for (int n = 0; n < 300; n++) {
      JsonNode search = Json.parse(world.feed.nextQuery("").argument());
      long seq = 1L + n % LAST_SEQ;
      List<JsonNode> hits = world.hits(search, seq);
      assertThat(world.check(seq).fault(search, hits)).isEmpty();
      assertThat(world.check(seq).faultInWords(search, hits)).as("%s", search).isEmpty();
      assertThat(world.checkWithoutHistory().fault(search, hits)).isEmpty();
    }
  }

  @Test
  void wrongAnswersFail() {
    var world = new World(Mix.MARKET, Variant.PLAIN);
    HitCheck check = world.check(LAST_SEQ);
    JsonNode search = json("{'filter':{'condition':'new'},'sort':'price:asc','fields':['price']}");
    List<JsonNode> hits = world.hits(search, LAST_SEQ);
    List<JsonNode> used =
        world.hits(json("{'filter':{'condition':'used'},'fields':['price']}"), LAST_SEQ);
    for (HitCheck either : List.of(check, world.checkWithoutHistory())) {
      assertThat(either.fault(search, List.of(hits.get(0), hits.get(0))).orElseThrow())
          .contains("two hits");
      assertThat(either.fault(search, hits.reversed()).orElseThrow()).contains("is before");
      assertThat(either.fault(search, used.subList(0, 1)).orElseThrow()).contains("ruled out");
    }

    JsonNode ids = json("{'fields':[],'limit':1000}");
    assertThat(check.fault(ids, world.hits(ids, LAST_SEQ - 1)).orElseThrow()).contains("deleted");
    assertThat(check.fault(ids, world.hits(ids, LAST_SEQ).reversed())).isPresent();
    JsonNode stale = hits.getFirst().deepCopy().asObject().put("price", 0.01);
    assertThat(check.fault(search, List.of(stale)).orElseThrow()).contains("should be");
    assertThat(check.faultInWords(json("{'q':'nosuchword'}"), hits)).isPresent();
  }

  @Test
  void aSeqThatIsAcknowledgedTwiceIsALoss() {
    var world = new World(Mix.MARKET, Variant.PLAIN);
    assertThat(world.history.isWhole()).isTrue();
    world.history.saved(world.feed.nextBatch(1), LAST_SEQ);
    assertThat(world.history.reusedSeqs()).containsExactly((long) LAST_SEQ);
  }

  private static JsonNode json(String singlyQuoted) {
    return Json.parse(singlyQuoted.replace('\'', '"'));
  }

  /** Its batches commit in one random order, and are acknowledged in another. */
  private static final class World {
    final Schema schema;
    final Market market;
    final Feed feed;
    final Oracle oracle;
    final WriteHistory history;

    World(Mix mix, Variant variant) {
      var catalogue = new Catalogue(mix, Set.of(variant), LISTINGS, Corpus.NONE);
      Scenario scenario = catalogue.scenario(7);
      schema = catalogue.schema();
      market = scenario.market().orElseThrow();
      feed = new Feed(scenario, 0, 3);
      oracle = new Oracle(schema);
      apply(LongStream.range(0, LISTINGS).mapToObj(scenario::load).toList());
      history = new WriteHistory(market, feed::slicedInRuns, new WriteHistory.Saved(1, List.of()));
      List<Batch> sent = IntStream.range(1, LAST_SEQ).mapToObj(_ -> feed.nextBatch(40)).toList();
      List<Batch> committed = new ArrayList<>(sent);
      Collections.shuffle(committed.subList(10, 40), new Random(1));
      committed.forEach(batch -> apply(batch.updates()));
      sent.forEach(batch -> history.saved(batch, 2L + committed.indexOf(batch)));
    }

    void apply(List<Update> updates) {
      oracle.apply(Update.ndjson(updates).getBytes(UTF_8));
    }

    List<JsonNode> hits(JsonNode search, long seq) {
      return oracle.search(seq, search).answer().path("hits").valueStream().toList();
    }

    HitCheck check(long seq) {
      return new HitCheck(schema, market, Optional.of(history), seq);
    }

    HitCheck checkWithoutHistory() {
      return new HitCheck(schema, market, Optional.empty(), 0);
    }
  }
}
