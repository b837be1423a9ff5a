package tessera.cli.feed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.format.DateTimeFormatter.ISO_OFFSET_DATE_TIME;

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
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.client.Operation;
import tessera.index.Refusal;
import tessera.index.listing.Operations;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.NullNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.POJONode;
import tools.jackson.databind.node.StringNode;
import tools.jackson.databind.util.RawValue;

/** Makes listings of rows, by giving their values the schema's types. Any thread may use it. */
final class Listings {
  private static final Pattern DIGITS = Pattern.compile("-?\\d+");
  private static final Pattern RFC_3339 =
      Pattern.compile(
          "\\d{4}-\\d\\d-\\d\\d[Tt]\\d\\d:\\d\\d:\\d\\d(\\.\\d+)?([Zz]|[+-]\\d\\d:\\d\\d)");
  private static final Pattern COUNT = Pattern.compile("-?\\d{1,15}");

  private final Schema schema;
  private final Map<String, Conventions> conventions;
  private final @Nullable ZoneId zone;

  Listings(Schema schema, Map<String, Conventions> conventions, @Nullable ZoneId zone) {
    this.schema = schema;
    this.conventions = conventions;
    this.zone = zone;
  }

  /** A put that the cluster will accept, or throws {@link BadRow}. */
  Operation put(Row row) {
    ObjectNode members = row.members().get();
    for (Field field : schema.fields()) {
      JsonNode value = members.path(field.name());
      try {
        if (value.isString() || value.isPojo()) {
          members.set(field.name(), typed(field, value));
        }
      } catch (BadRow fault) {
        throw new BadRow("field \"" + field.name() + "\": " + fault.getMessage());
      }
    }
    if (!members.path(Names.ID).isString()) {
      throw new BadRow("has no id: a text or an integer, called id or named by --map NAME=id");
    }
    Operation put = Operation.put(members);
    try {
      Operations.parse(put.toString().getBytes(UTF_8), schema);
    } catch (Refusal refusal) {
      throw new BadRow(withoutLine(refusal.detail()));
    }
    return put;
  }

  /** A refusal counts the lines of a batch, which are not the file's. */
  static String withoutLine(String refusal) {
    return refusal.replaceFirst("^line 1: ", "");
  }

  /** The value is a string, or a number from JSON. */
  private JsonNode typed(Field field, JsonNode value) {
    String text =
        value instanceof POJONode number && number.getPojo() instanceof RawValue raw
            ? raw.rawValue().toString()
            : value.asString();
    if (field.type().isNumeric() && text.isBlank()) {
      return NullNode.getInstance();
    }
    return switch (field.type()) {
      case ID -> {
        if (!value.isString() && !DIGITS.matcher(text).matches()) {
          throw BadRow.value(text, "is a number that may have lost digits: write ids as text");
        }
        yield StringNode.valueOf(text);
      }
      case TEXT, KEYWORD -> value.isString() ? value : StringNode.valueOf(text);
      case DECIMAL, INTEGER, NUMBER -> value.isString() ? number(text, of(field)) : value;
      case TIME -> StringNode.valueOf(time(text, of(field)));
    };
  }

  private static JsonNode number(String text, Conventions written) {
    Numeral numeral = Numeral.parse(text).orElseThrow(() -> BadRow.value(text, "is not a number"));
    if (!numeral.currency().isEmpty() && !numeral.currency().equals(written.currency())) {
      throw BadRow.value(
          text,
          "is in a currency that other rows are not: convert it, or if all are, give --currency "
              + numeral.currency());
    }
    return JsonRows.number(
        meaning(text, numeral.readings(), written.mark(), "--decimal", "point or comma"));
  }

  private String time(String text, Conventions written) {
    if (RFC_3339.matcher(text).matches()) {
      return text;
    }
    if (COUNT.matcher(text).matches()) {
      long count = Long.parseLong(text);
      return switch (written.dates().orElse(DateStyle.DMY)) {
        case SECONDS -> Instant.ofEpochSecond(count).toString();
        case MILLIS -> Instant.ofEpochMilli(count).toString();
        case DMY, MDY ->
            throw BadRow.value(
                text, "is not a date: if it counts from 1970, give --dates seconds or millis");
      };
    }
    Moment moment =
        Moment.parse(text)
            .orElseThrow(
                () -> BadRow.value(text, "is not a date with a four-digit year, like 2026-01-31"));
    Optional<DateStyle> order =
        written.dates().filter(Set.of(DateStyle.DMY, DateStyle.MDY)::contains);
    LocalDate date = meaning(text, moment.readings(), order, "--dates", "dmy or mdy");
    LocalDateTime local = date.atTime(moment.time());
    ZoneOffset offset = moment.offset() != null ? moment.offset() : offsetAt(local, text);
    return ISO_OFFSET_DATE_TIME.format(local.atOffset(offset));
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
      String text, Map<K, V> readings, Optional<K> convention, String option, String choices) {
    if (convention.isEmpty()) {
      return Conventions.only(Set.copyOf(readings.values()))
          .orElseThrow(
              () ->
                  BadRow.value(
                      text,
                      "could mean any of %s: give %s %s"
                          .formatted(readings.values(), option, choices)));
    }
    V meaning = readings.get(convention.get());
    if (meaning == null) {
      String name = convention.get().name().toLowerCase(Locale.ROOT);
      throw BadRow.value(text, "does not fit the rest of the file, read as " + option + " " + name);
    }
    return meaning;
  }

  private Conventions of(Field field) {
    return Objects.requireNonNull(conventions.get(field.name()));
  }
}
