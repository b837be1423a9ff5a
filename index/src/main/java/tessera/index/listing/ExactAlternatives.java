package tessera.index.listing;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.index.Json;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;

/**
 * The {@link ExactFilter}s among the alternatives of any filter, once its lists and its {@code
 * $or}s are multiplied out. They are counted before any is made.
 */
public final class ExactAlternatives {
  /** The most values that they may have in all, and the most characters in those. */
  private static final int MAX_VALUES = 100_000;

  private static final int MAX_CHARS = 2 << 20;

  /** It is past every limit, and two of it multiply without overflow. */
  private static final long VERY_MANY = 1 << 30;

  private static final JsonNode EXISTS = Json.MAPPER.createObjectNode().put("exists", true);
  private static final ExactAlternatives NONE = new ExactAlternatives(0, 0, 0, List::of);
  private static final ExactAlternatives ALWAYS = of(List.of());

  private final long count;
  private final long values;
  private final long chars;
  private final Supplier<List<List<ExactValue>>> maker;

  private ExactAlternatives(
      long count, long values, long chars, Supplier<List<List<ExactValue>>> maker) {
    this.count = Math.min(count, VERY_MANY);
    this.values = Math.min(values, VERY_MANY);
    this.chars = Math.min(chars, VERY_MANY);
    this.maker = maker;
  }

  /** Those of filters that must all hold. Throws {@code too_large} if they are too many. */
  public static List<ExactFilter> in(List<JsonNode> filters, Schema schema) {
    ExactAlternatives all = every(filters.stream().map(filter -> of(filter, schema)));
    if (Math.max(all.count, all.values) > MAX_VALUES || all.chars > MAX_CHARS) {
      throw TOO_LARGE.because(
          "with a version or \"forget\", the combinations of its lists may have up to %d values, of %d characters in all; split a list"
              .formatted(MAX_VALUES, MAX_CHARS));
    }
    return all.maker.get().stream().map(ExactFilter::of).toList();
  }

  private static ExactAlternatives of(JsonNode filter, Schema schema) {
    return every(filter.propertyStream().map(it -> of(it.getKey(), it.getValue(), schema)));
  }

  private static ExactAlternatives of(String name, JsonNode wanted, Schema schema) {
    if (name.equals("$and")) {
      return every(wanted.valueStream().map(part -> of(part, schema)));
    } else if (name.equals("$or")) {
      return any(wanted.valueStream().map(part -> of(part, schema)));
    } else if (name.equals("id") && wanted.equals(EXISTS)) {
      return ALWAYS;
    } else if (wanted.isArray()) {
      return any(wanted.valueStream().map(value -> ofOne(name, value, schema)));
    }
    return wanted.path("all").isEmpty()
        ? ofOne(name, wanted, schema)
        : every(wanted.path("all").valueStream().map(value -> ofOne(name, value, schema)));
  }

  private static ExactAlternatives ofOne(String name, JsonNode given, Schema schema) {
    return ExactValue.of(name, given, schema).map(value -> of(List.of(value))).orElse(NONE);
  }

  private static ExactAlternatives of(List<ExactValue> values) {
    long chars = values.stream().mapToLong(ExactValue::chars).sum();
    return new ExactAlternatives(1, values.size(), chars, () -> List.of(values));
  }

  private static ExactAlternatives any(Stream<ExactAlternatives> choices) {
    List<ExactAlternatives> all = choices.toList();
    return new ExactAlternatives(
        all.stream().mapToLong(each -> each.count).sum(),
        all.stream().mapToLong(each -> each.values).sum(),
        all.stream().mapToLong(each -> each.chars).sum(),
        () -> all.stream().flatMap(each -> each.maker.get().stream()).toList());
  }

  private static ExactAlternatives every(Stream<ExactAlternatives> conditions) {
    return conditions.reduce(ALWAYS, ExactAlternatives::and);
  }

  private ExactAlternatives and(ExactAlternatives other) {
    if (count == 0 || other.count == 0) {
      return NONE;
    }
    return new ExactAlternatives(
        count * other.count,
        values * other.count + other.values * count,
        chars * other.count + other.chars * count,
        () -> pairs(maker.get(), other.maker.get()));
  }

  private static List<List<ExactValue>> pairs(
      List<List<ExactValue>> some, List<List<ExactValue>> others) {
    return some.stream()
        .flatMap(
            one -> others.stream().map(it -> Stream.concat(one.stream(), it.stream()).toList()))
        .toList();
  }
}
