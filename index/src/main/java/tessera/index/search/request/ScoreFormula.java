package tessera.index.search.request;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.lucene.util.NumericUtils;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.ranking.Formula;
import tessera.index.ranking.Ranking;
import tessera.index.ranking.TreeModel;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tessera.index.schema.Times;
import tools.jackson.databind.JsonNode;

/** A search's {@code score}, with what each of its names stands for. Immutable. */
public final class ScoreFormula {
  static final String MEMBER = "score";
  static final String PARAMS = "params";

  private static final int MAX_PARAMS = 100;
  private static final int MICROS_PLACES = 6;
  private static final double METRES_PER_KM = 1_000;

  /** Doubles hold the integers up to here exactly. */
  private static final long MAX_EXACT = 1L << 53;

  private static final Map<String, Source> PARTS = parts();

  /** Where a name's values come from. */
  public sealed interface Source {}

  /** The parts of a score beside its signals. {@code RELEVANCE} is their weighted sum. */
  public enum Sum implements Source {
    RELEVANCE,
    BOOSTS,
    SIMILAR
  }

  public record OfSignal(Signal signal) implements Source {}

  public record Parameter(double value) implements Source {}

  /** Its index is into {@link #numbers}. */
  public record OfListing(int number) implements Source {}

  /**
   * A field that the formula reads.
   *
   * @param around for a point, the value is the distance from its centre
   * @param isSeenMissing whether the formula tells a missing value from 0
   */
  public record ListingNumber(Field field, @Nullable Ring around, boolean isSeenMissing) {
    /** The nearest double to what a column holds, with times in seconds and distances in km. */
    public double valueOf(long held) {
      if (around != null) {
        return (double) around.metresTo(held) / METRES_PER_KM;
      }
      return switch (field.type()) {
        case NUMBER -> NumericUtils.sortableLongToDouble(held);
        case TIME -> scaled(held, MICROS_PLACES);
        default -> scaled(held, field.places());
      };
    }
  }

  public final List<ListingNumber> numbers = new ArrayList<>();

  private final String text;
  private final Formula formula;
  private final List<Source> sources = new ArrayList<>();
  private final Ranking ranking;
  private final List<TreeModel> models;

  private ScoreFormula(
      String text, Map<String, Double> params, Ranking ranking, Query query, Schema schema) {
    this.text = text;
    this.ranking = ranking;
    formula = Formula.parse(text);
    models = formula.modelsIn(ranking);
    formula.inputs().forEach(input -> sources.add(sourceOf(input, params, query, schema)));
  }

  static Optional<ScoreFormula> read(RequestBody body, Query query, Schema schema) {
    return body.read(MEMBER, given -> given).isEmpty()
        ? Optional.empty()
        : read(body, paramsIn(body), query, schema);
  }

  private static Optional<ScoreFormula> read(
      RequestBody body, Map<String, Double> params, Query query, Schema schema) {
    return body.read(
        MEMBER,
        text -> new ScoreFormula(RequestBody.string(text), params, body.ranking, query, schema));
  }

  /** A search may have them and no formula, since only some of the presets may use them. */
  static Map<String, Double> paramsIn(RequestBody body) {
    return body.read(PARAMS, ScoreFormula::params).orElse(Map.of());
  }

  static RequestBody spellOut(RequestBody search) {
    return search.read(MEMBER, given -> given).isEmpty()
        ? search
        : search.withDefaults(Json.MAPPER.createObjectNode().put("sort", Relevance.SORT));
  }

  /** The names in a formula that stand for fields, whether or not the schema has those. */
  public static List<String> fieldsIn(String text) {
    return Formula.parse(text).inputs().stream()
        .filter(ScoreFormula::isField)
        .map(Formula.Input::name)
        .toList();
  }

  /** See {@link Formula#evaluate}. */
  public double[] evaluate(int rows, Function<Source, double[]> columns) {
    return formula.evaluate(rows, input -> columns.apply(sources.get(input)), ranking::model);
  }

  /** See {@link TreeModel#steps}. */
  int modelSteps() {
    return models.stream().mapToInt(TreeModel::steps).sum();
  }

  void addTo(Fingerprint fingerprint) {
    fingerprint.add(text);
    for (Source source : sources) {
      if (source instanceof Parameter(double value)) {
        fingerprint.add(Double.doubleToLongBits(value));
      }
    }
    numbers.forEach(number -> fingerprint.addTypeOf(number.field));
    models.forEach(model -> fingerprint.add(model.fingerprint()));
  }

  private static boolean isField(Formula.Input input) {
    return input.kind() == Formula.Input.Kind.FIELD
        || (input.kind() == Formula.Input.Kind.BARE && !PARTS.containsKey(input.name()));
  }

  private Source sourceOf(
      Formula.Input input, Map<String, Double> params, Query query, Schema schema) {
    if (isField(input)) {
      Field field = RequestBody.field(input.name(), schema);
      if (!field.type().isNumeric()) {
        throw RequestBody.badField(field.name(), "is not a number or a time; give it a boost");
      }
      boolean isSeenMissing = formula.seesMissing(formula.inputs().indexOf(input));
      numbers.add(new ListingNumber(field, query.ringOf(field, List.of()), isSeenMissing));
      return new OfListing(numbers.size() - 1);
    }
    Source part = input.kind() == Formula.Input.Kind.BARE ? PARTS.get(input.name()) : null;
    if (part != null) {
      return part;
    }
    Double value = params.get(input.name());
    if (value == null) {
      throw INVALID_REQUEST.because("params has no " + Json.excerpt(input.name()));
    }
    return new Parameter(value);
  }

  private static Map<String, Double> params(JsonNode given) {
    RequestBody.require(given.isObject(), "must be an object");
    if (given.size() > MAX_PARAMS) {
      throw TOO_LARGE.because("may hold up to " + MAX_PARAMS);
    }
    Map<String, Double> params = new HashMap<>();
    given.forEachEntry(
        (name, value) -> {
          if (!value.isNull()) {
            params.put(name, parameter(name, value));
          }
        });
    return params;
  }

  private static double parameter(String name, JsonNode value) {
    if (value.isBoolean()) {
      return value.booleanValue() ? 1 : 0;
    }
    OptionalLong micros = Times.epochMicros(value.stringValue(""));
    if (micros.isPresent()) {
      return scaled(micros.getAsLong(), MICROS_PLACES);
    }
    double number = value.isNumber() ? value.numberValue().doubleValue() : Double.NaN;
    if (!Double.isFinite(number)) {
      throw INVALID_REQUEST.because(
          Json.excerpt(name) + " must be a number, true, false or an RFC 3339 time");
    }
    return number + 0.0;
  }

  private static double scaled(long units, int places) {
    return units > -MAX_EXACT && units < MAX_EXACT
        ? units / (double) Math.powExact(10L, places)
        : BigDecimal.valueOf(units, places).doubleValue();
  }

  private static Map<String, Source> parts() {
    Map<String, Source> parts =
        new HashMap<>(
            Map.of("relevance", Sum.RELEVANCE, "boosts", Sum.BOOSTS, "similar", Sum.SIMILAR));
    Stream.of(Signal.values()).forEach(signal -> parts.put(signal.jsonName, new OfSignal(signal)));
    return parts;
  }
}
