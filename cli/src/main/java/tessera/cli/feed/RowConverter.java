package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.client.Operation;
import tessera.client.Versions;
import tessera.index.Refusal;
import tessera.index.listing.OperationReader;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** Makes listings of rows, by giving their values the schema's types. Any thread may use it. */
final class RowConverter {
  private static final Pattern DIGITS = Pattern.compile("-?\\d+");
  private static final Pattern LONG_FRACTION = Pattern.compile("-?(?=.{17,24}$)\\d+\\.\\d+");
  private static final MathContext SURE_DIGITS = new MathContext(15);

  private final Schema schema;
  private final Map<String, Conventions> conventions;
  private final Predicate<String> holdsCurrencies;
  private final @Nullable ZoneId zone;
  private final @Nullable String currency;
  private final FieldMapping names;
  private final ImportMode mode;

  RowConverter(
      Schema schema,
      Map<String, Conventions> conventions,
      Predicate<String> holdsCurrencies,
      Dialect dialect,
      FieldMapping names,
      ImportMode mode) {
    this.schema = schema;
    this.conventions = conventions;
    this.holdsCurrencies = holdsCurrencies;
    this.zone = dialect.zone;
    this.currency = dialect.currency;
    this.names = names;
    this.mode = mode;
  }

  /** An operation that the cluster will accept, or throws {@link BadRow}. It changes the row. */
  Operation operation(RowDraft draft) {
    if (!draft.was().isEmpty() && !mode.patch) {
      throw new BadRow(
          "has " + MetadataMembers.WAS + ", so it is only part of a listing: give --patch");
    }
    ObjectNode row = draft.members();
    if (!mode.noVersions && names.changesValues()) {
      MetadataMembers.rename(row, names);
      MetadataMembers.heldIn(row)
          .map(held -> draft.ofHeld(held, schema, names))
          .ifPresent(this::convert);
    }
    Versions versions = MetadataMembers.take(row);
    convert(draft);
    JsonNode id = row.path(FieldMapping.ID);
    if (id.isContainer()) {
      throw BadRow.value(
          FieldMapping.ID, id.toString(), "is an object or a list, not a text or an integer");
    }
    if (!id.isString()) {
      throw new BadRow("has no id: a text or an integer, called id or named by --map NAME=id");
    }
    Operation operation = operation(id.asString(), draft, versions);
    try {
      var _ = OperationReader.parse(operation.toString().getBytes(UTF_8), schema);
    } catch (Refusal refusal) {
      throw new BadRow(withoutLine(refusal.detail()));
    }
    return draft.was().isEmpty() ? operation : operation.onlyIfStored(draft.was());
  }

  /** Splits and types its values. */
  private void convert(RowDraft draft) {
    ObjectNode row = draft.members();
    names
        .separators()
        .forEach(
            (field, separator) ->
                draft.locate(
                    field, schema, (holder, name) -> split(holder, name, field, separator)));
    MixedUnitsCheck.forEach(holdsCurrencies, row, names, this::requireCurrency);
    for (Field field : schema.fields()) {
      JsonNode value = draft.toRead(field);
      try {
        if (field.type() == FieldType.ATTRIBUTES && value instanceof ObjectNode attributes) {
          numbersToText(attributes);
        } else if (field.type() == FieldType.VECTOR && value.isArray()) {
          row.set(field.name(), ParsedVector.parse(value));
        } else if (value.isString()
            || value.isPojo()
            || (value.isArray() && field.type() == FieldType.POINT)) {
          row.set(field.name(), typed(field, value));
        } else if (value instanceof ArrayNode list) {
          numbersToText(list);
        }
      } catch (BadRow fault) {
        throw fault.in(field.name());
      }
    }
  }

  private Operation operation(String id, RowDraft draft, @Nullable Versions versions) {
    ObjectNode row = draft.members();
    if (versions != null && !mode.noVersions) {
      if (mode.patch) {
        throw new BadRow(
            "has versions, which are for a whole listing: give --no-versions to patch");
      }
      return Operation.restore(row, versions, draft.misfits());
    }
    return (mode.patch ? Operation.patch(id, row) : Operation.put(row))
        .withMisfits(draft.onlyStored(names));
  }

