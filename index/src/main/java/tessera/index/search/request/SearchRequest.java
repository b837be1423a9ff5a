package tessera.index.search.request;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.listing.Projection;
import tessera.index.ranking.Ranking;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.index.text.Synonyms;
import tools.jackson.databind.JsonNode;

/** A valid search. Immutable. */
public final class SearchRequest {
  private static final List<String> MEMBERS =
      List.of(
          "q",
          "in",
          "preset",
          "prefix",
          "typos",
          "match",
          "synonyms",
          "also",
          Similar.MEMBER,
          "scope",
          "filter",
          "exclude",
          "sort",
          "window",
          "weights",
          "boosts",
          "candidates",
          "scores",
          ScoreFormula.MEMBER,
          ScoreFormula.PARAMS,
          Ranking.RULES,
          SuggestedQueries.KEY_FIELDS,
          "spread",
          "pinned",
          "distinct",
          "count_distinct",
          "members",
          "limit",
          "offset",
          "fields",
          "highlight",
          "explain",
          "suggest",
          "facets",
          "facet_limit",
          "count_up_to");
  private static final int MAX_LIMIT = 1_000;
  private static final int MAX_OFFSET = 10_000;
  private static final int MAX_MEMBERS = 100;
  private static final int MAX_MEMBERS_OF_PAGE = 10_000;
  private static final int MAX_COUNTED_HITS = 1_000_000;
  private static final int MAX_SUGGESTIONS = 20;

  private static final List<Order> BEST_MATCH = List.of(new Order.BestMatch());

  /** The most hits that a page and its offset come to. */
  public static final int MAX_HITS = MAX_OFFSET + MAX_LIMIT;

  // What a shopper's page stays within.
  static final int LIGHT_LIMIT = 200;
  private static final int LIGHT_WINDOW = 500;
  private static final int LIGHT_MEMBERS = 1_000;
  private static final int LIGHT_OFFSET = 2_000;
  private static final int LIGHT_NEAR_WORDS = 16;
  private static final int LIGHT_VALUES = 200;
  private static final int LIGHT_MODEL_STEPS = 1_000_000;

  public final Query query;
  public final List<Order> sort;

  /** If present, the first hits of {@link #sort} are put in order of score. */
  public final Optional<Relevance> relevance;

  public final Optional<PinnedIds> pins;

  /** Whether some hits are put before the others: those that are pinned, or fill slots. */
  public final boolean hasPins;

  public final Optional<Composition> composition;

  /** The field of which no two hits share a value. */
  public final Optional<Field> distinct;

  /** Present if the hits of all pages are to be counted, up to so many. */
  public final OptionalInt countHitsUpTo;

  /** Present if the answer is to have up to so many matches of each hit's group. */
  public final Optional<Integer> members;

  public final int limit;
  public final int offset;
  public final Projection fields;

  /** Present if the answer is to have a {@code highlights} member. */
  public final Optional<List<Field>> highlight;

  public final Optional<Explain> explain;

  /** Present if the answer is to have {@code corrected}, and up to so many {@code suggestions}. */
  public final Optional<Integer> suggest;

  /** Present if the answer is to have a {@code facets} member. */
  public final Optional<List<Facet>> facets;

  private final long keyTypes;

  /** Whether a node of an earlier release may give other hits for it, or another order. */
  private final boolean variesByRelease;

  /** The greatest of its facets' limits. */
  public final int facetLimit;

  public final long countUpTo;

  /** If present, its probe must say which way the search is {@link #meant}. */
  public final Optional<IdReading> idReading;

  /** Whether {@code q} is known to be a listing's id. */
  public final boolean isId;

  private final RequestBody body;
  private final Schema schema;

  SearchRequest(RequestBody body, Schema schema, boolean isId) {
    this(body, schema, isId, new Query(body, schema, Slice.WHOLE, isId));
  }

