package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tessera.verify.random.RandomFilters;
import tessera.verify.random.RandomOrders;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Nested filters, booleans and attributes get the oracle's answer, in segments of every size. */
class FilterKindsTest {
  private static final int LISTINGS = 24_000;
  private static final int LOAD_BATCH = 4_000;
  private static final String ADDED =
      """
      {"specs": {"type": "attributes"}, "gift": {"type": "boolean"}, "rare": {"type": "boolean"}}
      """;
  private static final Schema SCHEMA = Schema.listings().with(ADDED);

  /** Some are the start of others, and each is about half as common as the one before. */
  private static final List<String> NAMES =
      List.of("colour", "col", "size", "col.our", "colouré", "Größe (EU)", "q\"", "~", "unheard");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("seed", 1));
  private final FieldValues values = new FieldValues(Schema.listings(), 300, random);
  private final RandomSearches plain = new RandomSearches(values, LISTINGS);
  private final RandomFilters filters = new RandomFilters(random, this::plainFilter);
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(longs = {Long.MAX_VALUE, 3 << 20})
  void whileListingsChange(long memoryBytes) {
    try (Catalogue catalogue = new Catalogue(directory, SCHEMA, SCHEMA, memoryBytes)) {
      catalogue.loadAsOneSegment(() -> load(catalogue));
      changeAndRead(catalogue, 8);
    }
  }

  @Test
  void inFieldsThatAreAddedLater() {
    try (Catalogue catalogue =
        new Catalogue(directory, Schema.listings(), SCHEMA, Long.MAX_VALUE)) {
      load(catalogue);
      catalogue.apply(
          Stream.of(
              Json.parse("{\"patch\": {\"id\": \"0\", \"specs\": {\"size\": 9}, \"gift\": 1}}"),
              Json.parse("{\"patch\": {\"id\": \"8\", \"specs\": \"red\", \"gift\": \"true\"}}")));
      catalogue.addFields(ADDED);
      catalogue.merge();
      assertThat(catalogue.oracle.schemaAt(catalogue.oracle.seq())).isEqualTo(SCHEMA);
      changeAndRead(catalogue, 3);
    }
  }

  private void load(Catalogue catalogue) {
    for (int from = 0; from < LISTINGS; from += LOAD_BATCH) {
      catalogue.apply(IntStream.range(from, from + LOAD_BATCH).mapToObj(this::put));
    }
  }

  /** The standing searches meet the counts that earlier snapshots have left. */
  private void changeAndRead(Catalogue catalogue, int rounds) {
    Comparison comparison = new Comparison(catalogue.oracle);
    List<ObjectNode> standing = Stream.generate(this::search).limit(30).toList();
    List<Snapshot> history = new ArrayList<>();
    for (int round = 0; round < rounds; round++) {
      catalogue.apply(random.ints(round % 2 == 0 ? 30 : 900, 0, LISTINGS).mapToObj(this::change));
      if (round % 3 == 2) {
        catalogue.mergeOnce();
      }
      Snapshot newest = catalogue.snapshot();
      history.add(newest);
      standing.forEach(search -> comparison.search(search, 1, () -> newest));
      for (int i = 0; i < 50; i++) {
        Snapshot snapshot = values.pick(history);
        comparison.search(search(), 2, () -> snapshot);
      }
      ObjectNode export = Json.object().set("filter", filters.nested(2));
      export.putArray("fields").add("specs").add("gift");
      comparison.export(export, 2, 5_000, () -> newest);
    }
    var pool =
        new RandomOrders.Pool(() -> FieldValues.id(random.nextInt(LISTINGS)), this::plainFilter);
    RandomOrders orders = new RandomOrders(random, values.schema(), pool);
    for (int i = 0; i < 200; i++) {
      comparison.search(orders.vary(search()), 3, catalogue::snapshot);
    }
    comparison.check();
  }

  private ObjectNode put(int number) {
    ObjectNode listing = values.listing(FieldValues.id(number));
    if (!values.oneIn(3)) {
      listing.set("specs", attributes());
    }
    if (!values.oneIn(5)) {
      listing.put("gift", random.nextBoolean());
    }
    return RandomChanges.operation("put", listing.put("rare", values.oneIn(300)));
  }

  private ObjectNode change(int number) {
    ObjectNode patch = Json.object().put("id", FieldValues.id(number));
    return switch (random.nextInt(7)) {
      case 0 -> put(number);
      case 1 -> RandomChanges.operation("delete", patch);
      case 2 -> RandomChanges.operation("patch", patch.set("specs", attributes()));
      case 3 -> RandomChanges.operation("patch", patch.putNull("gift"));
      case 4 -> RandomChanges.operation("patch", patch.put("rare", values.oneIn(4)));
      case 5 -> RandomChanges.operation("patch", patch.put("stock", random.nextInt(2)));
      default -> RandomChanges.operation("patch", patch.put("gift", random.nextBoolean()));
    };
  }

  private ObjectNode attributes() {
    ObjectNode attributes = Json.object();
    for (int i = random.nextInt(6); i > 0; i--) {
      String name = values.oneIn(4) ? "n" + random.nextInt(3_000) : name();
      switch (random.nextInt(10)) {
        case 0 -> attributes.putNull(name);
        case 1, 2 -> attributes.set(name, list(random.nextInt(4), this::value));
        default -> attributes.put(name, value());
      }
    }
    return attributes;
  }

  private String name() {
    int halvings = Integer.numberOfTrailingZeros(random.nextInt());
    return NAMES.get(Math.min(halvings, NAMES.size() - 2));
  }

  private String value() {
    int number = (int) Math.pow(200, random.nextDouble());
    return number == 3 ? "" : number == 4 ? "colour" : (number % 2 == 0 ? "v" : "é\\") + number;
  }

  private static ArrayNode list(int size, Supplier<String> element) {
    ArrayNode list = Json.object().arrayNode();
    Stream.generate(element).limit(size).forEach(list::add);
    return list;
  }

  private ObjectNode plainFilter() {
    ObjectNode filter = Json.object();
    int size = values.pick(List.of(1, 1, 2, 3, 12));
    return switch (random.nextInt(10)) {
      case 0 -> filter.put(values.pick(List.of("gift", "rare")), !values.oneIn(3));
      case 1, 2 -> filter.set("specs." + values.pick(NAMES), list(size, this::value));
      case 4 -> filter.set("description", Json.object().put("exists", random.nextBoolean()));
      case 3 -> filter.set("specs", list(size, () -> values.pick(NAMES)));
      default -> plain.selection().get("filter") instanceof ObjectNode some ? some : plainFilter();
    };
  }

  private ObjectNode search() {
    ObjectNode search = values.oneIn(2) ? plain.search() : Json.object();
    if (values.oneIn(2)) {
      search.remove("filter");
    }
    search
        .withObjectProperty(values.oneIn(6) ? "exclude" : "filter")
        .setAll(filters.nested(random.nextInt(4)));
    ArrayNode facets = search.putArray("facets");
    Stream.concat(
            Stream.of("specs", "gift", "rare", "tags"), NAMES.stream().map(name -> "specs." + name))
        .filter(name -> search.path("filter").has(name) || values.oneIn(5))
        .forEach(
            name ->
                facets.addObject().put("field", name).put("ignore_own_filter", values.oneIn(2)));
    if (values.oneIn(10)) {
      search.put("sort", values.oneIn(2) ? "gift:desc" : "rare:asc");
    }
    return values.oneIn(2) ? search.put("count_up_to", "all") : search;
  }
}
