package tessera.client;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** What to search for or export. Immutable: each method returns a new query. */
public final class Query {
  private static final Query ALL = new Query(Reply.JSON.createObjectNode());

  /** The cheapest read, which only names a snapshot. */
  static final Query NOTHING = ALL.limit(0).countUpTo(0);

  private final ObjectNode members;

  private Query(ObjectNode members) {
    this.members = members;
  }

  public static Query all() {
    return ALL;
  }

  /** The listings that have every one of these words. */
  public static Query of(String words) {
    return ALL.with("q", words);
  }

  /**
   * Keeps the listings whose field has any of the values: strings, numbers, times or {@link
   * Range}s. Each field may be named once.
   */
  public Query where(String field, Object... anyOf) {
    return where(field, Arrays.asList(anyOf));
  }

  public Query where(String field, Collection<?> anyOf) {
    return withEntry("filter", field, anyOf);
  }

  /**
   * Keeps the listings that pass the filter, and those of earlier calls. No {@link #sidebarFacet}
   * ignores it.
   */
  public Query where(Filter filter) {
    return withFilter("filter", filter);
  }

  /**
   * Answers as if there were only the listings that pass the filter, and those of earlier calls. So
   * no other listing decides whether typos count or words are given up.
   */
  public Query within(Filter scope) {
    return withFilter("scope", scope);
  }

  /** Drops the listings whose field has any of the values. Each field may be named once. */
  public Query exclude(String field, Object... anyOf) {
    return exclude(field, Arrays.asList(anyOf));
  }

  public Query exclude(String field, Collection<?> anyOf) {
    return withEntry("exclude", field, anyOf);
  }

  /**
   * For a shop's search box: {@link #matchMost}, {@link #typos}, and relevance unless it is sorted.
   */
  public Query shopper() {
    return with("preset", "shopper");
  }

  /** Seeks the words as if only these fields were searched. */
  public Query in(String... fields) {
    return with("in", List.of(fields));
  }

  /** Takes the members of a preset that the cluster stores, unless this query gives them. */
  public Query preset(String name) {
    return with("preset", name);
  }

  /** Has the cluster's stored rules add nothing. */
  public Query withoutRules() {
    return with("rules", false);
  }

  /** Lets the last word be the start of a word, as it is while a shopper types. */
  public Query prefix() {
    return with("prefix", true);
  }

  public Query typos() {
    return with("typos", true);
  }

  /** Admits listings that lack some of the words, if few have them all. */
  public Query matchMost() {
    return with("match", "most");
  }

  /** A query has one sort. Its ties are in rank order, or as {@link #thenAscending} says. */
  public Query ascending(String field) {
    return once("sort", field + ":asc");
  }

  public Query descending(String field) {
    return once("sort", field + ":desc");
  }

  /** Orders the ties of the sort so far. Its own ties are in rank order. */
  public Query thenAscending(String field) {
    return thenBy(field + ":asc");
  }

  public Query thenDescending(String field) {
    return thenBy(field + ":desc");
  }

  /** Orders the ties of the sort so far as a search with no sort would. It must come last. */
  public Query thenBestMatch() {
    return thenBy("best_match");
  }

  /** Puts the best matches in order of how well their titles answer the words, and of boosts. */
  public Query byRelevance() {
    return once("sort", "relevance");
  }

  /** How many matches {@link #byRelevance} scores. */
  public Query window(int matches) {
    return with("window", matches);
  }

  /** Adds to the score of the listings that pass a filter. The points may be negative. */
  public Query boost(Filter filter, int points) {
    return withMore(
        "boosts",
        List.of(
            Reply.JSON
                .createObjectNode()
                .put("points", points)
                .set("filter", Reply.JSON.valueToTree(filter))));
  }

  /**
   * Adds a share of the points to a listing's score, by how far its number or time has come from
   * one value to another.
   */
  public Query ramp(String field, Object from, Object to, int points) {
    return withMore(
        "boosts",
        List.of(new TreeMap<>(Map.of("field", field, "from", from, "to", to, "points", points))));
  }

  /**
   * Has {@link #byRelevance} also score the first matches in an order such as {@code created:desc}.
   */
  public Query candidates(String sort, int limit) {
    return withMore(
        "candidates", List.of(Reply.JSON.createObjectNode().put("sort", sort).put("limit", limit)));
  }

  /** Puts the first matches in an order that pass a filter at these positions, from 1. */
  public Query promote(Filter filter, String sort, List<Integer> positions) {
    return withMore(
        "candidates",
        List.of(new TreeMap<>(Map.of("filter", filter, "sort", sort, "positions", positions))));
  }

  /**
   * Adds to a listing's score the greatest points of its keywords in a field.
   *
   * @param candidates so many of the matches that gain are scored even beyond the window; may be 0
   */
  public Query boost(String field, Map<String, Integer> pointsByValue, int candidates) {
    ObjectNode boost = Reply.JSON.createObjectNode().put("field", field);
    boost.set("values", Reply.JSON.valueToTree(new TreeMap<>(pointsByValue)));
    return withMore(
        "boosts", List.of(candidates > 0 ? boost.put("candidates", candidates) : boost));
  }