  private SearchRequest(RequestBody body, Schema schema, boolean isId, Query query) {
    this.body = body;
    this.schema = schema;
    this.isId = isId;
    this.query = query;
    idReading = IdReading.of(body, query, schema);
    relevance = Relevance.read(body, query, schema);
    sort =
        relevance.isPresent()
            ? BEST_MATCH
            : body.read(
                    "sort",
                    keys -> Order.parseAll(keys, field -> query.ringOf(field, List.of()), schema))
                .orElse(BEST_MATCH);
    pins = PinnedIds.read(body, query);
    distinct = body.read("distinct", name -> distinctField(name, schema));
    offset = body.read("offset", value -> RequestBody.integer(value, 0, MAX_OFFSET)).orElse(0);
    limit = body.read("limit", value -> RequestBody.integer(value, 0, MAX_LIMIT)).orElse(20);
    composition = Composition.read(body, pins, relevance, limit, schema);
    hasPins =
        pins.isPresent() || (composition.isPresent() && !composition.get().positions().isEmpty());
    var _ = ScoreFormula.paramsIn(body);
    keyTypes = schema.analysis().isExtended() ? keyTypesOf(sort) : 0;
    variesByRelease =
        query.variesByRelease(schema) || (relevance.isPresent() && !query.words().isEmpty());
    fields = body.fields(schema).orElseGet(() -> Projection.allButVectors(schema));
    highlight = body.read("highlight", names -> RequestBody.searchedFields(names, schema));
    explain = Explain.read(body, query.operators(), schema);
    suggest = body.read("suggest", value -> RequestBody.integer(value, 0, MAX_SUGGESTIONS));
    int usualLimit = body.read("facet_limit", value -> Facet.limit(value)).orElse(10);
    var usual = new Facet.Defaults(usualLimit, distinct);
    facets = body.readOnce("facets", schema, usual, list -> Facet.parseAll(list, usual, schema));
    countUpTo = body.read("count_up_to", SearchRequest::countUpTo).orElse(1_000L);
    int greatestLimit = 0;
    for (Facet facet : facets.orElse(List.of())) {
      greatestLimit = Math.max(greatestLimit, facet.limit());
    }
    facetLimit = greatestLimit;
    members = body.read("members", value -> RequestBody.integer(value, 1, MAX_MEMBERS));
    RequestBody.require(members.isEmpty() || distinct.isPresent(), "members: needs distinct");
    RequestBody.require(
        limit * members.orElse(0) <= MAX_MEMBERS_OF_PAGE,
        "members: times limit may come to " + MAX_MEMBERS_OF_PAGE);
    boolean countsHits = body.read("count_distinct", RequestBody::flag).orElse(false);
    RequestBody.require(!countsHits || distinct.isPresent(), "count_distinct: needs distinct");
    countHitsUpTo =
        countsHits
            ? OptionalInt.of((int) Math.min(countUpTo, MAX_COUNTED_HITS))
            : OptionalInt.empty();
  }

  /**
   * Reads a search's members. The caller removes those that choose the snapshot, and {@code after}.
   *
   * @param body as {@link Json#read} gives it, with decimals exact
   * @throws Refusal naming the member and the cause
   */
  public static SearchRequest parse(JsonNode body, Schema schema) {
    return parse(body, schema, Ranking.NONE, false);
  }

  /**
   * The same for a search that may name a snapshot's models, after {@link StoredSearches#spellOut}.
   */
  public static SearchRequest parse(JsonNode body, IndexView view) {
    return parse(body, view.schema(), view.ranking(), false);
  }

  /** The same, given {@link #isId}. */
  public static SearchRequest parse(JsonNode body, Schema schema, Ranking ranking, boolean isId) {
    return new SearchRequest(withDefaults(body, ranking), schema, isId);
  }

  /** A search's members, with those that its built-in preset and the others imply. */
  static RequestBody withDefaults(JsonNode body, Ranking ranking) {
    RequestBody given = Preset.spellOut(new RequestBody(body, MEMBERS, ranking));
    return ScoreFormula.spellOut(Similar.spellOut(given));
  }

  /**
   * This search, given what its {@code similar} comes to in a snapshot. Its cursors are the same.
   */
  public SearchRequest with(Similar.Found found) {
    return new SearchRequest(body, schema, isId, query.with(found));
  }

  /**
   * This search or its {@link #idReading}.
   *
   * @throws Refusal if the page before was of the other
   */
  public SearchRequest meant(boolean asId, @Nullable SearchAfter after) {
    SearchRequest meant = asId ? idReading.orElseThrow().request() : this;
    RequestBody.require(
        after == null || SearchAfter.fingerprintIn(after.encode()) == meant.fingerprint(),
        "after: q has become or ceased to be a listing's id; start again from the first page");
    return meant;
  }

  /**
   * Whether this asks for far more than a shopper's page, and so should not queue among those. An
   * exact count need not: what it costs depends on the matches, which only trying it shows.
   */
  public boolean isHeavy() {
    return limit > LIGHT_LIMIT
        || offset > LIGHT_OFFSET
        || limit * members.orElse(0) > LIGHT_MEMBERS
        || query.similar().filter(Similar::isHeavy).isPresent()
        || relevance
            .filter(scoring -> scoring.window(false) + scoring.candidateCount() > LIGHT_WINDOW)
            .isPresent()
        || relevance.filter(scoring -> scoring.modelSteps() > LIGHT_MODEL_STEPS).isPresent()
        || query.valueCount() + relevance.map(Relevance::valueCount).orElse(0) > LIGHT_VALUES
        || (query.matchOptions().admitsNear() && query.words().size() > LIGHT_NEAR_WORDS);
  }

  /**
   * Whether it reads stored listings for more than its hits, and so cannot leave them for later.
   */
  public boolean readsStoredText() {
    return relevance.isPresent()
        || members.isPresent()
        || highlight.isPresent()
        || suggest.isPresent()
        || explain.isPresent()
        || query.readsListings();
  }

  /**
   * Reads back what {@link SearchAfter#encode()} gave.
   *
   * @throws Refusal if the bytes are no place, or one of another query or sort
   */
  public SearchAfter place(byte[] encoded) {
    return place(encoded, fingerprint());
  }

