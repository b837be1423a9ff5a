package tessera.index.search.request;

import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.ranking.ListLimits.MAX_CANDIDATES;
import static tessera.index.ranking.ListLimits.MAX_CANDIDATE_LISTS;

import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import tessera.index.ranking.ListLimits;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The first so many matches in some order, of those that pass a filter. They are scored even if
 * they lie beyond the window.
 *
 * @param positions if there are any, its first matches take those instead, and none is scored
 */
public record Candidates(
    List<Order> sort, Condition filter, int limit, List<Integer> positions, Extent extent) {
  /** What its limit says. */
  public enum Extent {
    /** So many matches count, or under {@code distinct} the first of each of so many groups. */
    FIRST,
    /** The same, and one more for each of the search's other positions. */
    FOR_POSITIONS,
    /** Its filter names so many listings, which all count. */
    NAMED
  }

  private static final int MAX_POSITIONS = 50;

  static List<Candidates> readAll(JsonNode list, Query query, Schema schema) {
    RequestBody.require(
        list.isArray() && list.valueStream().allMatch(JsonNode::isObject),
        "must be a list of objects with sort, filter or limit");
    if (list.size() > MAX_CANDIDATE_LISTS) {
      throw TOO_LARGE.because("may hold up to " + MAX_CANDIDATE_LISTS);
    }
    return list.valueStream().map(each -> read(each, query, schema)).toList();
  }

  /** Takes those of {@code candidates} and of the boosts. */
  static void requireFewEnough(List<Candidates> all) {
    if (all.size() > MAX_CANDIDATE_LISTS) {
      throw TOO_LARGE.because(
          "candidates: may hold up to " + MAX_CANDIDATE_LISTS + ", with the boosts'");
    }
    if (!all.isEmpty() && all.stream().mapToInt(Candidates::limit).sum() > MAX_CANDIDATES) {
      throw TOO_LARGE.because("candidates: their limits may add up to " + MAX_CANDIDATES);
    }
  }

  /** The list of so many matches that a boost brings with it, if it does. */
  static Optional<Candidates> ofBoost(JsonNode boost, IntFunction<Candidates> list) {
    JsonNode limit = boost.path("candidates");
    if (limit.isMissingNode() || limit.isNull()) {
      return Optional.empty();
    }
    RequestBody.require(
        RequestBody.isInteger(limit, 1, MAX_CANDIDATES),
        "candidates: must be an integer from 1 to " + MAX_CANDIDATES);
    return Optional.of(list.apply(limit.intValue()));
  }

  static Candidates bestOf(Condition filter, int limit) {
    return new Candidates(List.of(new Order.BestMatch()), filter, limit, List.of(), Extent.FIRST);
  }

  static Candidates named(Condition.Ids ids) {
    return new Candidates(
        List.of(new Order.BestMatch()), ids, ids.valueCount(), List.of(), Extent.NAMED);
  }

  /** Those that are furthest towards the end that it favours. */
  static Candidates ofRamp(Ramp ramp, int limit, Schema schema) {
    boolean descending = (ramp.to().compareTo(ramp.from()) > 0) == (ramp.points() >= 0);
    List<Order> sort = List.of(new Order.ByValue(ramp.field(), descending, ramp.around()));
    return new Candidates(
        Order.simplified(sort, schema),
        new Condition.All(List.of()),
        limit,
        List.of(),
        Extent.FIRST);
  }

  static Condition conditionOf(JsonNode filter, Schema schema) {
    return new Condition.All(
        FilterReader.read(filter, schema).stream().map(FilterReader.Entry::condition).toList());
  }

  private static List<Integer> positions(JsonNode list) {
    RequestBody.require(
        list.isArray() && !list.isEmpty() && list.size() <= MAX_POSITIONS,
        "must list 1 to " + MAX_POSITIONS + " positions");
    return list.valueStream().map(Composition::position).toList();
  }

  private static Candidates read(JsonNode given, Query query, Schema schema) {
    RequestBody body = new RequestBody(given, List.of("sort", "filter", "limit", "positions"));
    Condition own =
        body.read("filter", filter -> conditionOf(filter, schema))
            .orElse(new Condition.All(List.of()));
    List<Integer> positions = body.read("positions", Candidates::positions).orElse(List.of());
    return new Candidates(
        body.read(
                "sort",
                keys -> Order.parseAll(keys, field -> query.ringOf(field, List.of(own)), schema))
            .orElse(List.of(new Order.BestMatch())),
        own,
        body.read("limit", value -> RequestBody.integer(value, 1, MAX_CANDIDATES))
            .orElse(ListLimits.usualCandidates(positions.size())),
        positions,
        positions.isEmpty() || given.hasNonNull("limit") ? Extent.FIRST : Extent.FOR_POSITIONS);
  }

  /** Whether only the first of its matches in each {@code distinct} group counts. */
  public boolean goesByGroups(SearchRequest request) {
    return request.distinct.isPresent() && extent != Extent.NAMED;
  }

  /**
   * How many of its first matches or groups count, in any layout. A free slot passes over those
   * that are pinned already, and under {@code distinct} any with a further value that is.
   */
  public int offeredIn(SearchRequest request) {
    if (positions.isEmpty()) {
      return limit;
    }
    int all = request.composition.orElseThrow().positions().size();
    int offered = extent == Extent.FIRST ? limit : limit + all - positions.size();
    return request.distinct.isPresent() ? offered : Math.min(offered, all);
  }

  void addTo(Fingerprint fingerprint) {
    sort.forEach(key -> fingerprint.add(key.code()));
    filter.addTo(fingerprint);
    fingerprint.add(extent == Extent.FOR_POSITIONS ? -limit : limit);
    positions.forEach(fingerprint::add);
  }
}