  /** Orders the best matches by a formula, such as {@code relevance * log(2 + sold)}. */
  public Query score(String formula) {
    return once("score", formula);
  }

  /** Gives a formula's {@code params.NAME} a number, a boolean or a time. */
  public Query param(String name, Object value) {
    return with("params", entriesOf("params").set(name, Reply.JSON.valueToTree(value)));
  }

  /** Keeps a page to so many hits with one value of a field, while there are others. */
  public Query spread(String field, int max) {
    return once("spread", Reply.JSON.createObjectNode().put("field", field).put("max", max));
  }

  /**
   * Counts the listings with these ids as matches if they pass the filters, and adds to their
   * scores.
   */
  public Query also(Map<String, Integer> pointsById) {
    return withMore(
        "also",
        pointsById.entrySet().stream()
            .map(
                each ->
                    Reply.JSON
                        .createObjectNode()
                        .put("id", each.getKey())
                        .put("points", each.getValue()))
            .toList());
  }

  /**
   * Adds a vector's cosine to the scores, and counts the nearest that pass the filters as matches.
   */
  public Query similar(Similar similar) {
    return once("similar", similar.members());
  }

  /** Sets what one part of the score, such as {@code rank}, is multiplied by. */
  public Query weight(String part, int weight) {
    return with("weights", entriesOf("weights").put(part, weight));
  }

  /** Asks for {@link Page#scores}. */
  public Query withScores() {
    return with("scores", true);
  }

  /** Puts these listings first, after those of earlier calls, if they pass the filters. */
  public Query pin(String... ids) {
    return withMore("pinned", List.of(ids));
  }

  /** Puts a listing at a position, from 1, if it passes the filters. */
  public Query pinAt(String id, int position) {
    return withMore(
        "pinned", List.of(Reply.JSON.createObjectNode().put("id", id).put("position", position)));
  }

  /** Asks for {@link Page#highlight} of searched fields. */
  public Query highlight(String... fields) {
    return withMore("highlight", List.of(fields));
  }

  /** Asks for a {@link Page#explanation} of why each listing does or does not match. */
  public Query explain(String... ids) {
    return withMore("explain", List.of(ids));
  }

  /** Asks for {@link Page#corrected}, and up to so many {@link Page#suggestions}. */
  public Query suggest(int count) {
    return with("suggest", count);
  }

  /** Shows only the first listing with each value of a field, over all pages. */
  public Query distinct(String field) {
    return once("distinct", field);
  }

  /** Asks for {@link Page#distinctTotal}. */
  public Query countDistinct() {
    return with("count_distinct", true);
  }

  /** Asks for {@link Page#members}: up to so many matches of each hit's {@link #distinct} value. */
  public Query members(int count) {
    return with("members", count);
  }

  /** Passes over up to 10,000 hits. It has no effect beside {@link #after}. */
  public Query offset(int hits) {
    return with("offset", hits);
  }

  public Query limit(int hits) {
    return with("limit", hits);
  }

  /** Returns only these fields of each listing, those of earlier calls, and its id. */
  public Query fields(String... names) {
    return withMore("fields", List.of(names));
  }

  /** Adds facets of keyword fields, booleans or attributes. */
  public Query facets(String... fields) {
    return withMore("facets", List.of(fields));
  }

  /** Adds a facet that counts a number or a time in each of the ranges. */
  public Query facet(String field, Range... ranges) {
    return withMore("facets", List.of(facetOf(field, ranges)));
  }

  /** As {@link #facet}, as if {@link #where} did not name the field. A keyword takes no ranges. */
  public Query sidebarFacet(String field, Range... ranges) {
    return withMore("facets", List.of(facetOf(field, ranges).put("ignore_own_filter", true)));
  }

  /**
   * Adds a {@link #sidebarFacet} of a decimal or an integer, in up to so many ranges that suit its
   * values.
   */
  public Query histogram(String field, int buckets) {
    return withMore(
        "facets", List.of(facetOf(field).put("ignore_own_filter", true).put("buckets", buckets)));
  }

  /**
   * Adds a {@link #sidebarFacet} of so many of the keywords that start with a prefix, which may be
   * empty.
   */
  public Query prefixFacet(String field, String prefix, int limit) {
    return withMore(
        "facets",
        List.of(
            facetOf(field)
                .put("ignore_own_filter", true)
                .put("prefix", prefix)
                .put("limit", limit)));
  }

  /** Adds a {@link #sidebarFacet} of the paths just below one, which ends with "/" or is empty. */
  public Query childrenFacet(String field, String parent) {
    return withMore(
        "facets",
        List.of(
            facetOf(field).put("ignore_own_filter", true).put("prefix", parent).put("depth", 1)));
  }

  /** Adds a {@link #sidebarFacet} of the keywords whose words start as some typed ones do. */
  public Query searchedFacet(String field, String typed) {
    return withMore(
        "facets", List.of(facetOf(field).put("ignore_own_filter", true).put("q", typed)));
  }

