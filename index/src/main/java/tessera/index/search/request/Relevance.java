package tessera.index.search.request;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.ranking.ListLimits.MAX_BOOSTS;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import tessera.index.Refusal;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/** How a search with {@code "sort": "relevance"} scores its best matches. Immutable. */
public final class Relevance {
  static final String SORT = "relevance";

  /** Those of a search that no other sort takes. */
  static final List<String> MEMBERS =
      List.of("window", "weights", "boosts", "candidates", "scores", ScoreFormula.MEMBER);

  private static final int DEFAULT_WINDOW = 100;

  /** Long descriptions have most of anyone's words, so the right listing may be far down. */
  private static final int DEFAULT_FALLBACK_WINDOW = 300;

  private static final int MAX_WINDOW = 1_000;
  private static final int MAX_POINTS = 1_000;
  private static final List<String> SIGNALS =
      Stream.of(Signal.values()).map(signal -> signal.jsonName).toList();

  /** Points for the listings that match a query, which has a filter and no words. */
  public record Boost(Query holders, int points) {}

  public final List<Boost> boosts = new ArrayList<>();

  public final List<Ramp> ramps = new ArrayList<>();

  public final List<ValuePoints> maps = new ArrayList<>(0);

  /** If present, it gives the score, and the usual sum is just one of its names. */
  public final Optional<ScoreFormula> formula;

  /** The further matches that are scored, with those of the query's {@link Also}. */
  public final List<Candidates> candidates = new ArrayList<>();

  /** Whether the answer is to have each hit's score and its parts. */
  public final boolean showsScores;

  /** The same but for the nearest, which depend on the snapshot. */
  private final List<Candidates> askedCandidates = new ArrayList<>(0);

  /** What a cosine of 1 adds, if the search has a {@link Similar}. */
  public final Optional<Integer> similarPoints;

  private final Optional<Integer> window;
  private final Map<Signal, Integer> weights = new EnumMap<>(Signal.class);

  private Relevance(RequestBody body, Query query, Schema schema) {
    window = readWindow(body);
    var _ = body.read("boosts", list -> addBoosts(list, query, schema));
    body.read("candidates", list -> Candidates.readAll(list, query, schema))
        .ifPresent(candidates::addAll);
    Candidates.requireFewEnough(candidates);
    askedCandidates.addAll(candidates);
    formula = ScoreFormula.read(body, query, schema);
    query.givenAlso().map(Also::asCandidates).ifPresent(askedCandidates::add);
    query.also().map(Also::asCandidates).ifPresent(candidates::add);
    similarPoints = query.similar().map(similar -> similar.points);
    showsScores = body.read("scores", RequestBody::flag).orElse(false);
    for (Signal signal : Signal.values()) {
      body.read("weights", given -> readWeight(given, signal))
          .ifPresent(weight -> weights.put(signal, weight));
    }
  }

  /**
   * Empty if the request has another sort.
   *
   * <p>On held-out queries for known products it put 98.6% in the first ten and 83.1% first. It is
   * off by default because it takes 43% more of the engine's CPU, and programs may rely on the
   * default order. Turn it on for long queries that are after one product. See
   * journal/relevance.md.
   */
  static Optional<Relevance> read(RequestBody body, Query query, Schema schema) {
    if (isAskedFor(body)) {
      return Optional.of(new Relevance(body, query, schema));
    }
    for (String member : MEMBERS) {
      if (body.read(member, value -> value).isPresent()) {
        throw INVALID_REQUEST.because(member + ": needs \"sort\": \"relevance\"");
      }
    }
    return Optional.empty();
  }

  /** How many near matches a request wants to score; 0 if it has another sort. */
  static int candidates(RequestBody body, boolean isShort) {
    int usual = isShort ? DEFAULT_WINDOW : DEFAULT_FALLBACK_WINDOW;
    return isAskedFor(body) ? readWindow(body).orElse(usual) : 0;
  }

  /**
   * How many matches are scored.
   *
   * @param fellBack whether some match lacks a word
   */
  public int window(boolean fellBack) {
    return window.orElse(fellBack ? DEFAULT_FALLBACK_WINDOW : DEFAULT_WINDOW);
  }

  public int weight(Signal signal) {
    return weights.getOrDefault(signal, signal.defaultWeight);
  }

  int valueCount() {
    int count = 0;
    for (Boost boost : boosts) {
      count += boost.holders.valueCount();
    }
    for (Candidates list : candidates) {
      count += list.filter().valueCount();
    }
    return count;
  }