  /** A row's own currency must be the one that was chosen, or else one that the numbers bear. */
  private void requireCurrency(String column, String own) {
    List<String> expected =
        currency != null
            ? List.of(currency)
            : conventions.values().stream()
                .map(Conventions::currency)
                .filter(sign -> !sign.isEmpty())
                .toList();
    if (!expected.isEmpty()
        && (currency != null || Currencies.isName(own))
        && expected.stream().noneMatch(sign -> MixedUnitsCheck.agree(sign, own))) {
      throw BadRow.value(
          column, own, "is not the prices' currency, " + expected.getFirst() + ": convert the row");
    }
  }

  private void split(ObjectNode holder, String name, String field, ListSplitter splitter) {
    JsonNode value = holder.path(name);
    if (value instanceof ObjectNode object) {
      List.copyOf(object.propertyNames()).forEach(inner -> split(object, inner, field, splitter));
    } else if (value.isString() || value.isArray()) {
      ArrayNode list = holder.putArray(name);
      for (JsonNode element : value.isArray() ? value : List.of(value)) {
        if (!element.isString()) {
          list.add(element);
          continue;
        }
        try {
          splitter.split(element.asString().strip()).stream()
              .filter(part -> !names.isNull(part))
              .forEach(list::add);
        } catch (BadRow fault) {
          throw fault.in(field);
        }
      }
    }
  }

  private static void numbersToText(ArrayNode list) {
    for (int i = 0; i < list.size(); i++) {
      if (list.get(i).isPojo() || list.get(i).isNumber()) {
        list.set(i, JsonValues.text(list.get(i)));
      }
    }
  }

  private static void numbersToText(ObjectNode attributes) {
    for (Map.Entry<String, JsonNode> attribute : attributes.properties()) {
      JsonNode value = attribute.getValue();
      if (value instanceof ArrayNode list) {
        numbersToText(list);
      } else if (value.isPojo() || value.isNumber() || value.isBoolean()) {
        attribute.setValue(StringNode.valueOf(JsonValues.text(value)));
      }
    }
  }

  /** A refusal counts the lines of a batch, which are not the file's. */
  static String withoutLine(String refusal) {
    return refusal.replaceFirst("^line \\d+: ", "");
  }

  /** The value is a string, a number from JSON, or a point's list. */
  private JsonNode typed(Field field, JsonNode value) {
    String text = JsonValues.text(value);
    return switch (field.type()) {
      case ID -> {
        if (!value.isString() && !DIGITS.matcher(text).matches()) {
          throw BadRow.value(text, "is a number that may have lost digits: write ids as text");
        }
        yield StringNode.valueOf(text);
      }
      case TEXT, KEYWORD -> value.isString() ? value : StringNode.valueOf(text);
      case DECIMAL, INTEGER, NUMBER ->
          JsonValues.number(
              withoutFloatError(value.isString() ? number(text, field) : text, field));
      case TIME -> StringNode.valueOf(time(text, field));
      case BOOLEAN -> BooleanNode.valueOf(flag(text));
      case ATTRIBUTES -> value;
      case VECTOR -> ParsedVector.parse(value);
      case POINT -> ParsedPoint.parse(value).meaning(of(field), field.name());
    };
  }

