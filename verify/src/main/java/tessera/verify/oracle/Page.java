package tessera.verify.oracle;

import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The right answer to a search.
 *
 * @param answer {@code hits}, {@code total} and the other members that were asked for
 * @param next present just when the page is full
 * @param highlightsFault says what is wrong with the {@code highlights} of an actual answer
 */
public record Page(
    ObjectNode answer, @Nullable Place next, Function<JsonNode, Optional<String>> highlightsFault) {
  /** Says how the body of an actual answer differs from this one, if it does. */
  public Optional<String> differenceFrom(JsonNode actual) {
    for (String member :
        List.of(
            "hits",
            "scores",
            "members",
            "explanations",
            "corrected",
            "suggestions",
            "total",
            "distinct_total",
            "fallback",
            "facets",
            "facet_totals")) {
      JsonNode expected = answer.path(member);
      JsonNode found = member.equals("facet_totals") ? facetTotals(actual) : actual.path(member);
      boolean bothEmpty = member.startsWith("facet") && expected.isEmpty() && found.isEmpty();
      if (!bothEmpty && !Json.same(expected, found)) {
        return Optional.of(member + " should be " + expected + " but is " + found);
      }
    }
    if (actual.has("next") != (next != null)) {
      return Optional.of(next != null ? "a full page has no next" : "a short page has a next");
    }
    return highlightsFault.apply(actual.path("highlights"));
  }

  /**
   * The first release, and the engines compared, leave out a facet's total if it is the search's.
   */
  private static JsonNode facetTotals(JsonNode actual) {
    ObjectNode totals = Json.object();
    actual.path("facets").propertyNames().forEach(name -> totals.set(name, actual.path("total")));
    actual.path("facet_totals").forEachEntry(totals::set);
    return totals;
  }
}
