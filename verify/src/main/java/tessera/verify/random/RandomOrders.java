package tessera.verify.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a search the members that decide which of its matches a page shows, and how. */
public final class RandomOrders {
  private static final List<String> PARTS =
      List.of("words", "headline", "whole_word", "exact_form", "adjacent", "title_share", "rank");

  /** Makes up ids and filters that suit the catalogue. */
  public record Pool(Supplier<String> id, Supplier<JsonNode> filter) {}

  private final RandomGenerator random;
  private final Pool pool;
  private final List<Field> numbers;
  private final List<String> groupings;
  private final List<String> texts;

  public RandomOrders(RandomGenerator random, Schema schema, Pool pool) {
    this.pool = pool;
    this.random = random;
    numbers = schema.fields().stream().filter(field -> field.type().isNumeric()).toList();
    texts = schema.fields().stream().filter(Field::searched).map(Field::name).toList();
    groupings =
        schema.fields().stream()
            .filter(field -> field.type() != FieldType.TEXT && field.type() != FieldType.ID)
            .map(Field::name)
            .toList();
  }

  /** Leaves about a quarter of all searches as they are. */
  public ObjectNode vary(ObjectNode search) {
    switch (random.nextInt(5)) {
      case 0 -> addKeys(search.putArray("sort"));
      case 1 -> addScoring(search.put("sort", "relevance"));
      default -> {}
    }
    if (random.nextInt(6) == 0) {
      addIds(search.putArray("pinned"));
    }
    if (random.nextInt(5) == 0) {
      // What is filtered by may be one attribute, which the schema does not name.
      List<String> names = new ArrayList<>(groupings);
      search.path("filter").propertyNames().stream()
          .filter(name -> name.contains("."))
          .forEach(names::add);
      search.put("distinct", names.get(random.nextInt(names.size())));
      search.put("count_distinct", random.nextInt(3) == 0);
      if (random.nextInt(3) == 0) {
        search.put("members", 1 + random.nextInt(5));
      }
    }
    if (random.nextInt(8) == 0) {
      search.put("offset", random.nextInt(1 + (random.nextInt(8) == 0 ? 10_000 : 30)));
    }
    if (random.nextInt(6) == 0) {
      addIds(search.putArray("explain"));
    }
    if (random.nextInt(6) == 0) {
      ArrayNode names = search.putArray("highlight");
      texts.stream().filter(_ -> random.nextInt(4) > 0).forEach(names::add);
    }
    return search;
  }

  private void addScoring(ObjectNode search) {
    search.put("scores", random.nextInt(4) > 0);
    if (random.nextBoolean()) {
      search.put("window", 1 + random.nextInt(random.nextInt(8) == 0 ? 1_000 : 25));
    }
    if (random.nextInt(3) == 0) {
      search.putObject("weights").put(PARTS.get(random.nextInt(PARTS.size())), random.nextInt(200));
    }
    for (int i = random.nextInt(3); i > 0; i--) {
      ObjectNode boost = search.withArrayProperty("boosts").addObject();
      boost.put("points", random.nextInt(-60, 60)).set("filter", pool.filter().get());
    }
  }

  private void addIds(ArrayNode ids) {
    for (int i = random.nextInt(6); i > 0; i--) {
      ids.add(pool.id().get());
    }
  }

  private void addKeys(ArrayNode sort) {
    List<Field> fields = new ArrayList<>(numbers);
    Collections.shuffle(fields, random);
    for (Field field : fields.subList(0, Math.min(fields.size(), 1 + random.nextInt(3)))) {
      sort.add(field.name() + (random.nextBoolean() ? ":asc" : ":desc"));
    }
    if (random.nextInt(3) == 0) {
      sort.add("best_match");
    }
  }
}
