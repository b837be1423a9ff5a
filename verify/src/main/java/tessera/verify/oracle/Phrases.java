package tessera.verify.oracle;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.Analysis;
import tessera.index.text.CertainWords;
import tessera.index.text.ParsedQuery;
import tessera.index.text.PhraseMatcher;
import tessera.index.text.Presence;
import tessera.index.text.TextPattern;
import tessera.index.text.TypedWords;
import tools.jackson.databind.JsonNode;

/**
 * What {@code words} and {@code phrase} mean, and the quotes and minus signs of a shopper's {@code
 * q}.
 */
record Phrases(Schema schema) {
  /** The member by which the oracle notes that a request's {@code q} is a listing's id. */
  static final String IS_ID = "q is an id";

  private static final int MAX_OPERATORS = 16;
  private static final int MAX_CHARS = 200;

  /** One operator as it was typed, and who has what it names. */
  record Operator(String typed, Predicate<Item> isIn) {
    boolean isNegated() {
      return typed.startsWith("-");
    }

    boolean admits(Item item) {
      return isIn.test(item) != isNegated();
    }
  }

  /** A request's operators, and the text that is left to be matched. */
  record Reading(String words, List<Operator> operators) {}

  /** What lies side by side in a text is the product's to say. PhrasePropertiesTest checks that. */
  Predicate<Item> in(List<Field> fields, String text, boolean isPhrase, Presence least) {
    if (least == Presence.GUESSED) {
      TextPattern own = guessed(text, isPhrase, analysisOf(fields));
      Analysis newest = new Analysis(Analysis.VERSION, own.analysis().languages());
      TextPattern misread =
          TextPattern.ofMisread(text, each -> guessed(each, isPhrase, newest), own.analysis());
      return item -> {
        List<TextPattern.Value> values = values(item, fields, UnaryOperator.identity());
        return own.isIn(values) || misread.isIn(values);
      };
    }
    UnaryOperator<String> html =
        least == Presence.CERTAIN ? schema.analysis()::withNewestHtml : UnaryOperator.identity();
    if (isPhrase) {
      ParsedQuery query = analysisOf(List.of()).parse(shown(text), false);
      PhraseMatcher phrase = new PhraseMatcher(shown(html.apply(text)));
      return item ->
          hasWords(item, fields, query)
              && values(item, fields, html).stream()
                  .map(value -> phrase.in(shown(value.text())))
                  .anyMatch(found -> found.compareTo(least) >= 0);
    }
    ParsedQuery query = analysisOf(fields).parseEveryWord(shown(text));
    CertainWords words = new CertainWords(html.apply(text), analysisOf(fields));
    return item ->
        hasWords(item, fields, query)
            && (least != Presence.CERTAIN || words.areIn(values(item, fields, html)));
  }

  /** What a write selects. TypedWordsTest holds the product's rule to an independent one. */
  Predicate<Item> asTyped(Field field, String text, boolean isPhrase) {
    ParsedQuery query = analysisOf(List.of(field)).parseEveryWord(shown(text));
    TypedWords typed = new TypedWords(text, isPhrase, field.language());
    return item ->
        hasWords(item, List.of(field), query) && typed.areIn(texts(item, field).toList());
  }

  private static TextPattern guessed(String text, boolean isPhrase, Analysis analysis) {
    return isPhrase
        ? TextPattern.ofGuessedPhrase(text, analysis)
        : TextPattern.ofGuessedWords(text, analysis);
  }

  Reading read(JsonNode request) {
    String given = request.path("q").asString("");
    String q = request.has("preset") ? given.replaceAll("\\p{Cs}", " ") : given;
    List<Field> fields = Searched.by(request, schema).fields();
    StringBuilder words = new StringBuilder();
    List<Operator> operators = new ArrayList<>();
    int left = request.has("preset") && !request.has(IS_ID) ? MAX_OPERATORS : 0;
    for (int at = 0, lastMinusEnd = 0; at < q.length(); ) {
      int end =
          left > 0 && (at == 0 || Character.isWhitespace(q.charAt(at - 1)))
              ? endOfOperator(q, at)
              : -1;
      List<Field> own = end < 0 ? fields : fieldsOfOperator(q, at, lastMinusEnd, fields);
      if (end < 0 || isBetweenHyphens(q, at) || (own.size() < fields.size() && hasNoText(own))) {
        words.append(q.charAt(at++));
        continue;
      }
      left--;
      String typed = q.substring(at, end);
      String operand = typed.replaceFirst("^-", "");
      boolean isPhrase = !Character.isLetter(operand.codePointAt(0));
      String text = isPhrase ? operand.substring(1, operand.length() - 1) : operand;
      if (analysisOf(fields).parse(text, false).words().isEmpty()) {
        words.append(typed);
      } else {
        operators.add(
            new Operator(
                typed,
                typed.startsWith("-")
                    ? in(own, text, true, Presence.CERTAIN).and(item -> !isPasted(q, item, own))
                    : in(own, text, true, Presence.LIKELY)));
        lastMinusEnd = operators.getLast().isNegated() ? end : 0;
        words.append(operators.getLast().isNegated() ? "" : text + " ");
      }
      at = end;
    }
    return new Reading(words.toString(), operators);
  }

