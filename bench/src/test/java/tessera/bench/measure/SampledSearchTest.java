package tessera.bench.measure;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Query;
import tessera.bench.engine.Scan;
import tessera.bench.engine.Update;
import tessera.index.schema.Schema;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** The sample judges the answers of an oracle that has the whole catalogue. */
class SampledSearchTest {
  private static final Query GUESSED = new Query("search", "{\"q\":\"rainjacket\"}");
  private static final Query LENIENT =
      new Query("search", "{\"q\":\"tablet\",\"typos\":true,\"filter\":{\"seller\":\"watched\"}}");

  private final Whole engine = new Whole(new Oracle(Schema.listings()));
  private final Sample sample = new Sample(engine, Schema.listings(), new OneSeller(), List.of());

  @ParameterizedTest
  @CsvSource({"0, 2", "1, 2", "10, 0"})
  void typosDependOnHowManyOthersMatchExactly(int tablets, int hits) {
    put("a", "watched", "Oak table");
    put("b", "watched", "Pine table");
    put("c", "watched", "Lamp");
    IntStream.range(0, tablets).forEach(n -> put("t" + n, "other", "Tablet"));
    sample.applyWrites();

    assertThat(engine.answer(LENIENT).path("hits")).hasSize(hits);
    assertThat(fault(LENIENT, _ -> {})).isEmpty();
    assertThat(fault(LENIENT, all -> all.add(listing("c")))).isPresent();
    assertThat(sample.checkedInPart()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"9, oak", "10, table"})
  void aWordsTyposDependOnHowManyOtherHeadlinesHaveIt(int tablets, String first) {
    ObjectNode search = Json.parse(LENIENT.argument()).asObject();
    var most = new Query("search", search.put("q", "oak tablet").put("match", "most").toString());
    put("oak", "watched", "Oak table");
    put("table", "watched", "Tablet");
    put("c", "watched", "Lamp");
    IntStream.range(1, tablets).forEach(n -> put("t" + n, "other", "Tablet"));
    sample.applyWrites();

    assertThat(engine.answer(most).at("/hits/0/id").asString()).isEqualTo(first);
    assertThat(fault(most, _ -> {})).isEmpty();
    assertThat(fault(most, all -> all.add(listing("c")))).isPresent();
  }

