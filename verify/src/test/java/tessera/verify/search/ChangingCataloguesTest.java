package tessera.verify.search;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomOrders;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Catalogues that are read while changes of every kind and merges go on. Several threads put the
 * same searches to old snapshots and new ones by turns, so whatever the index remembers from one
 * search to the next is tried against every change.
 */
class ChangingCataloguesTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 24);
  private static final int LOAD_BATCH = 5_000;
  private static final int READERS = 3;
  private static final int PINS_PER_READER = 4;
  private static final int MAX_TURNS_PER_READER = 1_000 * ROUNDS;

  /** Each snapshot is asked a third of these, so each meets every third snapshot. */
  private static final int STANDING_SEARCHES = 24;

  private static final List<Integer> BATCH_SHARES = List.of(20, 30, 100, 1_000, 10_000, 200_000);

  enum OtherSchema {
    /** The rank is an integer and comes first, and no text is in the headline. */
    BOOKS(
        """
        {"rank": "sold", "fields": {
          "sold": {"type": "integer"}, "author": {"type": "keyword", "headline": true},
          "summary": {"type": "text"}, "rating": {"type": "number"},
          "price": {"type": "decimal", "places": 0}, "isbn": {"type": "integer"},
          "weight": {"type": "decimal", "places": 5}, "shelf": {"type": "keyword", "searched": true},
          "published": {"type": "time"}}}
        """),
    NEWEST_FIRST(
        """
        {"rank": "posted", "fields": {
          "heading": {"type": "text", "headline": true}, "lead": {"type": "text", "headline": true},
          "posted": {"type": "time"}, "stock": {"type": "integer"}, "section": {"type": "keyword"}}}
        """),
    ONLY_A_RANK(
        "{\"rank\": \"bid\", \"fields\": {\"bid\": {\"type\": \"decimal\", \"places\": 2}}}"),
    /** It has more fields than a long has bits. */
    WIDE(
        IntStream.range(0, 70)
            .mapToObj(
                n ->
                    "\"f%d\": {\"type\": \"%s\"}"
                        .formatted(
                            n,
                            n == 66
                                ? "text"
                                : List.of("number", "keyword", "integer", "keyword").get(n % 4)))
            .collect(joining(", ", "{\"rank\": \"f68\", \"fields\": {", "}}")));

    final String json;

    OtherSchema(String json) {
      this.json = json;
    }
  }

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final List<ObjectNode> standing = new ArrayList<>();
  @TempDir private Path directory;
  private Catalogue catalogue;
  private Comparison comparison;
  private FieldValues values;
  private RandomChanges changes;
  private int idCount;

  @Test
  void aVastSegmentBesideTinyOnesWithFewRanks() {
    run(Schema.listings(), 12, Integer.getInteger("listings", 115_000), Long.MAX_VALUE);
  }

  @Test
  @Tag("vectors")
  void ranksThatSeldomTie() {
    run(Schema.listings(), 1_000_000, 20_000, Long.MAX_VALUE);
  }

  @Test
  void segmentsThatDoNotFitInMemory() {
    run(Schema.listings(), 300, 20_000, 3 << 20);
  }

  @ParameterizedTest
  @EnumSource
  void anotherSchema(OtherSchema schema) {
    run(Schema.parse(schema.json), 300, 10_000, Long.MAX_VALUE);
  }

  @Test
  void fieldsThatAreAddedMeanwhile() {
    String added =
        """
        {"colour": {"type": "keyword", "searched": true}, "weight": {"type": "decimal", "places": 3}}
        """;
    Schema widest = Schema.listings().with(added);
    try (Catalogue _ = load(Schema.listings(), widest, 300, 10_000, Long.MAX_VALUE)) {
      changeAndRead(ROUNDS / 6);
      catalogue.addFields(added);
      changeAndRead(ROUNDS / 3);
      catalogue.merge();
      assertThat(catalogue.oracle.schemaAt(catalogue.oracle.seq())).isEqualTo(widest);
      changeAndRead(ROUNDS / 2);
      exportEverything();
    }
  }

  private void run(Schema schema, int rankLevels, int listings, long memoryBytes) {
    try (Catalogue _ = load(schema, schema, rankLevels, listings, memoryBytes)) {
      changeAndRead(ROUNDS * 2 / 3);
      catalogue.restart();
      changes.allowExtremeNumbers();
      changeAndRead(ROUNDS / 3);
      exportEverything();
    }
  }

  /** Changes come between the batches of new listings, so that merges fold them in. */
  private Catalogue load(
      Schema schema, Schema widest, int rankLevels, int listings, long memoryBytes) {
    catalogue = new Catalogue(directory, schema, widest, memoryBytes);
    comparison = new Comparison(catalogue.oracle);
    values = new FieldValues(widest, rankLevels, random);
    changes = new RandomChanges(values, catalogue.oracle);
    catalogue.loadAsOneSegment(
        () -> {
          while (idCount < listings) {
            catalogue.apply(IntStream.range(idCount, idCount + LOAD_BATCH).mapToObj(this::put));
            idCount += LOAD_BATCH;
            catalogue.apply(changes.batch(LOAD_BATCH / 20, idCount).stream());
          }
        });
    Stream.generate(searches()::search).limit(STANDING_SEARCHES).forEach(standing::add);
    return catalogue;
  }

  private ObjectNode put(int number) {
    return RandomChanges.operation("put", values.listing(FieldValues.id(number)));
  }

  private void changeAndRead(int rounds) {
    CompletableFuture<Void> written = new CompletableFuture<>();
    List<Future<?>> readers = new ArrayList<>();
    try (var threads = Executors.newFixedThreadPool(READERS)) {
      for (int i = 0; i < READERS; i++) {
        SplittableRandom own = random.split();
        readers.add(threads.submit(() -> readUntil(written, own)));
      }
      try {
        for (int round = 0; round < rounds; round++) {
          change();
        }
      } finally {
        written.complete(null);
      }
    }
    for (Future<?> reader : readers) {
      if (reader.state() == Future.State.FAILED) {
        throw new AssertionError("a reader failed", reader.exceptionNow());
      }
    }
    comparison.check();
  }

  /** Writes one batch and perhaps merges. It reads the snapshots on both sides, the older last. */
  private void change() {
    try (Snapshot before = catalogue.pinNewest()) {
      List<ObjectNode> batch =
          values.oneIn(4)
              ? changes.batch(hitsOfStandingSearches(before))
              : changes.batch(Math.min(10_000, 1 + idCount / values.pick(BATCH_SHARES)), idCount);
      catalogue.apply(batch.stream());
      try (Snapshot after = catalogue.pinNewest()) {
        if (values.oneIn(3)) {
          catalogue.mergeOnce();
        }
        try (Snapshot merged = catalogue.pinNewest()) {
          List<Snapshot> snapshots = List.of(after, merged, before);
          snapshots.forEach(this::askStandingSearches);
          askAboutChanges(batch, snapshots);
          askAfresh(snapshots);
        }
      }
    }
  }

  /** Changing what is on a page changes the page, where a change at random seldom would. */
  private List<String> hitsOfStandingSearches(Snapshot snapshot) {
    Reader reader = new Reader();
    List<String> ids = new ArrayList<>(List.of(FieldValues.id(0)));
    for (ObjectNode search : standing) {
      JsonNode hits = Json.parse(reader.search(snapshot, search, null).json()).path("hits");
      hits.valueStream().limit(5).forEach(hit -> ids.add(hit.path("id").stringValue()));
    }
    return ids;
  }

  private void askStandingSearches(Snapshot snapshot) {
    for (int i = (int) (snapshot.token().seq() % 3); i < standing.size(); i += 3) {
      comparison.search(standing.get(i), 2, () -> snapshot);
    }
  }

  private void askAboutChanges(List<ObjectNode> batch, List<Snapshot> snapshots) {
    RandomSearches searches = searches(snapshots.getLast());
    for (int i = 0; i < 40; i++) {
      String id = RandomChanges.idOf(values.pick(batch));
      snapshots.forEach(snapshot -> comparison.get(id, snapshot));
      if (i < 4) {
        Snapshot side = i % 2 == 0 ? snapshots.getFirst() : snapshots.getLast();
        for (JsonNode listing : catalogue.oracle.get(side.token().seq(), id).stream().toList()) {
          ObjectNode search = searches.around(listing);
          snapshots.forEach(snapshot -> comparison.search(search, 1, () -> snapshot));
        }
      }
    }
  }

  private void askAfresh(List<Snapshot> snapshots) {
    RandomSearches searches = searches(snapshots.getLast());
    List<ObjectNode> asked = new ArrayList<>();
    for (int i = 0; i < 10; i++) {
      ObjectNode search = searches.search();
      asked.add(search);
      Snapshot snapshot = values.pick(snapshots);
      // The index may answer a search in another way once it has seen it before.
      for (int again = 0; again < 3; again++) {
        comparison.search(search, 3, () -> snapshot);
      }
    }
    comparison.search(searches.search(), 4, () -> values.pick(snapshots));
    // A generator of its own keeps a seed's other draws as they are.
    var own = new SplittableRandom(snapshots.getLast().token().seq());
    var pool =
        new RandomOrders.Pool(
            () -> FieldValues.id(own.nextInt(LOAD_BATCH)),
            () -> asked.get(own.nextInt(asked.size())).deepCopy().withObjectProperty("filter"));
    RandomOrders orders = new RandomOrders(own, snapshots.getLast().index().schema(), pool);
    for (ObjectNode search : asked) {
      comparison.search(orders.vary(search.deepCopy()), 6, snapshots::getLast);
    }
    if (values.oneIn(4)) {
      ObjectNode export = searches.selection();
      export.putArray("fields").add(values.pick(values.fields()).name());
      List<Snapshot> alike =
          snapshots.stream().filter(s -> s.token().equals(snapshots.getFirst().token())).toList();
      comparison.export(export, 1 + random.nextInt(3), 5_000, () -> values.pick(alike));
    }
  }

  private void exportEverything() {
    catalogue.merge();
    Snapshot last = catalogue.snapshot();
    askStandingSearches(last);
    comparison.export(Json.object(), 1, Integer.MAX_VALUE, () -> last);
    comparison.check();
  }

  /** Keeps a few snapshots pinned, some for long, and goes back and forth among them. */
  private void readUntil(Future<?> written, SplittableRandom own) {
    List<Snapshot> pins = new ArrayList<>();
    try {
      for (int turn = 0; turn < MAX_TURNS_PER_READER && !written.isDone(); turn++) {
        Snapshot newest = catalogue.pinNewest();
        boolean isNew = pins.isEmpty() || !pins.getLast().token().equals(newest.token());
        askStandingSearches(newest);
        if (isNew) {
          pins.add(newest);
        } else {
          newest.close();
        }
        if (pins.size() > PINS_PER_READER) {
          pins.remove(own.nextInt(PINS_PER_READER)).close();
        }
        askStandingSearches(pins.get(own.nextInt(pins.size())));
      }
    } finally {
      pins.forEach(Snapshot::close);
    }
  }

  private RandomSearches searches() {
    try (Snapshot newest = catalogue.pinNewest()) {
      return searches(newest);
    }
  }

  /** They name only the fields that are in force in this snapshot, and so in any later one. */
  private RandomSearches searches(Snapshot snapshot) {
    Schema schema = catalogue.oracle.schemaAt(snapshot.token().seq());
    return new RandomSearches(new FieldValues(schema, values.rankLevels(), random), idCount);
  }
}