  private static boolean hasNoText(List<Field> fields) {
    return fields.stream().noneMatch(field -> field.type() == FieldType.TEXT);
  }

  private static boolean startsMinusWord(String q, int at) {
    return q.charAt(at) == '-' && Character.isLetter(q.codePointAt(at + 1));
  }

  /**
   * Whether some word ends in a dash before another starts with a hyphen. After a small letter,
   * that must be the first word.
   */
  private static boolean isBetweenHyphens(String q, int at) {
    boolean isOneWord = q.substring(at + 1).matches("(?s)\\p{Ll}.*");
    String rest = q.substring(at + 1).split(isOneWord ? "(?U)\\s" : "(?U)\\s-", 2)[0];
    return startsMinusWord(q, at)
        && rest.matches(
            "(?sU).{0,%d}\\S\\p{Pd}[^\\s\\p{L}\\p{N}]*(\\s.*)?".formatted(MAX_CHARS - 1));
  }

  private boolean isPasted(String q, Item item, List<Field> fields) {
    UnaryOperator<String> spaced = text -> text.replaceAll("(?U)\\s+", " ").strip();
    return fields.stream()
        .flatMap(field -> texts(item, field))
        .anyMatch(text -> spaced.apply(text).equals(spaced.apply(q)));
  }

  /** Leaves out those in whose language the hyphen stands for the start of a compound. */
  private static List<Field> fieldsOfOperator(
      String q, int at, int lastMinusEnd, List<Field> fields) {
    String before = q.substring(0, at).strip();
    String sinceMinus = lastMinusEnd > 0 ? q.substring(lastMinusEnd, at).strip() : "none";
    return fields.stream()
        .filter(
            field ->
                !startsMinusWord(q, at)
                    || !before.matches("(?siU).*([&,/]|\\b(" + joiningWords(field) + "))")
                    || sinceMinus.matches("(?i)|[&,/]|" + joiningWords(field)))
        .toList();
  }

  private static String joiningWords(Field field) {
    return "und|u[.]|oder|sowie|bzw[.]?"
        + switch (field.language() == null ? "" : field.language().code()) {
          case "nl" -> "|en|of";
          case "sv" -> "|och|eller";
          case "da", "no" -> "|og|eller";
          case "fi" -> "|ja|tai";
          default -> "";
        };
  }

  /** -1 if none starts there. */
  private static int endOfOperator(String q, int start) {
    int first = q.charAt(start) == '-' ? start + 1 : start;
    if (first == q.length()) {
      return -1;
    }
    boolean isPhrase = "\"“„".indexOf(q.charAt(first)) >= 0;
    int end = isPhrase ? ++first : first;
    while (end < q.length()
        && (isPhrase
            ? "\"“”„".indexOf(q.charAt(end)) < 0
            : !Character.isWhitespace(q.charAt(end)))) {
      end++;
    }
    if (end == first || q.codePointCount(first, end) > MAX_CHARS) {
      return -1;
    }
    if (!isPhrase) {
      return first > start && Character.isLetter(q.codePointAt(first)) ? end : -1;
    }
    boolean isClosed =
        end < q.length()
            && q.charAt(end) != '„'
            && Character.isWhitespace((q + " ").charAt(end + 1));
    return isClosed && !Character.isWhitespace(q.charAt(first)) ? end + 1 : -1;
  }

  Analysis analysisOf(List<Field> fields) {
    return schema
        .analysis()
        .withLanguages(
            fields.stream().map(Field::language).filter(Objects::nonNull).distinct().toList());
  }

  private boolean hasWords(Item item, List<Field> fields, ParsedQuery query) {
    Set<String> held = new HashSet<>();
    for (Field field : fields) {
      texts(item, field)
          .forEach(
              text ->
                  schema
                      .analysis()
                      .indexWords(text, field.language(), word -> held.add(word.utf8ToString())));
    }
    Set<String> lacked = new HashSet<>(query.forms());
    lacked.removeAll(held);
    query.alternatives().stream()
        .filter(other -> held.containsAll(other.words()))
        .forEach(other -> query.forms().subList(other.from(), other.to()).forEach(lacked::remove));
    return lacked.isEmpty() && !query.words().isEmpty();
  }

  private Stream<String> texts(Item item, Field field) {
    return new Filters(schema).values(item, field.name()).stream().map(JsonNode::stringValue);
  }

  private List<TextPattern.Value> values(
      Item item, List<Field> fields, UnaryOperator<String> html) {
    return fields.stream()
        .flatMap(
            field ->
                texts(item, field)
                    .map(text -> new TextPattern.Value(html.apply(text), field.language())))
        .toList();
  }

  private String shown(String text) {
    return schema.analysis().shown(Analysis.wellFormed(text));
  }
}
