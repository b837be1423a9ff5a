package tessera.verify.oracle;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** Which listings a request's {@code q}, {@code filter} and {@code exclude} select. */
final class Selection {
  private final Vocabulary vocabulary;
  private final List<Field> searchedFields;
  private final List<Field> headlineFields;
  private final List<Term> words;
  private final List<Predicate<Item>> conditions = new ArrayList<>();

  /** Every match has at least one term of each of these lists. */
  private final List<List<Term>> required = new ArrayList<>();

  Selection(JsonNode request, Schema schema, Vocabulary vocabulary) {
    this.vocabulary = vocabulary;
    searchedFields = schema.fields().stream().filter(Field::searched).toList();
    headlineFields = searchedFields.stream().filter(Field::headline).toList();

    String query = request.path("q").asString("");
    words = vocabulary.queryWords(query);
    if (words.isEmpty() && !query.isBlank()) {
      conditions.add(_ -> false);
      required.add(List.of());
    }
    words.forEach(word -> required.add(List.of(word)));

    for (Map.Entry<String, JsonNode> entry : request.path("filter").properties()) {
      Field field = schema.field(entry.getKey()).orElseThrow();
      conditions.add(entry(field, entry.getValue()));
      if (field.type() == FieldType.KEYWORD) {
        required.add(keywords(field, entry.getValue()));
      }
    }
    for (Map.Entry<String, JsonNode> entry : request.path("exclude").properties()) {
      conditions.add(entry(schema.field(entry.getKey()).orElseThrow(), entry.getValue()).negate());
    }
  }

  boolean matches(Item item) {
    for (Predicate<Item> condition : conditions) {
      if (!condition.test(item)) {
        return false;
      }
    }
    return hasEveryWord(item, searchedFields);
  }

  boolean matchesInHeadline(Item item) {
    return hasEveryWord(item, headlineFields);
  }

  /** Rare terms of which every match has one; empty if any listing might match. */
  Optional<List<Term>> rarestTerms() {
    return required.stream()
        .min(Comparator.comparingLong(terms -> terms.stream().mapToLong(Term::holderCount).sum()));
  }

  private boolean hasEveryWord(Item item, List<Field> fields) {
    for (Term word : words) {
      if (!hasWord(item, fields, word)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasWord(Item item, List<Field> fields, Term word) {
    for (Field field : fields) {
      if (item.has(field, word)) {
        return true;
      }
    }
    return false;
  }

  private Predicate<Item> entry(Field field, JsonNode wanted) {
    if (field.type() == FieldType.ID) {
      List<String> ids = Json.values(wanted).stream().map(JsonNode::asString).toList();
      return item -> ids.contains(item.id());
    }
    if (field.type() == FieldType.KEYWORD) {
      List<Term> terms = keywords(field, wanted);
      return item -> terms.stream().anyMatch(term -> item.has(field, term));
    }
    Predicate<BigDecimal> holds = wanted.isObject() ? range(field, wanted) : anyOf(field, wanted);
    return item -> {
      BigDecimal number = item.number(field);
      return number != null && holds.test(number);
    };
  }

  private List<Term> keywords(Field field, JsonNode wanted) {
    return Json.values(wanted).stream().map(value -> vocabulary.keyword(field, value)).toList();
  }

  private static Predicate<BigDecimal> anyOf(Field field, JsonNode wanted) {
    List<BigDecimal> values =
        Json.values(wanted).stream().map(value -> Vocabulary.number(field, value)).toList();
    return number -> values.stream().anyMatch(value -> value.compareTo(number) == 0);
  }

  private static Predicate<BigDecimal> range(Field field, JsonNode bounds) {
    Predicate<BigDecimal> holds = _ -> true;
    for (Map.Entry<String, JsonNode> entry : bounds.properties()) {
      BigDecimal bound = Vocabulary.number(field, entry.getValue());
      IntPredicate accepts =
          switch (entry.getKey()) {
            case "gt" -> sign -> sign > 0;
            case "gte" -> sign -> sign >= 0;
            case "lt" -> sign -> sign < 0;
            case "lte" -> sign -> sign <= 0;
            default -> throw new IllegalArgumentException("not a bound: " + entry.getKey());
          };
      holds = holds.and(number -> accepts.test(number.compareTo(bound)));
    }
    return holds;
  }
}
