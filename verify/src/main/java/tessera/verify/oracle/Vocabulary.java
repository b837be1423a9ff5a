package tessera.verify.oracle;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.OffsetDateTime;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.text.Analysis;
import tools.jackson.databind.JsonNode;

/** Reads JSON values as terms and numbers. Thread-safe. */
final class Vocabulary {
  private record Keyword(Field field, JsonNode value) {}

  private record Analysed(Field field, JsonNode value, Analysis analysis) {}

  private final Map<String, Term> words = new ConcurrentHashMap<>();

  /** Words with a digit, which are most of a large catalogue's and are never typos. */
  private final Map<String, Term> codes = new ConcurrentHashMap<>();

  private final Map<Keyword, Term> keywords = new ConcurrentHashMap<>();

  // Millions of listings share a few thousand categories and brands, so they share the cells too.
  private final Map<Analysed, Cell> keywordCells = new ConcurrentHashMap<>();

  Cell cell(Field field, JsonNode given, Analysis analysis) {
    if (field.type().isOrdered()) {
      return new Cell(given, List.of(), number(field, given));
    }
    if (field.type() == FieldType.ATTRIBUTES || field.type() == FieldType.POINT) {
      return new Cell(given, List.of(), null);
    }
    if (field.type() == FieldType.VECTOR) {
      return new Cell(
          given, Objects.requireNonNull(Similarity.rounded(field, given)), List.of(), null);
    }
    if (field.type() == FieldType.KEYWORD) {
      return keywordCells.computeIfAbsent(
          new Analysed(field, given, analysis), _ -> textCell(field, given, analysis));
    }
    return textCell(field, given, analysis);
  }

  /** Those of all the words ever seen that pass a test. */
  List<Term> words(Predicate<String> test) {
    return Stream.concat(passing(words, test), passing(codes, test)).toList();
  }

  List<Term> wordsWithoutDigits(Predicate<String> test) {
    return passing(words, test).toList();
  }

  private static Stream<Term> passing(Map<String, Term> terms, Predicate<String> test) {
    return terms.entrySet().stream()
        .filter(word -> test.test(word.getKey()))
        .map(Map.Entry::getValue);
  }

  Term keyword(Field field, JsonNode value) {
    return keywords.computeIfAbsent(new Keyword(field, value), _ -> new Term());
  }

  static List<JsonNode> valuesOfAttribute(JsonNode given) {
    return given.isNull() ? List.of() : Json.values(given);
  }

  /** A value or a bound of a numeric field, with no rounding but of times, to microseconds. */
  static BigDecimal number(Field field, JsonNode value) {
    return switch (field.type()) {
      case DECIMAL, INTEGER -> value.decimalValue();
      case NUMBER -> new BigDecimal(Double.parseDouble(value.toString()));
      case TIME -> {
        OffsetDateTime time = OffsetDateTime.parse(value.stringValue());
        yield BigDecimal.valueOf(time.toEpochSecond())
            .add(BigDecimal.valueOf(time.getNano() / 1000, 6).stripTrailingZeros());
      }
      case POINT -> value.decimalValue().setScale(3, RoundingMode.HALF_UP); // A distance in km.
      case BOOLEAN -> value.booleanValue() ? BigDecimal.ONE : BigDecimal.ZERO;
      case ID, TEXT, KEYWORD, ATTRIBUTES, VECTOR ->
          throw new IllegalArgumentException(field + " is not numeric");
    };
  }

  private Cell textCell(Field field, JsonNode given, Analysis analysis) {
    Set<Term> terms = new LinkedHashSet<>();
    for (JsonNode value : Json.values(given)) {
      if (field.searched()) {
        analysis.indexWords(
            value.stringValue(), field.language(), word -> terms.add(word(word.utf8ToString())));
      }
      if (field.type() == FieldType.KEYWORD) {
        terms.add(keyword(field, value));
      }
    }
    return new Cell(given, List.copyOf(terms), null);
  }

  Optional<Term> known(String word) {
    return Optional.ofNullable(words.get(word));
  }

  Term word(String word) {
    Term known = words.get(word);
    if (known != null) {
      return known;
    }
    boolean hasDigit = word.chars().anyMatch(letter -> letter >= '0' && letter <= '9');
    return (hasDigit ? codes : words).computeIfAbsent(word, _ -> new Term());
  }
}
