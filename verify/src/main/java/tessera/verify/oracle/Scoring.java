package tessera.verify.oracle;

import static java.util.stream.Collectors.toSet;

import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.text.ParsedQuery;
import tessera.index.text.Plurals;
import tessera.index.text.Tokens;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The scores of {@code "sort": "relevance"}, worked out from the manual's definitions. */
final class Scoring {
  private static final Map<String, Integer> DEFAULT_WEIGHTS =
      Map.of(
          "words", 40,
          "headline", 20,
          "whole_word", 50,
          "exact_form", 30,
          "adjacent", 15,
          "title_share", 40,
          "rank", 15);

  private final JsonNode request;
  private final Schema schema;
  private final List<String> typed;
  private final List<String> words;
  private final boolean unfinished;
  private final boolean hasMeasure;

  /** How many words are matched, which are not those that are compared with a title. */
  private final int wordCount;

  Scoring(JsonNode request, Schema schema) {
    this.request = request;
    this.schema = schema;
    String q = new Phrases(schema).read(request).words();
    typed = Tokens.of(q);
    words = typed.stream().map(Plurals::fold).toList();
    unfinished = request.path("prefix").asBoolean(false) && q.equals(q.stripTrailing());
    ParsedQuery query =
        Searched.by(request, schema)
            .analysis()
            .parse(q, request.path("prefix").asBoolean(false))
            .withWordForId();
    hasMeasure = query.hasMeasure();
    int starts = query.starts().isEmpty() ? 0 : 1;
    wordCount = starts + Set.copyOf(query.forms().subList(0, query.words().size() - starts)).size();
  }

  static boolean isAskedFor(JsonNode request) {
    return Json.values(request.path("sort")).stream()
        .anyMatch(key -> key.asString().equals("relevance"));
  }

  static int window(JsonNode request, boolean isDeep) {
    return request.path("window").asInt(isDeep ? 300 : 100);
  }

  ObjectNode score(Match match, List<Match> window) {
    ObjectNode parts = Json.object();
    DEFAULT_WEIGHTS.keySet().forEach(name -> parts.put(name, BigDecimal.ZERO));
    if (wordCount > 0 && !match.nearness().equals(Nearness.NAMED)) {
      addNearness(match.nearness(), parts);
    }
    if (!words.isEmpty()) {
      addHeadline(match.item(), parts);
      addTitle(match.item(), parts);
    }
    BigDecimal rank = rankOf(match);
    long lesser = window.stream().filter(other -> rankOf(other).compareTo(rank) < 0).count();
    parts.put("rank", share(lesser, window.size() - 1L));

    BigDecimal boosts =
        request
            .path("also")
            .valueStream()
            .filter(entry -> entry.path("id").asString().equals(match.item().id()))
            .map(entry -> entry.path("points").decimalValue(BigDecimal.ZERO))
            .findFirst()
            .orElse(BigDecimal.ZERO);
    for (JsonNode boost : request.path("boosts")) {
      boosts = boosts.add(pointsOf(boost, match.item()));
    }
    BigDecimal total = boosts;
    if (request.has("similar")) {
      BigDecimal cosine = Similarity.cosine(match.item(), request, schema);
      BigDecimal points = BigDecimal.valueOf(request.path("similar").path("points").asInt(1_000));
      parts.put("similar", cosine);
      total = total.add(cosine.multiply(points).setScale(3, RoundingMode.FLOOR));
    }
    for (Map.Entry<String, Integer> usual : DEFAULT_WEIGHTS.entrySet()) {
      int weight = request.path("weights").path(usual.getKey()).asInt(usual.getValue());
      total = total.add(parts.get(usual.getKey()).decimalValue().multiply(new BigDecimal(weight)));
    }
    parts.put("boosts", boosts);
    if (request.has("score")) {
      total =
          Formulas.score(
              request, parts.put("relevance", total), name -> doubleOf(name, match.item()));
    }
    return parts.put("score", total);
  }

  private double doubleOf(String name, Item item) {
    Field field = schema.field(name).orElseThrow();
    BigDecimal value = valueOf(field, item);
    return value == null || item.cell(field) == null ? Double.NaN : value.doubleValue();
  }

  private @Nullable BigDecimal valueOf(Field field, Item item) {
    return field.type() == FieldType.POINT
        ? Distances.km(item, field, Distances.centreOf(request, Json.object(), field))
        : item.number(field);
  }

