package tessera.verify.search;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.Refusal;
import tessera.index.SearchContext;
import tessera.index.listing.Partitioner;
import tessera.index.memory.HeapBudget;
import tessera.index.search.ExportScan;
import tessera.index.search.gather.Gather;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.GetsRequest;
import tessera.index.segment.IndexView;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomBatches;
import tessera.verify.random.RandomLeniency;
import tessera.verify.random.RandomRequests;
import tools.jackson.databind.node.ObjectNode;

/** Partitions give the bytes that one index gives, however the listings are divided among them. */
class PartitionedReadsTest extends CatalogueFixture {
  private static final int REQUESTS = Integer.getInteger("requests", 120);

  private final Reader reader = new Reader();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void randomReads(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int idCount = 4 << (seed % 12);
    RandomBatches batches = new RandomBatches(seed, idCount);
    if (seed % 3 > 0) {
      catalogue.setSynonyms(new RandomLeniency(random).synonyms());
    }
    for (int i = 0; i < 12; i++) {
      catalogue.apply(batches.batch(idCount));
      if (random.nextInt(4) == 0) {
        catalogue.mergeOnce();
      }
    }
    Snapshot snapshot = catalogue.snapshot();
    List<Partitions> divisions = divisionsOf(snapshot.index());
    RandomRequests requests = new RandomRequests(seed, idCount);
    for (int i = 0; i < REQUESTS; i++) {
      Partitions partitions = divisions.get(i % divisions.size());
      abandon(partitions, requests.page(), 1 + random.nextInt(1 << random.nextInt(9)));
      comparePages(snapshot, List.of(partitions), requests.search());
      comparePages(snapshot, List.of(partitions), requests.pageOfSomeFields());
      compareExport(snapshot, partitions, requests.export());
      compareGets(snapshot, divisions.get(i % 3), requests.gets(), requests.id());
    }
  }

  /** Cuts and lists of values that are too long for a partition to send whole. */
  @Test
  void facetsOverManyMatchesAndValues() {
    Snapshot snapshot = manyListings();
    List<Partitions> divisions = divisionsOf(snapshot.index());
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    for (int i = 0; i < REQUESTS; i++) {
      ObjectNode body = wideFacets(random);
      Reader.Page page = reader.search(snapshot, body, null);
      divisions.forEach(partitions -> partitions.requireSame(page, body, null));
    }
  }

  /** The listings lie in 1, 3 or 16 of 64 partitions, so that each may send only 8 KiB at once. */
  @Test
  void countsThatFitNoReplyComeInPieces() {
    Snapshot snapshot = manyListings();
    HeapBudget budget = new HeapBudget(16 << 20);
    List<Partitions> divisions =
        Stream.<ToIntFunction<BytesRef>>of(
                _ -> 5,
                id -> Partitioner.partitionOf(id, 3),
                id -> Partitioner.partitionOf(id, 16),
                id -> (id.bytes[id.offset] & 0xFF) % 3)
            .map(partitionOf -> new Partitions(snapshot.index(), 64, partitionOf, budget))
            .toList();
    SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
    for (int i = 0; i < REQUESTS; i++) {
      ObjectNode body = wideFacets(random).put("offset", 0).put("q", i % 3 == 0 ? "oak lamb" : "");
      body.put("typos", true)
          .withArrayProperty("facets")
          .addObject()
          .put("field", "stock")
          .put("buckets", 8);
      if (body.path("count_up_to").asInt(Integer.MAX_VALUE) <= 5_000 && random.nextBoolean()) {
        body.put("distinct", "brand")
            .withArrayProperty("facets")
            .set(2, Json.object().put("field", "tags").put("distinct", true));
      }
      Partitions partitions = divisions.get(i % divisions.size());
      abandon(partitions, body, 1 + random.nextInt(1 << random.nextInt(14)));
      partitions.requireSame(reader.search(snapshot, body, null), body, null);
    }
    for (Partitions partitions : divisions) {
      assertThat(partitions.largestReplyBytes.get()).isLessThan(12 << 10);
      assertThat(partitions.searchesByRounds.keySet()).anyMatch(rounds -> rounds > 10);
    }
  }