  /** With typos, other listings decide what matches, so only the hits can be checked. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"'' | 0", ",\"typos\":true | 1"})
  void hitsThatAreNotWatchedAreFetchedAndConfirmed(String members, long inPart) {
    var guessed = new Query("search", "{\"q\":\"rainjacket\"" + members + "}");
    put("a", "watched", "Rain jacket");
    put("b", "other", "Rain jacket");
    put("c", "watched", "Jacket for rain");
    put("d", "other", "Lamp");
    sample.applyWrites();

    assertThat(engine.answer(guessed).path("hits")).hasSize(3);
    assertThat(fault(guessed, _ -> {})).isEmpty();
    assertThat(sample.checkedInPart()).isEqualTo(inPart);
    assertThat(fault(guessed, all -> all.remove(0))).isPresent();
    assertThat(fault(guessed, all -> all.remove(2))).isPresent();
    assertThat(fault(guessed, all -> all.add(all.remove(1)))).isPresent();
    assertThat(fault(guessed, all -> all.add(listing("d")))).isPresent();
    assertThat(fault(guessed, all -> all.get(1).asObject().put("title", "Rain"))).isPresent();
  }

  @Test
  void matchesThatAreNotWatchedMayLieBeyondThePage() {
    var first = new Query("search", "{\"q\":\"rainjacket\",\"limit\":2}");
    put("a", "watched", "Rainjacket");
    put("b", "watched", "Rainjacket");
    put("c", "other", "Rain jacket");
    sample.applyWrites();

    assertThat(fault(first, _ -> {})).isEmpty();
    assertThat(fault(first, all -> all.add(all.remove(0)))).isPresent();
    assertThat(fault(first, all -> all.remove(1))).isPresent();
    assertThat(fault(GUESSED, all -> all.remove(2))).isPresent();
    for (int wrong : List.of(2, 4)) {
      ObjectNode miscounted = engine.answer(first);
      miscounted.withObject("/total").put("value", wrong);
      assertThat(sample.fault(first, new Answer(true, () -> miscounted))).isPresent();
    }
  }

  @Test
  void otherMatchesSaveGivingUpWords() {
    var most = new Query("search", "{\"q\":\"rainjacket rainjackety\",\"match\":\"most\"}");
    put("a", "watched", "Rainjacket rainjackety");
    IntStream.range(0, 15).forEach(n -> put("w" + n, "watched", "Rainjacket"));
    IntStream.range(0, 10).forEach(n -> put("o" + n, "other", "Rain jacket jackety"));
    sample.applyWrites();

    assertThat(engine.answer(most).path("hits")).hasSize(11);
    assertThat(fault(most, _ -> {})).isEmpty();
    assertThat(sample.checkedInPart()).isOne();
    assertThat(fault(most, all -> all.set(0, listing("w0")))).isPresent();
    assertThat(fault(most, all -> all.set(10, listing("w0")))).isPresent();
  }

  @Test
  void otherMatchesInTheWindowReorderTheWatchedByRelevance() {
    var scored =
        new Query(
            "search",
            "{\"q\":\"rainjacket\",\"match\":\"most\",\"sort\":\"relevance\",\"limit\":4}");
    put("best", "watched", "Rainjacket", 2);
    put("short", "watched", "Rainjacket blue rainjacket warm dry", 1);
    put("popular", "watched", "Rainjacket blue long warm light thin soft dry new big", 90);
    IntStream.range(0, 30).forEach(n -> put("o" + n, "other", "Rain jacket", 10 + n));
    put("top", "other", "Rain jacket", 99);
    put("lamp", "other", "Lamp", 99);
    sample.applyWrites();

    assertThat(engine.answer(scored).path("hits").findValuesAsString("id"))
        .containsExactly("best", "popular", "short", "top");
    assertThat(fault(scored, _ -> {})).isEmpty();
    assertThat(sample.checkedInPart()).isOne();
    assertThat(fault(scored, all -> all.insert(0, all.remove(2)))).isPresent();
    assertThat(fault(scored, all -> all.add(all.remove(2)))).isPresent();
    assertThat(fault(scored, all -> all.add(listing("o29")).remove(0))).isPresent();
    assertThat(fault(scored, all -> all.set(3, listing("lamp")))).isPresent();
    assertThat(fault(scored, all -> all.set(3, listing("short")))).isPresent();
    assertThat(fault(scored, all -> all.get(3).asObject().put("title", "Rain"))).isPresent();
  }

  @Test
  void aGuessWithABetterScoreComesBeforeAnExactMatch() {
    var boosted =
        new Query(
            "search",
            """
            {"q":"rainjacket","match":"most","sort":"relevance","limit":2,\
            "boosts":[{"filter":{"seller":"other"},"points":500}]}\
            """);
    put("exact", "watched", "Rainjacket");
    put("guess", "other", "Rain jacket");
    sample.applyWrites();

    assertThat(engine.answer(boosted).path("hits").findValuesAsString("id"))
        .containsExactly("guess", "exact");
    assertThat(fault(boosted, _ -> {})).isEmpty();
    assertThat(fault(boosted, all -> all.add(all.remove(0)))).isPresent();
  }

  private void put(String id, String seller, String title) {
    put(id, seller, title, 0);
  }

  private void put(String id, String seller, String title, int popularity) {
    ObjectNode listing = Json.object().put("id", id).put("title", title).put("seller", seller);
    listing.put("popularity", popularity);
    sample.write(List.of(Update.put(listing.toString())), id).join();
  }

  private ObjectNode listing(String id) {
    return engine.oracle.get(engine.oracle.seq(), id).orElseThrow();
  }

  private Optional<String> fault(Query query, Consumer<ArrayNode> spoil) {
    ObjectNode body = engine.answer(query).deepCopy();
    spoil.accept(body.withArray("hits"));
    return sample.fault(query, new Answer(true, () -> body));
  }

  /** Only that seller would write "rainjacket". */
  private static final class OneSeller implements Watch {
    @Override
    public boolean holds(String json) {
      return json.contains("watched");
    }

    @Override
    public boolean confines(String search) {
      return search.contains("watched") || search.contains("rainjacket");
    }
  }

  private record Whole(Oracle oracle) implements Engine {
    ObjectNode answer(Query query) {
      var request = Json.parse(query.argument());
      long at = oracle.seq();
      return (query.isGets() ? oracle.gets(at, request) : oracle.search(at, request).answer())
          .put("snapshot", at);
    }

    @Override
    public CompletableFuture<Ack> write(List<Update> updates, String idempotencyKey) {
      oracle.apply(updates.stream().map(Update::line).collect(joining("\n")).getBytes(UTF_8));
      return completedFuture(new Ack(Outcome.SAVED, oracle.seq(), ""));
    }

    @Override
    public CompletableFuture<Answer> read(Server server, Query query) {
      return completedFuture(new Answer(true, () -> answer(query)));
    }

    @Override
    public boolean hasSnapshots() {
      return true;
    }

    @Override
    public Server primary() {
      return new Server("", OptionalLong.empty());
    }

    @Override
    public List<Server> replicas() {
      return List.of();
    }

    @Override
    public int saturatingUpdates() {
      return 1;
    }

    @Override
    public Scan export(Server server, String request) {
      throw new UnsupportedOperationException();
    }

    @Override
    public Stats stats(Server server) {
      return Stats.UNKNOWN;
    }
  }
}