  private BigDecimal pointsOf(JsonNode boost, Item item) {
    if (!boost.has("values")) {
      return earned(boost, item).multiply(boost.path("points").decimalValue());
    }
    return new Filters(schema)
        .values(item, boost.path("field").stringValue()).stream()
            .map(value -> boost.path("values").path(value.asString()))
            .filter(JsonNode::isNumber)
            .map(JsonNode::decimalValue)
            .max(BigDecimal::compareTo)
            .orElse(BigDecimal.ZERO);
  }

  /** A listing's share of a boost's points. */
  private BigDecimal earned(JsonNode boost, Item item) {
    if (!boost.has("field")) {
      return new Filters(schema).of(boost.path("filter")).test(item)
          ? BigDecimal.ONE
          : BigDecimal.ZERO;
    }
    Field field = schema.field(boost.path("field").stringValue()).orElseThrow();
    BigDecimal value = valueOf(field, item);
    if (value == null) {
      return BigDecimal.ZERO;
    }
    UnaryOperator<BigDecimal> written =
        number ->
            field.type() == FieldType.NUMBER ? BigDecimal.valueOf(number.doubleValue()) : number;
    BigDecimal from = written.apply(Vocabulary.number(field, boost.path("from")));
    BigDecimal to = written.apply(Vocabulary.number(field, boost.path("to")));
    return written
        .apply(value)
        .subtract(from)
        .divide(to.subtract(from), 3, RoundingMode.DOWN)
        .max(BigDecimal.ZERO)
        .min(BigDecimal.ONE);
  }

  private BigDecimal rankOf(Match match) {
    return Objects.requireNonNull(match.item().number(schema.rank()));
  }

  private void addNearness(Nearness nearness, ObjectNode parts) {
    int halves = 2 * (wordCount - nearness.wordsLacked()) - (nearness.typo() ? 1 : 0);
    parts.put("words", share(halves, 2L * wordCount));
    boolean isExact = nearness.wordsLacked() == 0 && !nearness.typo();
    boolean lacksMeasure = hasMeasure && isExact && !nearness.whole();
    parts.put("headline", nearness.allInHeadline() && !lacksMeasure ? 1 : 0);
  }

  private void addHeadline(Item item, ObjectNode parts) {
    List<String> held = headline(item, false).stream().flatMap(List::stream).toList();
    parts.put("exact_form", weightedShare(typed, held));
    parts.put("whole_word", weightedShare(words, held.stream().map(Plurals::fold).toList()));
  }

  private void addTitle(Item item, ObjectNode parts) {
    List<List<String>> titles =
        headline(item, true).stream()
            .map(each -> each.stream().map(this::asWord).toList())
            .toList();
    List<String> all = titles.stream().flatMap(List::stream).toList();
    parts.put("title_share", share(all.stream().filter(words::contains).count(), all.size()));
    Set<List<String>> held = new HashSet<>();
    titles.forEach(title -> held.addAll(pairs(title)));
    held.retainAll(pairs(words));
    parts.put("adjacent", share(held.size(), pairs(words).size()));
  }

  /** A completion stands for the query's last word. */
  private String asWord(String token) {
    String word = Plurals.fold(token);
    boolean completes = unfinished && !words.contains(word) && token.startsWith(typed.getLast());
    return completes ? words.getLast() : word;
  }

  /** The tokens of each value. */
  private List<List<String>> headline(Item item, boolean onlyText) {
    List<List<String>> values = new ArrayList<>();
    for (Field field : Searched.by(request, schema).fields()) {
      if (field.headline() && (!onlyText || field.type() == FieldType.TEXT)) {
        new Filters(schema)
            .values(item, field.name())
            .forEach(value -> values.add(Tokens.of(schema.analysis().shown(value.stringValue()))));
      }
    }
    return values;
  }

  private static Set<List<String>> pairs(List<String> sequence) {
    return IntStream.range(1, sequence.size())
        .mapToObj(i -> sequence.subList(i - 1, i + 1))
        .collect(toSet());
  }

  private static BigDecimal weightedShare(List<String> wanted, List<String> held) {
    return share(
        wanted.stream().distinct().filter(held::contains).mapToLong(Scoring::weight).sum(),
        wanted.stream().distinct().mapToLong(Scoring::weight).sum());
  }

  private static long weight(String token) {
    return token.codePoints().limit(8).count() + (token.matches("[0-9].*") ? 4 : 0);
  }

  private static BigDecimal share(long part, long whole) {
    return whole == 0
        ? BigDecimal.ZERO
        : BigDecimal.valueOf(part).divide(BigDecimal.valueOf(whole), 3, RoundingMode.DOWN);
  }
}