  private SearchAfter place(byte[] encoded, long fingerprint) {
    SearchAfter place = SearchAfter.decode(encoded, fingerprint, keyCount());
    int mostShown = composition.map(it -> it.depth() + it.positions().size()).orElse(0);
    RequestBody.require(place.shown().size() <= mostShown, SearchAfter.NO_CURSOR);
    return place;
  }

  /**
   * Reads back what {@link SearchAfter#encodeWithSynonyms} gave, for a request that is known to
   * have had this one's {@link #meaningIn}.
   *
   * @param rules those of the snapshot in which it is to go on
   */
  public SearchAfter placeWithSynonyms(byte[] encoded, Synonyms rules) {
    ByteBuffer in = ByteBuffer.wrap(encoded);
    int wordCount =
        Math.max(query.parsed().words().size(), idReading.map(IdReading::wordCount).orElse(0));
    CursorSynonyms kept = CursorSynonyms.decode(in, wordCount);
    if (!kept.areAll() && !kept.areOf(rules.fingerprint())) {
      requireOrderIgnoresSynonyms();
    }
    byte[] place = Arrays.copyOfRange(encoded, in.position(), encoded.length);
    return new SearchAfter(place(place, SearchAfter.fingerprintIn(place)), kept);
  }

  /** Throws unless it can go on under new rules from a cursor that has kept none of the old. */
  public void requireOrderIgnoresSynonyms() {
    RequestBody.require(
        query.words().isEmpty() || !query.matchOptions().synonyms() || !isOrderedByMatching(),
        CursorSynonyms.HAVE_CHANGED);
  }

  private boolean isOrderedByMatching() {
    return sort.getLast() instanceof Order.BestMatch
        || distinct.isPresent()
        || composition.isPresent();
  }

  public SuggestedQueries suggestedQueries() {
    return new SuggestedQueries(body, query, schema);
  }

  /** The field whose values {@code spread} counts. */
  public Optional<Field> spreadField() {
    return composition.flatMap(Composition::spread).map(Composition.Spread::field);
  }

  /** Whether the hits are just the matches in order of one key. */
  public boolean hasPlainOrder() {
    return keyCount() == 1 && distinct.isEmpty();
  }

  /** How many keys put a hit in its place. Its pin, its score and its position are one each. */
  public int keyCount() {
    return sort.size()
        + (relevance.isPresent() ? 1 : 0)
        + (hasPins ? 1 : 0)
        + (composition.isPresent() ? 1 : 0);
  }

  public long fingerprint() {
    return fingerprint(keyTypes + (variesByRelease ? 1 : 0));
  }

  private long fingerprint(long variant) {
    long ofFirstKey = query.fingerprint(sort.getFirst()) + variant;
    if (hasPlainOrder()) {
      // Nodes of an earlier release take this cursor too.
      return ofFirstKey;
    }
    Fingerprint fingerprint = new Fingerprint();
    fingerprint.add(ofFirstKey);
    sort.forEach(key -> fingerprint.add(key.code()));
    fingerprint.add(distinct.map(Field::name).orElse("").hashCode());
    relevance.ifPresent(scoring -> scoring.addTo(fingerprint));
    pins.ifPresent(pinned -> pinned.addTo(fingerprint));
    composition.ifPresent(page -> page.addTo(fingerprint));
    return fingerprint.value();
  }

  /**
   * Identifies the sequence of its hits in a snapshot. In two that give the same, listings that
   * have not changed come in the same order, relevance's window aside.
   */
  public long meaningIn(IndexView view) {
    Fingerprint meaning = new Fingerprint();
    meaning.add(fingerprint(0));
    query.addMeaningIn(view, meaning);
    meaning.add(keyTypesOf(sort));
    distinct.ifPresent(meaning::addTypeOf);
    relevance.ifPresent(scoring -> scoring.addTypesTo(meaning, query, view.schema()));
    return meaning.value();
  }

  /** A cursor's keys mean nothing once a re-index has given their fields other types. */
  static long keyTypesOf(List<Order> sort) {
    Fingerprint types = new Fingerprint();
    for (Order key : sort) {
      if (key instanceof Order.ByValue by) {
        types.add(by.field().type().name().hashCode() + (long) by.field().places());
      }
    }
    return types.value();
  }

  static Field distinctField(JsonNode name, Schema schema) {
    Field field = RequestBody.fieldOrAttribute(RequestBody.string(name), schema);
    if (field.type() == FieldType.TEXT
        || field.type() == FieldType.ID
        || field.type() == FieldType.VECTOR
        || field.type() == FieldType.POINT) {
      throw RequestBody.badField(field.name(), "has no values that listings share");
    }
    return field;
  }

  private static long countUpTo(JsonNode value) {
    if (value.isString() && value.stringValue().equals("all")) {
      return Long.MAX_VALUE;
    }
    RequestBody.require(
        value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0,
        "must be \"all\" or an integer from 0 to " + Long.MAX_VALUE);
    return value.longValue();
  }
}
