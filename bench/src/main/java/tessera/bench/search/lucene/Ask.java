package tessera.bench.search.lucene;

import java.util.List;
import java.util.stream.Stream;
import org.apache.lucene.index.Term;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * One of the reference searches. Nothing else is understood.
 *
 * @param maxCents negative if there is no filter on the price
 */
record Ask(
    List<BytesRef> words,
    List<Term> keywords,
    boolean inStock,
    int minCents,
    int maxCents,
    @Nullable Order order,
    boolean facets) {

  enum Order {
    CHEAPEST("price", false),
    DEAREST("price", true),
    NEWEST("created", true);

    final String field;
    final boolean descending;

    Order(String field, boolean descending) {
      this.field = field;
      this.descending = descending;
    }

    /** Turns a value into a key that ascends and is not negative, or such a key back. */
    int key(int value) {
      return descending ? Integer.MAX_VALUE - value : value;
    }
  }

  static Ask parse(JsonNode request) {
    JsonNode filter = request.path("filter");
    JsonNode price = filter.path("price");
    return new Ask(
        Stream.of(request.path("q").asString("").split(" "))
            .filter(word -> !word.isEmpty())
            .distinct()
            .map(BytesRef::new)
            .toList(),
        Builder.FACETS.stream()
            .filter(filter::has)
            .map(field -> new Term(field, filter.path(field).asString()))
            .toList(),
        filter.has("stock"),
        price.isObject() ? cents(price.path("gte")) : 0,
        price.isObject() ? cents(price.path("lte")) : -1,
        switch (request.path("sort").asString("")) {
          case "price:asc" -> Order.CHEAPEST;
          case "price:desc" -> Order.DEAREST;
          case "created:desc" -> Order.NEWEST;
          default -> null;
        },
        request.has("facets"));
  }

  static int cents(JsonNode price) {
    return price.decimalValue().movePointRight(2).intValueExact();
  }
}
