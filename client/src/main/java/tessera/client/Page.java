package tessera.client;

import static java.util.stream.Collectors.toMap;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** The answer to a search, all from one snapshot. */
public final class Page {
  /** How many listings match. If it is not exact, there are more. */
  public record Total(long value, boolean exact) {}

  /**
   * How many of the matches have a keyword, or are in a range, which is then given as JSON. Unless
   * the {@linkplain #facetTotal facet's total} is exact, there may be more.
   */
  public record Bucket(String value, long count) {}

  /**
   * What stands between a listing and a search.
   *
   * @param missingWords those of the query that it lacks
   * @param failedFilters the names of the entries of {@code filter} that do not hold for it
   * @param excludedBy the names of the entries of {@code exclude} that do
   */
  public record Explanation(
      boolean exists,
      boolean matches,
      List<String> missingWords,
      List<String> failedFilters,
      List<String> excludedBy) {}

  private final JsonNode json;

  Page(JsonNode json) {
    this.json = json;
  }

  public List<Listing> hits() {
    return json.path("hits").valueStream().map(Listing::new).toList();
  }

  public <T> List<T> hits(Class<T> type) {
    return hits().stream().map(hit -> hit.as(type)).toList();
  }

  /** The first matches in the group of the hit at an index. See {@link Query#members}. */
  public List<Listing> members(int hit) {
    return json.required("members").required(hit).valueStream().map(Listing::new).toList();
  }

  /**
   * For each hit, its {@code score} and the parts of that, by name. It is empty for a hit that is
   * pinned or beyond the window. See {@link Query#withScores}.
   */
  public List<Map<String, Double>> scores() {
    return json.required("scores")
        .valueStream()
        .map(
            parts ->
                parts
                    .propertyStream()
                    .collect(toMap(Map.Entry::getKey, part -> part.getValue().doubleValue())))
        .toList();
  }

  /**
   * Each value that the hit at an index has in a field, as HTML: escaped, with the query's words in
   * {@code <mark>}. See {@link Query#highlight}.
   */
  public List<String> highlight(int hit, String field) {
    JsonNode values = json.required("highlights").required(hit).path(field);
    return values.valueStream().map(JsonNode::stringValue).toList();
  }

  /** Why a listing that {@link Query#explain} named does or does not match. */
  public Explanation explanation(String id) {
    return json.path("explanations")
        .valueStream()
        .filter(each -> each.path("id").asString().equals(id))
        .map(Page::explanationOf)
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("the query did not ask about " + id));
  }

  /** The query with its typos mended, if it had any. See {@link Query#suggest}. */
  public Optional<String> corrected() {
    return json.path("corrected").stringValueOpt();
  }

  /** What this page's hits complete the query to, the commonest first. */
  public List<String> suggestions() {
    return json.required("suggestions").valueStream().map(JsonNode::stringValue).toList();
  }

  public Total total() {
    return totalOf(json.path("total"));
  }

  /** How many hits all the pages have under {@link Query#distinct}. */
  public Total distinctTotal() {
    return totalOf(json.required("distinct_total"));
  }

  /** The commonest values of a keyword field, or a number's ranges in the order asked for. */
  public List<Bucket> facet(String field) {
    requireFacet(field);
    return json.path("facets")
        .path(field)
        .valueStream()
        .map(bucket -> new Bucket(text(bucket.path("value")), bucket.path("count").asLong()))
        .toList();
  }

  /**
   * How many matches a facet was counted over. If that is not exact, they were only the first in
   * rank order: the counts may be too low, and values may be missing. See {@link Query#countAll}.
   */
  public Total facetTotal(String field) {
    requireFacet(field);
    // A node of the first release leaves out a facet's total if it is the search's own.
    return json.path("facet_totals").optional(field).map(Page::totalOf).orElseGet(this::total);
  }

  /** Whether some match lacks a word, which {@link Query#matchMost} allows. */
  public boolean fellBack() {
    return json.path("fallback").asBoolean(false);
  }

  /** The cursor for {@link Query#after}. It is present just when this page is full. */
  public Optional<String> next() {
    return json.path("next").stringValueOpt();
  }

  public long snapshot() {
    return json.path("snapshot").asLong();
  }

  public String token() {
    return json.path("token").asString();
  }

  /** The whole answer. */
  public JsonNode json() {
    return json;
  }

  @Override
  public String toString() {
    return json.toString();
  }

  private void requireFacet(String field) {
    if (!json.path("facets").has(field)) {
      throw new IllegalArgumentException("the query asked for no facet of " + field);
    }
  }

  private static Explanation explanationOf(JsonNode json) {
    Function<String, List<String>> names =
        member -> json.path(member).valueStream().map(JsonNode::stringValue).toList();
    return new Explanation(
        json.path("exists").asBoolean(),
        json.path("matches").asBoolean(),
        names.apply("missing_words"),
        names.apply("failed_filters"),
        names.apply("excluded_by"));
  }

  private static Total totalOf(JsonNode total) {
    return new Total(total.path("value").asLong(), total.path("exact").asBoolean());
  }

  private static String text(JsonNode value) {
    return value.isString() ? value.asString() : value.toString();
  }
}
