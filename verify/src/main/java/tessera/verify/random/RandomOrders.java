package tessera.verify.random;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a search the members that decide which of its matches a page shows. */
public final class RandomOrders {
  private final RandomGenerator random;
  private final List<Field> numbers;
  private final List<String> groupings;

  public RandomOrders(RandomGenerator random, Schema schema) {
    this.random = random;
    numbers = schema.fields().stream().filter(field -> field.type().isNumeric()).toList();
    groupings =
        schema.fields().stream()
            .filter(field -> field.type() != FieldType.TEXT)
            .map(Field::name)
            .toList();
  }

  /** Leaves about half of all searches as they are. */
  public ObjectNode vary(ObjectNode search) {
    if (random.nextInt(5) == 0) {
      addKeys(search.putArray("sort"));
    }
    if (random.nextInt(5) == 0) {
      // What is filtered by may be one attribute, which the schema does not name.
      List<String> names = new ArrayList<>(groupings);
      search.path("filter").propertyNames().stream()
          .filter(name -> name.contains("."))
          .forEach(names::add);
      search.put("distinct", names.get(random.nextInt(names.size())));
    }
    if (random.nextInt(8) == 0) {
      search.put("offset", random.nextInt(1 + (random.nextInt(8) == 0 ? 10_000 : 30)));
    }
    return search;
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