  private static boolean flag(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0" -> false;
      default -> throw BadRow.value(text, "is not true or false, yes or no, 1 or 0");
    };
  }

  private String number(String text, Field field) {
    Conventions written = of(field);
    ParsedNumber numeral =
        ParsedNumber.parse(text).orElseThrow(() -> BadRow.value(text, "is not a number"));
    if (!numeral.currency().isEmpty() && !numeral.currency().equals(written.currency())) {
      throw BadRow.value(
          text,
          "is in a currency that other rows are not: convert it, or if all are, give --currency "
              + numeral.currency());
    }
    String json =
        meaning(text, numeral.readings(), written.mark(), "--decimal", "point or comma", field);
    if (ParsedNumber.hasThreePlaces(json) && !written.mayHaveThreePlaces()) {
      return meaning(
          text, numeral.readings(), Optional.empty(), "--decimal", "point or comma", field);
    }
    return json;
  }

  /**
   * A program that counts in floats writes 19.99 as 19.990000000000002. A float has 15 sure digits.
   */
  private static String withoutFloatError(String json, Field field) {
    if (field.type() == FieldType.NUMBER || !LONG_FRACTION.matcher(json).matches()) {
      return json;
    }
    BigDecimal exact = new BigDecimal(json);
    BigDecimal sure = exact.round(SURE_DIGITS);
    boolean isFloatError =
        exact.stripTrailingZeros().scale() > field.places()
            && sure.scale() > field.places()
            && sure.stripTrailingZeros().scale() <= field.places();
    return isFloatError ? sure.stripTrailingZeros().toPlainString() : json;
  }

  private String time(String text, Field field) {
    Conventions written = of(field);
    if (ParsedDate.isRfc3339(text)) {
      return text;
    }
    if (ParsedDate.isCount(text)) {
      return written
          .dates()
          .filter(Set.of(DateStyle.SECONDS, DateStyle.MILLIS)::contains)
          .map(unit -> counted(text, unit))
          .orElseThrow(() -> withoutUnit(text, field));
    }
    ParsedDate moment =
        ParsedDate.parse(text)
            .orElseThrow(
                () -> BadRow.value(text, "is not a date with a four-digit year, like 2026-01-31"));
    Optional<DateStyle> order =
        written.dates().filter(Set.of(DateStyle.DMY, DateStyle.MDY)::contains);
    LocalDate date = meaning(text, moment.readings(), order, "--dates", "dmy or mdy", field);
    LocalDateTime local = date.atTime(moment.time());
    ZoneOffset offset = moment.offset() != null ? moment.offset() : offsetAt(local, text);
    return ISO_OFFSET_DATE_TIME.format(local.atOffset(offset));
  }

  private static String counted(String text, DateStyle unit) {
    long count = Long.parseLong(text);
    return (unit == DateStyle.SECONDS ? Instant.ofEpochSecond(count) : Instant.ofEpochMilli(count))
        .toString();
  }

  /** The option would apply to the whole column, so it is advised only if it suits all of that. */
  private BadRow withoutUnit(String count, Field field) {
    return BadRow.value(
        count,
        of(field)
            .likelyUnit()
            .map(
                unit ->
                    "is not a date: if it means %s, give --dates %s=%s"
                        .formatted(
                            counted(count, unit),
                            field.name(),
                            unit.name().toLowerCase(Locale.ROOT)))
            .orElse(
                "is not a date, and its column does not seem to count from 1970 in one unit: write it like 2026-01-31"));
  }

  private ZoneOffset offsetAt(LocalDateTime local, String text) {
    if (zone == null) {
      throw BadRow.value(text, "has no time zone: give --time-zone, such as UTC or Europe/Berlin");
    }
    List<ZoneOffset> offsets = zone.getRules().getValidOffsets(local);
    if (offsets.size() != 1) {
      throw BadRow.value(text, "falls in a change of the clocks in " + zone + ": add its offset");
    }
    return offsets.getFirst();
  }

  /** The reading by the file's convention, or without one, the only reading that there is. */
  private static <K extends Enum<K>, V> V meaning(
      String text,
      Map<K, V> readings,
      Optional<K> convention,
      String option,
      String choices,
      Field field) {
    if (convention.isEmpty()) {
      return Conventions.only(Set.copyOf(readings.values()))
          .orElseThrow(
              () ->
                  BadRow.value(
                      text,
                      "could mean any of %s: give %s %s, or for this field alone, %s %s=%s"
                          .formatted(
                              readings.values(), option, choices, option, field.name(), choices)));
    }
    V meaning = readings.get(convention.get());
    if (meaning == null) {
      String name = convention.get().name().toLowerCase(Locale.ROOT);
      throw BadRow.value(
          text,
          "does not fit the rest of the file, read as "
              + option
              + " "
              + name
              + ": a field may have its own, as in "
              + option
              + " "
              + field.name()
              + "="
              + choices);
    }
    return meaning;
  }

  private Conventions of(Field field) {
    return Objects.requireNonNull(conventions.get(field.name()));
  }
}
