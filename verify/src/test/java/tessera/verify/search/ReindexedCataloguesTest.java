package tessera.verify.search;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.store.read.Snapshot;
import tessera.verify.oracle.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A catalogue goes back and forth between schemas under patches of the fields that change, with
 * re-indexes given up and begun again. Every snapshot answers by its own schema.
 */
class ReindexedCataloguesTest {
  private static final Schema FIRST = Schema.listings().changedBy("{\"analysis\": 1}");
  private static final List<Schema> LATER =
      Stream.of(
              "{}",
              "{'price': {'type': 'decimal', 'places': 1}, 'stock': {'type': 'number'}}",
              "{'price': {'type': 'keyword'}, 'tags': {'type': 'integer'}}",
              "{'title': {'type': 'text', 'language': 'de'}, 'tags': {'type': 'text'}}")
          .map(fields -> FIRST.changedBy(("{'fields':" + fields + "}").replace('\'', '"')))
          .toList();

  private static final List<String> CHANGING = List.of("price", "stock", "tags");
  private static final List<String> WORDS =
      List.of("Lederjacke", "jacke", "55in", "55 inch", "case for ipad", "iPad case", "red", "C++");
  private static final int IDS = 60;

  private SplittableRandom random = new SplittableRandom();

  static LongStream seeds() {
    return LongStream.range(0, Long.getLong("seeds", 12));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void answersAsTheOracleDoes(long seed, @TempDir Path directory) {
    random = new SplittableRandom(seed);
    try (Catalogue catalogue = new Catalogue(directory, FIRST, LATER, Long.MAX_VALUE)) {
      List<Snapshot> history = new ArrayList<>();
      Comparison comparison = new Comparison(catalogue.oracle);
      for (int step = 0; step < 150; step++) {
        Schema schema = catalogue.oracle.schemaAt(catalogue.oracle.seq());
        int draw = random.nextInt(20);
        if (draw < 2 && step > 10) {
          catalogue.reindex(pick(LATER));
        } else if (draw < 8) {
          catalogue.mergeOnce();
        } else {
          catalogue.apply(Stream.generate(() -> operation(schema)).limit(12));
        }
        history.add(catalogue.snapshot());
        // Old and new snapshots take turns, since they share journals and what searches keep.
        for (int i = 0; i < 12; i++) {
          Snapshot snapshot = random.nextBoolean() ? history.getLast() : pick(history);
          comparison.search(search(snapshot.index().schema()), 2, () -> snapshot);
          comparison.get("l" + random.nextInt(IDS), snapshot);
        }
      }
      comparison.check();
      assertThat(history.stream().map(snapshot -> snapshot.index().schema()).distinct())
          .hasSizeGreaterThan(1);

      catalogue.restart();
      Snapshot recovered = catalogue.snapshot();
      for (int i = 0; i < 50; i++) {
        comparison.search(search(recovered.index().schema()), 2, () -> recovered);
      }
      comparison.check();
    }
  }

  private ObjectNode operation(Schema schema) {
    String verb = pick(List.of("put", "put", "patch", "patch", "patch", "patch", "delete"));
    ObjectNode line = Json.object();
    ObjectNode listing = line.putObject(verb).put("id", "l" + random.nextInt(IDS));
    if (verb.equals("put")) {
      listing.put("title", pick(WORDS) + " " + pick(WORDS)).put("popularity", random.nextInt(9));
      CHANGING.forEach(name -> listing.set(name, value(schema.field(name).orElseThrow())));
    } else if (verb.equals("patch")) {
      String name = pick(CHANGING);
      listing.set(name, value(schema.field(name).orElseThrow()));
    }
    return random.nextBoolean() ? line.put("version", random.nextInt(1_000)) : line;
  }

  /** Some fit the field's other types too, and some do not. */
  private JsonNode value(Field field) {
    if (!field.type().isNumeric()) {
      return Json.parse('"' + pick(WORDS) + '"');
    }
    int places = random.nextInt(1 + (field.type() == FieldType.NUMBER ? 2 : field.places()));
    return Json.parse(random.nextInt(9) + List.of("", ".5", ".25").get(places));
  }

  private ObjectNode search(Schema schema) {
    ObjectNode request = Json.object().put("limit", 1 + random.nextInt(30));
    Field field = schema.field(pick(CHANGING)).orElseThrow();
    if (random.nextInt(3) == 0 || field.type() == FieldType.TEXT) {
      request.put("q", pick(WORDS));
    }
    if (field.type() == FieldType.KEYWORD) {
      request.putArray("facets").add(field.name());
    } else if (field.type().isNumeric() && random.nextBoolean()) {
      request.put("sort", field.name() + ":asc");
    } else if (field.type().isNumeric()) {
      request.putObject("filter").putObject(field.name()).put("gt", 2 + random.nextInt(2));
    }
    return request;
  }

  private <T> T pick(List<T> pool) {
    return pool.get(random.nextInt(pool.size()));
  }
}
