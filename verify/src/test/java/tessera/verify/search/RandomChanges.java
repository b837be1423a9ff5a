package tessera.verify.search;

import static tessera.index.schema.FieldType.KEYWORD;

import java.util.List;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.verify.oracle.Json;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Changes of every kind to a catalogue's listings, each made from what the listing is now. */
final class RandomChanges {
  /** What a batch is made of. A store may treat a batch of one kind unlike a mixed one. */
  enum Kind {
    /** Any numeric field but the rank, by any amount. */
    NUMBER,
    RANK,
    OUTSIDE_THE_SCHEMA,
    /** What a feed sends: a number together with {@code updated_at}. */
    NUMBER_AND_TIMESTAMP,
    KEYWORD,
    TEXT,
    NULL,
    /** A put that changes one member or none. */
    PUT_AGAIN,
    PUT_AFRESH,
    DELETE
  }

  private static final List<String> OUTSIDE = List.of("updated_at", "updated_at", "aside", "zone");

  /** So few listings get a tenth of all changes, and several in one batch. */
  private static final int HOT_LISTINGS = 12;

  private final FieldValues values;
  private final RandomGenerator random;
  private final Oracle oracle;
  private long version;
  private boolean extremes;

  RandomChanges(FieldValues values, Oracle oracle) {
    this.values = values;
    this.random = values.random();
    this.oracle = oracle;
  }

  static ObjectNode operation(String verb, JsonNode listing) {
    return Json.object().set(verb, listing);
  }

  /** The id of the listing that an operation changes. */
  static String idOf(JsonNode operation) {
    return operation.values().iterator().next().path("id").stringValue();
  }

  /** One such value makes a column as wide as can be, which hides faults of the narrower ones. */
  void allowExtremeNumbers() {
    extremes = true;
  }

  /** A batch of changes to listings whose numbers are below a bound. */
  List<ObjectNode> batch(int lines, int idCount) {
    List<Kind> kinds =
        values.oneIn(3) ? List.of(kind()) : Stream.generate(this::kind).limit(20).toList();
    boolean versioned = values.oneIn(6);
    return Stream.generate(
            () -> {
              int number = random.nextInt(values.oneIn(10) ? HOT_LISTINGS : idCount);
              ObjectNode operation = change(values.pick(kinds), FieldValues.id(number));
              return versioned
                  ? operation.put("version", ++version + random.nextInt(50))
                  : operation;
            })
        .limit(lines)
        .toList();
  }

  /** A change to each of these listings. */
  List<ObjectNode> batch(List<String> ids) {
    return ids.stream().map(id -> change(kind(), id)).toList();
  }

  private Kind kind() {
    return values.oneIn(4) ? Kind.NUMBER : values.pick(List.of(Kind.values()));
  }

  private ObjectNode change(Kind kind, String id) {
    ObjectNode now = oracle.get(oracle.seq(), id).orElse(null);
    if (kind == Kind.PUT_AFRESH || (now == null && !values.oneIn(5))) {
      return operation("put", values.listing(id));
    }
    if (kind == Kind.DELETE) {
      return operation("delete", Json.object().put("id", id));
    }
    now = now == null ? values.listing(id) : now;
    if (kind != Kind.PUT_AGAIN) {
      return operation("patch", patch(kind, now));
    }
    return operation("put", values.oneIn(3) ? now : now.setAll(patch(kind(), now)));
  }

  private ObjectNode patch(Kind kind, ObjectNode now) {
    ObjectNode patch = Json.object().set("id", now.get("id"));
    Field rank = values.schema().rank();
    Predicate<Field> isNumber = field -> field.type().isNumeric() && !field.equals(rank);
    switch (kind) {
      case NUMBER -> some(isNumber).forEach(field -> move(field, now, patch));
      case RANK -> move(rank, now, patch);
      case OUTSIDE_THE_SCHEMA -> patch.set(values.pick(OUTSIDE), values.outsideValue());
      case NUMBER_AND_TIMESTAMP -> {
        some(field -> field.type().isNumeric()).forEach(field -> move(field, now, patch));
        patch.set("updated_at", values.outsideValue());
      }
      case KEYWORD -> some(field -> field.type() == KEYWORD).forEach(field -> retag(field, patch));
      case TEXT ->
          some(Field::searched).forEach(field -> patch.set(field.name(), values.value(field)));
      case NULL ->
          patch.putNull(
              values.oneIn(4) ? values.pick(OUTSIDE) : values.pick(values.fields()).name());
      case PUT_AGAIN, PUT_AFRESH, DELETE -> {}
    }
    if (values.oneIn(20)) {
      // A feed often repeats members that have not changed.
      now.forEachEntry(patch::putIfAbsent);
    }
    return patch;
  }

  /** One or two fields, if the schema has any such. */
  private Stream<Field> some(Predicate<Field> wanted) {
    List<Field> fields = values.fields().stream().filter(wanted).toList();
    return Stream.generate(() -> values.pick(fields))
        .limit(Math.min(fields.size(), values.oneIn(4) ? 2 : 1));
  }

  private void move(Field field, ObjectNode now, ObjectNode patch) {
    JsonNode old = now.has(field.name()) ? now.get(field.name()) : values.value(field);
    patch.set(
        field.name(),
        switch (random.nextInt(10)) {
          case 0, 1 -> values.stepped(field, old, random.nextInt(-2, 3));
          case 2, 3 -> values.scaled(field, old, random.nextDouble(0.87, 1.13));
          case 4 -> values.scaled(field, old, values.pick(List.of(0.0, 0.5, 2.0, 100.0, -1.0)));
          case 5 -> values.numberAt(field, values.pick(List.of(0.0, 1.0, 1.01)));
          default -> extremes && values.oneIn(200) ? values.extreme(field) : values.value(field);
        });
  }

  /** The value may be new to the catalogue, and a field of single values may get a list. */
  private void retag(Field field, ObjectNode patch) {
    switch (random.nextInt(12)) {
      case 0 -> patch.putArray(field.name());
      case 1 -> patch.putArray(field.name()).add(values.keyword(field)).add(values.keyword(field));
      case 2 -> patch.put(field.name(), "new " + oracle.seq() % 16);
      default -> patch.set(field.name(), values.value(field));
    }
  }
}
