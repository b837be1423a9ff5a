package tessera.index.search.request;

import java.math.BigDecimal;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;
import tessera.index.vector.QueryVector;
import tessera.index.vector.Vectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** A search's {@code similar}: the vector that listings are compared with. Immutable. */
public final class Similar {
  public static final int MAX_LIMIT = 1_000;

  /** The effort that compares every listing exactly. */
  private static final int ALL = Integer.MAX_VALUE;

  static final String MEMBER = "similar";
  private static final List<String> MEMBERS =
      List.of("field", "vector", "id", "points", "limit", "least", "effort");
  private static final int DEFAULT_POINTS = 1_000;
  private static final int DEFAULT_LIMIT = 100;

  /** Unless a search says otherwise. Larger catalogues have more cells, and need more entries. */
  private static final int EFFORT_PER_CELL = 4;

  /**
   * A text's vector may be far from every listing's, and then needs so many among few cells too.
   */
  private static final int LEAST_USUAL_EFFORT = 12_000;

  private static final int MAX_EFFORT = 1_000_000;
  private static final int LIGHT_EFFORT = 50_000;

  /** So many listings more than the limit are compared exactly. */
  private static final int SPARE_LISTINGS = 30;

  /**
   * Past so many cells, entries weigh more in proportion. A filter that passes few has then covered
   * as much of the space as an open search would with more.
   */
  private static final int NEAR_CELLS = 32;

  private static final int MOST_WEIGHT = 4;

  /** The listing whose vector is meant, which must be in the scope. */
  public record Source(BytesRef id, Query scope) {}

  /**
   * What it comes to in one snapshot.
   *
   * @param vector null if its {@link Source} has none
   * @param nearest the ids of the listings that match for being near: under the search's filters,
   *     and then without the filter of each facet that ignores its own. Empty if none are sought.
   */
  public record Found(@Nullable QueryVector vector, List<List<BytesRef>> nearest) {}

  public final Field field;

  /** Null if it has a {@link #source} instead. */
  public final @Nullable QueryVector vector;

  public final @Nullable Source source;
  public final int points;
  public final int limit;

  /** The lowest cosine of a listing that matches for being near, in millionths. */
  public final int least;

  /**
   * Cells are taken until their entries that pass the filters {@link #weigh} as much as so many.
   */
  public final int effort;

  /** The codebook whose cells are searched; null if every listing is compared exactly. */
  public final @Nullable Codebook codebook;

  private final int askedEffort;

  private Similar(JsonNode given, RequestBody search, Schema schema) {
    RequestBody.require(
        given.hasNonNull("field") && given.hasNonNull("vector") != given.hasNonNull("id"),
        "must be an object with a field, and either a vector or an id");
    RequestBody body = new RequestBody(given, MEMBERS);
    field = body.read("field", name -> vectorField(name, schema)).orElseThrow();
    vector =
        body.read("vector", value -> new QueryVector(Vectors.read(value, field.dimensions())))
            .orElse(null);
    source =
        body.read("id", RequestBody::id)
            .map(
                id ->
                    new Source(
                        new BytesRef(id), new Query(search.only("scope"), schema, Slice.WHOLE)))
            .orElse(null);
    points = body.read("points", Relevance::points).orElse(DEFAULT_POINTS);
    limit =
        body.read("limit", value -> RequestBody.integer(value, 0, MAX_LIMIT)).orElse(DEFAULT_LIMIT);
    least = body.read("least", Similar::millionths).orElse(-QueryVector.ONE);
    askedEffort = body.read("effort", Similar::effort).orElse(0);
    Codebook trained = schema.codebook(field);
    codebook = askedEffort == ALL ? null : trained;
    int usualEffort =
        trained == null ? 0 : Math.max(LEAST_USUAL_EFFORT, EFFORT_PER_CELL * trained.cellCount());
    effort = Math.max(MOST_WEIGHT * rescored(), askedEffort > 0 ? askedEffort : usualEffort);
  }

  static Optional<Similar> read(RequestBody search, Schema schema) {
    return search.read(MEMBER, given -> new Similar(given, search, schema));
  }

  /** A search that has one is in order of relevance, unless it says otherwise. */
  static RequestBody spellOut(RequestBody search) {
    return search.read(MEMBER, given -> given).isEmpty()
        ? search
        : search.withDefaults(Json.MAPPER.createObjectNode().put("sort", Relevance.SORT));
  }

  /** So many of the entries, the best by their sign codes, are compared exactly. */
  public int rescored() {
    return Codebook.ENTRIES * rescoredGroups();
  }

  /** Under {@code distinct}, so is the best entry of each of so many groups. */
  public int rescoredGroups() {
    return limit + SPARE_LISTINGS;
  }

  /** What so many entries weigh that lie in so many cells. The partitions' weights add up. */
  public static int weigh(long entries, int cells) {
    long weight = entries * Math.clamp(cells, NEAR_CELLS, MOST_WEIGHT * NEAR_CELLS);
    return (int) Math.min(weight, Integer.MAX_VALUE);
  }

  /** The weight at which no further level is taken. */
  public int enough() {
    return weigh(effort, 0);
  }

  /** The members of its search, with the vector in the form that is quickest to read again. */
  public JsonNode compacted(JsonNode members) {
    if (vector == null) {
      return members;
    }
    ObjectNode copy = Json.MAPPER.createObjectNode().setAll(members.asObject());
    copy.putObject(MEMBER)
        .setAll(members.path(MEMBER).asObject())
        .put("vector", Base64.getEncoder().encodeToString(vector.code()));
    return copy;
  }

  boolean isHeavy() {
    return limit > SearchRequest.LIGHT_LIMIT || effort > LIGHT_EFFORT;
  }

  /** Leaves its source out. */
  Filter narrow(Filter filter, Schema schema) {
    return source == null
        ? filter
        : filter.and(
            new Condition.Not(new Condition.Ids(schema.fields().getFirst(), Set.of(source.id))));
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.add(field.ordinal());
    fingerprint.add(List.of(vector == null ? new BytesRef() : new BytesRef(vector.code())));
    fingerprint.add(points);
    fingerprint.add(limit);
    fingerprint.add(least);
    fingerprint.add(askedEffort);
  }

  private static Field vectorField(JsonNode name, Schema schema) {
    Field field = RequestBody.field(RequestBody.string(name), schema);
    RequestBody.require(
        field.type() == FieldType.VECTOR, Json.excerpt(field.name()) + " is not a vector field");
    return field;
  }

  private static int millionths(JsonNode cosine) {
    RequestBody.require(
        cosine.isNumber() && cosine.decimalValue().abs().compareTo(BigDecimal.ONE) <= 0,
        "must be a number from -1 to 1");
    return (int) Math.round(Double.parseDouble(cosine.asString()) * QueryVector.ONE);
  }

  private static int effort(JsonNode value) {
    boolean isAll = value.stringValue("").equals("all");
    RequestBody.require(
        isAll || RequestBody.isInteger(value, 1, MAX_EFFORT),
        "must be \"all\" or an integer from 1 to " + MAX_EFFORT);
    return isAll ? ALL : value.intValue();
  }
}