  /** About what its models take for a window. */
  long modelSteps() {
    return formula.isEmpty()
        ? 0
        : (long) formula.get().modelSteps() * (window(false) + candidateCount());
  }

  int candidateCount() {
    int count = 0;
    for (Candidates list : candidates) {
      count += list.limit();
    }
    return count;
  }

  static int points(JsonNode value) {
    return RequestBody.integer(value, -MAX_POINTS, MAX_POINTS);
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.add(window.orElse(0));
    for (Signal signal : Signal.values()) {
      fingerprint.add(weight(signal));
    }
    for (Boost boost : boosts) {
      fingerprint.add(boost.holders.fingerprint(new Order.ByRank()));
      fingerprint.add(boost.points);
    }
    ramps.forEach(ramp -> ramp.addTo(fingerprint));
    maps.forEach(map -> map.addTo(fingerprint));
    formula.ifPresent(own -> own.addTo(fingerprint));
    askedCandidates.forEach(list -> list.addTo(fingerprint));
  }

  /** Adds the types of the fields that decide a listing's score, or whether it gets one. */
  void addTypesTo(Fingerprint meaning, Query query, Schema schema) {
    if (!query.words().isEmpty()) {
      for (Field field : schema.fields()) {
        if (field.searched()) {
          meaning.addTypeOf(field);
        }
      }
    }
    for (Boost boost : boosts) {
      boost.holders.filter().forEach(meaning::addTypesIn);
      boost.holders.exclude().forEach(meaning::addTypesIn);
    }
    for (Candidates list : askedCandidates) {
      meaning.addTypesIn(list.filter());
      meaning.add(SearchRequest.keyTypesOf(list.sort()));
    }
  }

  private static Optional<Integer> readWindow(RequestBody body) {
    return body.read("window", value -> RequestBody.integer(value, 1, MAX_WINDOW));
  }

  static boolean isAskedFor(RequestBody body) {
    return body.read("sort", Relevance::isNamedBy).orElse(false);
  }

  static boolean isNamedBy(JsonNode sort) {
    JsonNode key = sort.isArray() && sort.size() == 1 ? sort.get(0) : sort;
    return key.isString() && key.stringValue().equals(SORT);
  }

  private static int readWeight(JsonNode given, Signal signal) {
    RequestBody.require(
        given.isObject(), "must be an object that maps parts of a score to weights");
    return new RequestBody(given, SIGNALS)
        .read(signal.jsonName, value -> RequestBody.integer(value, 0, MAX_POINTS))
        .orElse(signal.defaultWeight);
  }

  /** Returns how many there are. */
  private int addBoosts(JsonNode list, Query query, Schema schema) {
    RequestBody.require(list.isArray(), "must be a list");
    if (list.size() > MAX_BOOSTS) {
      throw TOO_LARGE.because("may hold up to " + MAX_BOOSTS);
    }
    for (int i = 0; i < list.size(); i++) {
      JsonNode boost = list.get(i);
      try {
        addBoost(boost, query, schema);
      } catch (Refusal refusal) {
        throw refusal.at("boost " + (i + 1));
      }
    }
    return list.size();
  }

  private void addBoost(JsonNode boost, Query query, Schema schema) {
    if (boost.hasNonNull("values")) {
      ValuePoints map = ValuePoints.read(boost, schema);
      maps.add(map);
      Candidates.ofBoost(boost, limit -> Candidates.bestOf(map.favoured(), limit))
          .ifPresent(candidates::add);
    } else if (boost.has("field")) {
      Ramp ramp = Ramp.read(boost, query, schema);
      ramps.add(ramp);
      Candidates.ofBoost(boost, limit -> Candidates.ofRamp(ramp, limit, schema))
          .ifPresent(candidates::add);
    } else {
      boosts.add(readBoost(boost, schema));
      Candidates.ofBoost(
              boost,
              limit ->
                  Candidates.bestOf(Candidates.conditionOf(boost.get("filter"), schema), limit))
          .ifPresent(candidates::add);
    }
  }

  private static Boost readBoost(JsonNode boost, Schema schema) {
    RequestBody.require(
        boost.hasNonNull("filter") && boost.hasNonNull("points"),
        "must be an object with filter and points");
    RequestBody body = new RequestBody(boost, List.of("filter", "points", "candidates"));
    return new Boost(
        new Query(body, schema, Slice.WHOLE), body.read("points", Relevance::points).orElseThrow());
  }
}
