package tessera.index.listing;

import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.BooleanNode;
import tools.jackson.databind.node.LongNode;
import tools.jackson.databind.node.StringNode;

/** One value of an id, a keyword, an attribute, an integer or a boolean, in its one spelling. */
public record ExactValue(String name, JsonNode json) implements Comparable<ExactValue> {
  private static final int GROUPS_OF_ATTRIBUTES = 64;

  private static final Pattern OF_OTHER_TYPE = Pattern.compile("true|false|0|-?[1-9]\\d{0,18}");

  private static final Comparator<ExactValue> ORDER =
      Comparator.comparing(ExactValue::name).thenComparing(value -> value.json.asString());

  /** Empty unless it is one that the field can have and be looked up by. */
  static Optional<ExactValue> of(String name, JsonNode given, Schema schema) {
    return schema
        .field(name)
        .filter(field -> field.type() != FieldType.ATTRIBUTES)
        .or(() -> Attributes.resolve(name, schema))
        .flatMap(field -> spelling(given, field))
        .map(json -> new ExactValue(name, json));
  }

  /** Empty unless a field of some type could have it. */
  static Optional<ExactValue> asStored(String name, JsonNode json) {
    if (json.isIntegralNumber() && json.canConvertToLong()) {
      return Optional.of(new ExactValue(name, LongNode.valueOf(json.longValue())));
    }
    return json.isString() || json.isBoolean()
        ? Optional.of(new ExactValue(name, json))
        : Optional.empty();
  }

  private static Optional<JsonNode> spelling(JsonNode value, Field field) {
    return switch (field.type()) {
      case ID ->
          value.isString() || value.isIntegralNumber()
              ? Optional.of(StringNode.valueOf(value.asString()))
              : Optional.empty();
      case KEYWORD, ATTRIBUTES -> Optional.of(value).filter(JsonNode::isString);
      case BOOLEAN -> Optional.of(value).filter(JsonNode::isBoolean);
      case INTEGER -> {
        OptionalLong least =
            value.isNumber() ? field.lowerBound(value, true) : OptionalLong.empty();
        yield least.isPresent() && least.equals(field.upperBound(value, true))
            ? Optional.of(LongNode.valueOf(least.getAsLong()))
            : Optional.empty();
      }
      case TEXT, DECIMAL, NUMBER, TIME, POINT, VECTOR -> Optional.empty();
    };
  }

  /**
   * Those that a listing has in a field of the schema, or in its attributes. The field may have had
   * another type when a filter was remembered, so 11 is also "11".
   */
  public static Stream<ExactValue> allOf(Listing listing, Field field) {
    Stream<ExactValue> own = ownOf(listing, field);
    return field.type() == FieldType.ID || field.type() == FieldType.ATTRIBUTES
        ? own
        : own.flatMap(value -> Stream.concat(Stream.of(value), value.ofOtherType().stream()));
  }

  private Optional<ExactValue> ofOtherType() {
    String text = json.asString();
    if (!json.isString()) {
      return Optional.of(ofString(name, text));
    }
    return OF_OTHER_TYPE.matcher(text).matches()
        ? asStored(name, Json.MAPPER.readTree(text))
        : Optional.empty();
  }

  private static Stream<ExactValue> ownOf(Listing listing, Field field) {
    String name = field.name();
    return switch (field.type()) {
      case ID, KEYWORD, TEXT -> listing.strings(field).stream().map(it -> ofString(name, it));
      case ATTRIBUTES ->
          listing.keywords(field).stream()
              .flatMap(keyword -> Attributes.nameAndValueIn(keyword).stream())
              .map(it -> ofString(name + '.' + it.getKey(), it.getValue()));
      case INTEGER, DECIMAL, NUMBER ->
          listing.number(field).stream()
              .flatMap(sortable -> field.wholeNumberOf(sortable).stream())
              .mapToObj(it -> new ExactValue(name, LongNode.valueOf(it)));
      case BOOLEAN ->
          listing.number(field).stream()
              .mapToObj(it -> new ExactValue(name, BooleanNode.valueOf(it != 0)));
      case TIME, POINT, VECTOR -> Stream.empty();
    };
  }

  private static ExactValue ofString(String name, String value) {
    return new ExactValue(name, StringNode.valueOf(value));
  }

  /** The name of the schema's field that holds the values of a {@link #group}. */
  public static String fieldOf(String group) {
    int dot = group.indexOf('.');
    return dot < 0 ? group : group.substring(0, dot);
  }

  /**
   * Its field's name. Attributes may have any number of names, and so fall into a few groups by a
   * hash of theirs. It is stored.
   */
  public String group() {
    return name.indexOf('.') < 0
        ? name
        : fieldOf(name) + '.' + Math.floorMod(name.hashCode(), GROUPS_OF_ATTRIBUTES);
  }

  /** About the length of its JSON. */
  public long chars() {
    return (long) name.length() + json.asString().length();
  }

  @Override
  public int compareTo(ExactValue other) {
    return ORDER.compare(this, other);
  }
}