  private static ObjectNode wideFacets(SplittableRandom random) {
    ObjectNode body =
        (ObjectNode)
            Json.parse(
                """
                  {"fields": [], "facets": ["brand", "seller", "tags",
                    {"field": "price", "ranges": [{"lt": 9}, {"gte": 5}], "ignore_own_filter": true}]}
                  """);
    int matchCount = 1 + random.nextInt(24_000 >> random.nextInt(6));
    body.putObject("filter").putObject("price").put("lt", matchCount);
    body.put("facet_limit", 1 + random.nextInt(1 << random.nextInt(10)));
    switch (random.nextInt(4)) {
      case 0 -> body.put("count_up_to", "all");
      case 1 -> body.put("count_up_to", matchCount + random.nextInt(-1, 2));
      default -> body.put("count_up_to", random.nextInt(30_000 >> random.nextInt(12)));
    }
    body.put("offset", random.nextInt(8) == 0 ? random.nextInt(10_001) : 0);
    return body;
  }

  @Test
  void nearlyAllOrdinarySearchesTakeOneRound() {
    Snapshot snapshot = manyListings();
    Partitions partitions = Partitions.byHash(snapshot.index(), 16);
    for (int price = 0; price < 20_000; price += 250) {
      ObjectNode body = Json.object().put("q", "oak lamp").put("typos", true);
      body.putArray("facets").add("brand");
      body.putObject("filter").putObject("price").put("gte", price).put("lt", price * 5 / 4);
      comparePages(snapshot, List.of(partitions), body);
    }
    int all = partitions.searchesByRounds.values().stream().mapToInt(count -> count).sum();
    assertThat(partitions.searchesByRounds.get(1)).isGreaterThan(all * 9 / 10);
  }

  @Test
  void aPartitionAssumesWronglyOnlyOnceForTheSameWords() {
    catalogue.apply(
        IntStream.range(0, 200)
            .mapToObj(
                id ->
                    Json.object()
                        .put("id", "a" + id)
                        .put("title", id < 12 ? "oak lamp" : id % 2 == 0 ? "oak desk" : "tin lamp"))
            .map(listing -> RandomChanges.operation("put", listing)));
    Snapshot snapshot = catalogue.snapshot();
    // One partition has all the exact matches, and so the others give up a word.
    Partitions partitions =
        new Partitions(
            snapshot.index(),
            2,
            id -> Integer.parseInt(id.utf8ToString().substring(1)) < 100 ? 0 : 1);
    ObjectNode body = Json.object().put("q", "oak lamp").put("match", "most").put("limit", 0);
    for (int i = 0; i < 3; i++) {
      comparePages(snapshot, List.of(partitions), body);
    }
    assertThat(partitions.searchesByRounds).isEqualTo(Map.of(2, 1, 1, 2));
  }

  @Test
  void hitsWithManyDistinctValuesComeInSeveralRounds() {
    SplittableRandom random = new SplittableRandom(1);
    for (int id = 0; id < 300; id++) {
      ObjectNode listing =
          Json.object()
              .put("id", id)
              .put("title", "oak lamp".substring(id % 2 * 4))
              .put("price", random.nextInt(50));
      int family = random.nextInt(40);
      IntStream.range(0, 100)
          .mapToObj(tag -> "%0300d".formatted(family * 99 + tag))
          .forEach(listing.putArray("tags")::add);
      catalogue.apply(Stream.of(RandomChanges.operation("put", listing)));
    }
    Snapshot snapshot = catalogue.snapshot();
    for (String members :
        List.of(
            "'sort':'price:asc'",
            "'sort':'relevance','window':150",
            "'pinned':['7','250']",
            "'count_distinct':true")) {
      var body =
          (ObjectNode)
              Json.parse(
                  "{'q':'lamp','distinct':'tags','fields':[],'limit':30,%s}"
                      .formatted(members)
                      .replace('\'', '"'));
      List<Partitions> divisions = divisionsOf(snapshot.index());
      comparePages(snapshot, divisions, body);
      divisions.forEach(each -> assertThat(each.largestReplyBytes.get()).isLessThan(1_200_000));
    }
  }