  /**
   * Adds a {@link #sidebarFacet} of keywords that counts the values of {@link #distinct}, and not
   * listings.
   */
  public Query distinctFacet(String field) {
    return withMore(
        "facets", List.of(facetOf(field).put("ignore_own_filter", true).put("distinct", true)));
  }

  public Query facetLimit(int values) {
    return with("facet_limit", values);
  }

  public Query countUpTo(int matches) {
    return with("count_up_to", matches);
  }

  public Query countAll() {
    return with("count_up_to", "all");
  }

  /** Goes on from {@link Page#next}, in that page's snapshot. Null asks for the first page. */
  public Query after(@Nullable String cursor) {
    return with("after", cursor);
  }

  /** Makes {@link #after} go on in the newest snapshot, where a changed listing may repeat. */
  public Query newest() {
    return with("newest", true);
  }

  /** Sees every write that was acknowledged before the read, to any client. */
  public Query fresh() {
    return with("fresh", true);
  }

  /** Reads exactly the snapshot for which an earlier read gave this token. */
  public Query at(String token) {
    return with("at", token);
  }

  /** The same by its number, which a cluster that was restored or founded from another refuses. */
  public Query at(long snapshot) {
    return with("at", snapshot);
  }

  /** Exports only one of so many disjoint slices, counted from 0. */
  public Query part(int index, int parts) {
    return once("part", List.of(index, parts));
  }

  /**
   * Exports only what has changed after the {@link ExportStream#token} of an earlier export with
   * the same filters and fields, in the order of ids. A listing that is gone, or no longer passes
   * the filters, {@link Listing#isDeleted}. It gets status 410 unless all those changes are known.
   */
  public Query since(String token) {
    if (token == null || token.isEmpty()) {
      throw new IllegalArgumentException("since needs the token of an export");
    }
    return with("since", token);
  }

  /** Exports each listing with its {@link Listing#versions}. */
  public Query withVersions() {
    return with("versions", true);
  }

  /** Exports the remembered deletes after the listings, whatever the words and filters are. */
  public Query withDeleted() {
    return with("deleted", true);
  }

  /**
   * Exports only the listings whose value for a field is not indexed, since it is older than the
   * field and does not fit its type.
   */
  public Query misfitsOf(String field) {
    return with("misfits", field);
  }

  /** Sets any member of the HTTP API's request. Null removes it. */
  public Query with(String member, @Nullable Object value) {
    ObjectNode copy = Reply.JSON.createObjectNode().setAll(members);
    return new Query(
        value == null ? copy.without(member) : copy.set(member, Reply.JSON.valueToTree(value)));
  }

  /** The request's JSON. */
  @Override
  public String toString() {
    return members.toString();
  }

  /** Whether it chooses its snapshot itself, which may be older than the session's token. */
  boolean hasOwnTerms() {
    return isPinnedByCursor(members)
        || members.path("searches").valueStream().anyMatch(Query::isPinnedByCursor)
        || members.has("at");
  }

  private static boolean isPinnedByCursor(JsonNode search) {
    return search.has("after") && !search.path("newest").asBoolean(false);
  }

  JsonNode members() {
    return members;
  }

  private static ObjectNode facetOf(String field, Range... ranges) {
    ObjectNode facet = Reply.JSON.createObjectNode().put("field", field);
    return ranges.length == 0 ? facet : facet.set("ranges", Reply.JSON.valueToTree(ranges));
  }

  /** For members of which a caller might expect a second to narrow the first, not replace it. */
  private Query once(String member, Object value) {
    if (members.has(member)) {
      throw new IllegalArgumentException(
          "a query has one %s, and this one's is %s already"
              .formatted(member, members.get(member)));
    }
    return with(member, value);
  }

  private Query withFilter(String member, Filter filter) {
    ObjectNode entries = entriesOf(member);
    Stream<JsonNode> earlier = entries.path("$and").valueStream();
    entries.set("$and", Reply.JSON.valueToTree(Stream.concat(earlier, Stream.of(filter)).toList()));
    return with(member, entries);
  }

  private Query thenBy(String key) {
    JsonNode sort = members.get("sort");
    if (sort == null) {
      throw new IllegalArgumentException("there is no sort for " + key + " to follow");
    }
    return sort.isArray() ? withMore("sort", List.of(key)) : with("sort", List.of(sort, key));
  }

  private Query withMore(String member, List<?> more) {
    return with(member, Stream.concat(members.path(member).valueStream(), more.stream()).toList());
  }

  private ObjectNode entriesOf(String member) {
    ObjectNode entries = Reply.JSON.createObjectNode();
    return members.get(member) instanceof ObjectNode earlier ? entries.setAll(earlier) : entries;
  }

  private Query withEntry(String member, String field, Collection<?> values) {
    ObjectNode entries = entriesOf(member);
    if (entries.replace(field, Reply.JSON.valueToTree(values)) != null) {
      throw new IllegalArgumentException("the " + member + " already names " + field);
    }
    return with(member, entries);
  }
}
