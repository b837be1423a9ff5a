package tessera.client;

import java.util.List;
import java.util.Optional;
import tools.jackson.databind.JsonNode;

/** The answer to a search, all from one snapshot. */
public final class Page {
  /** How many listings match. If it is not exact, there are more. */
  public record Total(long value, boolean exact) {}

  /** How many of the matches have a keyword, or are in a range, which is then given as JSON. */
  public record Bucket(String value, long count) {}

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

  public Total total() {
    JsonNode total = json.path("total");
    return new Total(total.path("value").asLong(), total.path("exact").asBoolean());
  }

  /** The commonest values of a keyword field, or a number's ranges in the order asked for. */
  public List<Bucket> facet(String field) {
    JsonNode buckets = json.path("facets").path(field);
    if (buckets.isMissingNode()) {
      throw new IllegalArgumentException("the query asked for no facet of " + field);
    }
    return buckets
        .valueStream()
        .map(bucket -> new Bucket(text(bucket.path("value")), bucket.path("count").asLong()))
        .toList();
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

  private static String text(JsonNode value) {
    return value.isString() ? value.asString() : value.toString();
  }
}