  @Test
  void aFewHitsWithManyValuesDoNotSlowTheRest() {
    catalogue.apply(
        IntStream.range(0, 2000)
            .mapToObj(
                id -> {
                  ObjectNode listing = Json.object().put("id", id).put("price", id);
                  IntStream.range(0, id < 12 ? 1000 : 1)
                      .mapToObj(tag -> (id < 12 ? "%0300d" : "%d").formatted(id * 1000 + tag))
                      .forEach(listing.putArray("tags")::add);
                  return RandomChanges.operation("put", listing);
                }));
    Snapshot snapshot = catalogue.snapshot();
    List<Partitions> divisions = divisionsOf(snapshot.index());
    ObjectNode body = Json.object().put("distinct", "tags").put("sort", "price:asc");
    body.put("count_distinct", true).putArray("fields");

    comparePages(snapshot, divisions, body);

    divisions.forEach(each -> assertThat(each.searchesByRounds.keySet()).allMatch(n -> n < 40));
  }

  @Test
  void largeListingsComeInSeveralRoundsOrAreRefusedAsByOneIndex() {
    for (int id = 0; id < 80; id++) {
      ObjectNode listing = Json.object().put("id", id).put("title", "lamp");
      catalogue.apply(
          Stream.of(RandomChanges.operation("put", listing.put("note", "x".repeat(900_000)))));
    }
    Snapshot snapshot = catalogue.snapshot();
    Partitions partitions = Partitions.byHash(snapshot.index(), 3);
    ObjectNode body = Json.object().put("q", "lamp").put("limit", 12);
    body.putArray("highlight").add("title");
    partitions.requireSame(reader.search(snapshot, body, null), body, null);
    assertThat(partitions.searchesByRounds).doesNotContainKey(1);
    ObjectNode gets = Json.object();
    IntStream.range(70, 85).forEach(gets.putArray("ids")::add);
    compareGets(snapshot, partitions, gets, "1");
    requireSameRefusal(snapshot, partitions, body.put("limit", 80), "64 MiB");
  }

  @Test
  void highlightsThatAreTooMuchWorkAreRefusedAsByOneIndex() {
    String text = "lamp " + "b ".repeat(5_000);
    for (int first = 0; first < 1_000; first += 100) {
      catalogue.apply(
          IntStream.range(first, first + 100)
              .mapToObj(
                  id -> Json.object().put("id", id).put("title", text).put("description", text))
              .map(listing -> RandomChanges.operation("put", listing)));
    }
    Snapshot snapshot = catalogue.snapshot();
    ObjectNode body = Json.object().put("q", "lamp").put("limit", 1_000);
    body.putArray("highlight").add("title").add("description");
    body.putArray("fields");
    requireSameRefusal(snapshot, Partitions.byHash(snapshot.index(), 3), body, "too much work");
  }

  private void requireSameRefusal(
      Snapshot snapshot, Partitions partitions, ObjectNode body, String cause) {
    Throwable expected = catchThrowable(() -> reader.search(snapshot, body, null)).getCause();
    assertThatThrownBy(() -> partitions.search(body, null, SearchContext.UNLIMITED))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(cause)
        .hasMessage(expected.getMessage());
  }

  /** Rank falls as the price and the id rise, with many ties. */
  private Snapshot manyListings() {
    SplittableRandom random = new SplittableRandom(1);
    for (int first = 0; first < 24_000; first += 8_000) {
      catalogue.apply(IntStream.range(first, first + 8_000).mapToObj(id -> listing(id, random)));
    }
    return catalogue.snapshot();
  }

