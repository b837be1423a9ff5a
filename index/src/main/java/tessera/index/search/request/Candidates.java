package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The first so many matches in some order, of those that pass a filter. They are scored even if
 * they lie beyond the window.
 */
public record Candidates(List<Order> sort, Condition filter, int limit) {
  /** Of all a request's lists together. */
  public static final int MAX_HITS = 1_000;

  private static final int MAX_LISTS = 4;
  private static final int DEFAULT_LIMIT = 100;

  static List<Candidates> readAll(JsonNode list, Query query, Schema schema) {
    RequestBody.require(
        list.isArray() && list.valueStream().allMatch(JsonNode::isObject),
        "must be a list of objects with sort, filter or limit");
    if (list.size() > MAX_LISTS) {
      throw TOO_LARGE.because("may hold up to " + MAX_LISTS);
    }
    List<Candidates> all = list.valueStream().map(each -> read(each, query, schema)).toList();
    if (all.stream().mapToInt(Candidates::limit).sum() > MAX_HITS) {
      throw TOO_LARGE.because("their limits may add up to " + MAX_HITS);
    }
    return all;
  }

  private static Candidates read(JsonNode given, Query query, Schema schema) {
    RequestBody body = new RequestBody(given, List.of("sort", "filter", "limit"));
    List<FilterReader.Entry> entries =
        body.read("filter", filter -> FilterReader.read(filter, schema)).orElse(List.of());
    Condition own = new Condition.All(entries.stream().map(FilterReader.Entry::condition).toList());
    return new Candidates(
        body.read(
                "sort",
                keys -> Order.parseAll(keys, field -> query.ringOf(field, List.of(own)), schema))
            .orElse(List.of(new Order.BestMatch())),
        own,
        body.read("limit", value -> RequestBody.integer(value, 1, MAX_HITS)).orElse(DEFAULT_LIMIT));
  }

  void addTo(Fingerprint fingerprint) {
    sort.forEach(key -> fingerprint.add(key.code()));
    filter.addTo(fingerprint);
    fingerprint.add(limit);
  }
}