  private static ObjectNode listing(int id, SplittableRandom random) {
    ObjectNode listing = Json.object().put("id", id).put("title", "oak lamp").put("price", id);
    listing.put("popularity", random.nextInt(40) - id / 1_000);
    listing.put("brand", "b" + random.nextInt(1 << random.nextInt(14)));
    listing.put("stock", id % 97);
    listing.put("seller", "s" + random.nextInt(15_000));
    random
        .ints(random.nextInt(4), 0, 2_000)
        .distinct()
        .forEach(tag -> listing.withArrayProperty("tags").add("t" + tag));
    return RandomChanges.operation("put", listing);
  }

  /** By the hash into 1, 3 and 16; then all in one of 16, and unevenly by the id's first byte. */
  private static List<Partitions> divisionsOf(IndexView whole) {
    return List.of(
        Partitions.byHash(whole, 1),
        Partitions.byHash(whole, 3),
        Partitions.byHash(whole, 16),
        new Partitions(whole, 16, _ -> 5),
        new Partitions(whole, 3, id -> (id.bytes[id.offset] & 0xFF) % 3));
  }

  private void comparePages(Snapshot snapshot, List<Partitions> divisions, ObjectNode body) {
    byte[] after = null;
    for (int number = 0; number == 0 || (after != null && number < 4); number++) {
      Reader.Page page = reader.search(snapshot, body, after);
      for (Partitions partitions : divisions) {
        partitions.requireSame(page, body, after);
      }
      after = page.next();
    }
  }

  private void compareGets(Snapshot snapshot, Partitions partitions, ObjectNode body, String id) {
    int count = partitions.views.size();
    Gather<Integer> all =
        Gather.getAll(body, GetsRequest.parse(body, snapshot.index().schema()), count);
    partitions.run(all, SearchContext.UNLIMITED);
    BytesRefBuilder json = new BytesRefBuilder();
    all.write(json);
    assertThat("{" + json.get().utf8ToString() + "}").isEqualTo(reader.gets(snapshot, body));

    Gather<Boolean> one = Gather.get(id.getBytes(UTF_8), null, count);
    assertThat(partitions.run(one, SearchContext.UNLIMITED)).isOne();
    json.clear();
    assertThat(one.write(json) ? Optional.of(json.get().utf8ToString()) : Optional.empty())
        .isEqualTo(reader.get(snapshot, id));
  }

  static void compareExport(Snapshot snapshot, Partitions partitions, ObjectNode body) {
    Gather<byte[]> gather = Gather.decisions(body, partitions.views.size());
    partitions.run(gather, SearchContext.UNLIMITED);
    BytesRefBuilder lines = new BytesRefBuilder();
    byte[] decisions = gather.write(lines);
    ExportRequest request = ExportRequest.parse(body, snapshot.index().schema());
    for (IndexView view : partitions.views) {
      ExportScan scan = new ExportScan(view, request, null, decisions, SearchContext.UNLIMITED);
      for (ExportScan.Step step; (step = scan.advance()) != ExportScan.Step.DONE; ) {
        if (step == ExportScan.Step.LISTING) {
          scan.write(lines);
          lines.append((byte) '\n');
        }
      }
    }
    assertThat(lines.get().utf8ToString().lines().sorted().toList())
        .as("the export %s", body)
        .isEqualTo(
            Reader.export(body, Integer.MAX_VALUE, () -> snapshot).lines().sorted().toList());
  }

  /** The searcher's next read has whatever this leaves behind. */
  private static void abandon(Partitions partitions, ObjectNode body, int atCheck) {
    AtomicInteger checks = new AtomicInteger();
    SearchContext cancelling =
        () -> {
          if (checks.incrementAndGet() == atCheck) {
            throw new CancellationException();
          }
        };
    try {
      partitions.search(body, null, cancelling);
      assertThat(checks).hasValueLessThan(atCheck);
    } catch (CancellationException asked) {
      assertThat(checks).hasValue(atCheck);
    }
  }
}
