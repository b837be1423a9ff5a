package tessera.cli.feed;

import com.ibm.icu.text.Normalizer2;
import java.io.IOException;
import java.time.Instant;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.DateStyle;
import tessera.cli.feed.Dialect.DecimalMark;
import tessera.cli.feed.Dialect.PointOrder;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Which field a column or a member is for, and what the options say of that field. */
final class FieldMapping {
  private static final Normalizer2 CASE_FOLDING = Normalizer2.getNFKCCasefoldInstance();

  static final String ID = "id";

  /** The field of a column that is not imported. */
  static final String DROPPED = "";

  private static final Set<String> MONGO_TYPES =
      Set.of("$oid", "$date", "$numberInt", "$numberLong", "$numberDouble", "$numberDecimal");
  private static final Set<FieldType> AMOUNTS =
      Set.of(FieldType.DECIMAL, FieldType.INTEGER, FieldType.NUMBER);
  static final Pattern JSON_NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][+-]?\\d+)?");
  private static final int MAX_REMEMBERED = 1000;

  private final Schema schema;
  private final @Nullable List<String> nulls;
  private final Map<String, String> fieldsByLooseName = new HashMap<>();
  private final Map<String, String> renamesByLooseName = new HashMap<>();
  private final Map<String, String> unmetByLooseName = new ConcurrentHashMap<>();
  private final Map<String, ListSplitter> separators = new LinkedHashMap<>();
  private final Map<String, MixedUnitsCheck.Column> denominations = new ConcurrentHashMap<>();
  private final Map<String, DecimalMark> decimalMarks;
  private final Map<String, DateStyle> dateStyles;
  private final Map<String, PointOrder> pointOrders;
  private final boolean trustsCodes;
  private final Map<String, String> remembered = new ConcurrentHashMap<>();

  FieldMapping(Schema schema, Dialect dialect) throws IOException {
    this.schema = schema;
    this.nulls = dialect.nulls;
    schema.fields().forEach(field -> fieldsByLooseName.put(loose(field.name()), field.name()));
    for (String rename : dialect.renames) {
      String[] pair = pair(rename, "--map", "COLUMN=FIELD");
      if (renamesByLooseName.put(loose(pair[0]), pair[1]) != null) {
        throw new IOException("--map names " + pair[0] + " twice, and a column has one field");
      }
      unmetByLooseName.put(loose(pair[0]), pair[0]);
    }
    Map<String, String> patterns = new LinkedHashMap<>();
    for (String split : dialect.splits) {
      String[] pair = pair(split, "--split", "FIELD=SEPARATOR");
      String field = fieldOf(pair[0]);
      FieldType type = schema.field(field).map(Field::type).orElse(FieldType.TEXT);
      if (pair[1].isEmpty() || type == FieldType.ID || type.isNumeric()) {
        throw new IOException(
            "--split needs a field of text or keywords and a separator, such as 'tags=|'");
      }
      String separator = pair[1].equals("\\n") ? "\\R" : Pattern.quote(pair[1]);
      patterns.merge(field, separator, (a, b) -> a + "|" + b);
    }
    patterns.forEach(
        (field, pattern) -> separators.put(field, new ListSplitter(pattern, dialect.backslashes)));
    Set<FieldType> withMarks = EnumSet.of(FieldType.POINT);
    withMarks.addAll(AMOUNTS);
    decimalMarks = choices("--decimal", dialect.decimalMarks, DecimalMark.class, withMarks);
    pointOrders =
        choices("--points", dialect.pointOrders, PointOrder.class, Set.of(FieldType.POINT));
    dateStyles = choices("--dates", dialect.dateStyles, DateStyle.class, Set.of(FieldType.TIME));
    trustsCodes = dialect.trustsCodes;
  }

  /** By field, from options that each name one field of some types, or else stand for the rest. */
  private <T extends Enum<T>> Map<String, T> choices(
      String option, List<String> given, Class<T> kind, Set<FieldType> types) throws IOException {
    List<String> fields =
        schema.fields().stream()
            .filter(own -> types.contains(own.type()))
            .map(Field::name)
            .toList();
    Map<String, T> byField = new HashMap<>();
    for (String text : given) {
      int equals = text.lastIndexOf('=');
      T choice;
      try {
        choice = Enum.valueOf(kind, text.substring(equals + 1).toUpperCase(Locale.ROOT));
      } catch (IllegalArgumentException unknown) {
        String all = EnumSet.allOf(kind).toString().toLowerCase(Locale.ROOT);
        throw new IOException(option + " takes one of " + all + ", not " + text);
      }
      if (equals < 0) {
        fields.forEach(field -> byField.putIfAbsent(field, choice));
      } else if (fields.contains(resolve(text.substring(0, equals)))) {
        byField.put(resolve(text.substring(0, equals)), choice);
      } else {
        throw new IOException(option + " " + text + " names none of the fields " + fields);
      }
    }
    return byField;
  }

  Optional<DecimalMark> decimalMarkOf(Field field) {
    return Optional.ofNullable(decimalMarks.get(field.name()));
  }

  Optional<DateStyle> dateStyleOf(Field field) {
    return Optional.ofNullable(dateStyles.get(field.name()));
  }

  Optional<PointOrder> pointOrderOf(Field field) {
    return Optional.ofNullable(pointOrders.get(field.name()));
  }

  /** Whether a field holds codes, and the user has not vouched for them. */
  boolean checksCodesIn(Field field) {
    return !trustsCodes && field.type() != FieldType.TEXT && !field.type().isNumeric();
  }

  /** The field of numbers that a column is for. */
  Optional<String> amountIn(String column) {
    return Optional.of(resolve(column)).filter(amounts()::contains);
  }

  List<String> amounts() {
    return schema.fields().stream()
        .filter(own -> AMOUNTS.contains(own.type()))
        .map(Field::name)
        .toList();
  }

  MixedUnitsCheck.Column denominationIn(String column) {
    MixedUnitsCheck.Column known = denominations.get(column);
    if (known == null) {
      known = MixedUnitsCheck.columnOf(column, this);
      if (denominations.size() < MAX_REMEMBERED) {
        denominations.put(column, known);
      }
    }
    return known;
  }

  /** The field that says what a listing is: the first text field, or else the id. */
  static String titleOf(Schema schema) {
    return schema.fields().stream()
        .filter(field -> field.type() == FieldType.TEXT)
        .min(Comparator.comparing(field -> !field.headline()))
        .map(Field::name)
        .orElse(ID);
  }

  static boolean areAlike(String one, String other) {
    return loose(one).equals(loose(other));
  }

  /** What separates the values of each field that {@code --split} names. */
  Map<String, ListSplitter> separators() {
    return separators;
  }

  /** Whether an export is to be imported other than as it stands. */
  boolean changesValues() {
    return hasRenames() || !separators.isEmpty() || nulls != null;
  }

  /** An object's members under their fields' names, or throws {@link BadRow}. */
  ObjectNode byField(JsonNode object) {
    ObjectNode members = JsonNodeFactory.instance.objectNode();
    boolean isVerbatim = object.has(MetadataMembers.VERBATIM);
    List<String> misfits = MetadataMembers.misfitsOf(object);
    for (Map.Entry<String, JsonNode> member : object.properties()) {
      String name = member.getKey();
      String field = fieldOf(name);
      // Beside "price", a member "Price" is another.
      if (!field.equals(name) && (isVerbatim || object.has(field))) {
        field = exactFieldOf(name);
      }
      boolean dropped = field.equals(DROPPED) && !name.isEmpty();
      JsonNode value =
          misfits.contains(name)
              ? member.getValue()
              : withNulls(
                  isVerbatim && !isIndexed(field)
                      ? member.getValue()
                      : plain(member.getValue(), field),
                  field);
      if (!dropped && members.replace(field, value) != null) {
        throw new BadRow("has two members for the field " + field + ": drop one with --map NAME=");
      }
    }
    if (!misfits.isEmpty()) {
      misfits.stream()
          .map(this::exactFieldOf)
          .forEach(members.putArray(MetadataMembers.MISFITS)::add);
    }
    return members;
  }

  /** Case, spaces, {@code _} and {@code -} do not count. An unknown name stands for itself. */
  String fieldOf(String column) {
    String field = remembered.get(column);
    if (field == null) {
      unmetByLooseName.remove(loose(column));
      field = resolve(column);
      if (remembered.size() < MAX_REMEMBERED) {
        remembered.put(column, field);
      }
    }
    return field;
  }

  private String resolve(String column) {
    return spelt(renamesByLooseName.getOrDefault(loose(column), column));
  }

  /** A field's name, also where it stands before an attribute's, as the schema spells it. */
  private String spelt(String name) {
    String field = isIndexed(name) ? name : fieldsByLooseName.get(loose(name));
    int dot = name.indexOf('.');
    if (field != null || dot < 0) {
      return field != null ? field : name;
    }
    String attribute = spelt(name.substring(0, dot)) + name.substring(dot);
    return isAttribute(attribute) ? attribute : name;
  }

  /**
   * A column that in anybody's table but an export would be for a field, which has no column of its
   * own. An export with such a member says that it is one by {@link MetadataMembers#VERBATIM}.
   */
  Optional<String> doubtfulAmong(List<String> columns) {
    return columns.stream()
        .filter(column -> !isIndexed(column) && !isRenamed(column))
        .filter(
            column -> {
              String meant = fieldOf(column);
              String field = isAttribute(meant) ? meant.substring(0, meant.indexOf('.')) : meant;
              return isIndexed(field) && !columns.contains(field);
            })
        .findFirst();
  }

  /** Only {@code --map} makes it another. */
  String exactFieldOf(String column) {
    return isRenamed(column) ? fieldOf(column) : column;
  }

  /** The names that would make a column a field's, as {@link #loose} gives them. */
  Set<String> known() {
    Set<String> known = new HashSet<>(fieldsByLooseName.keySet());
    known.addAll(renamesByLooseName.keySet());
    return known;
  }

  boolean hasRenames() {
    return !renamesByLooseName.isEmpty();
  }

  boolean isAttribute(String field) {
    return Attributes.resolve(field, schema).isPresent();
  }

  boolean isRenamedTo(String field) {
    return renamesByLooseName.containsValue(field);
  }

  /** Whether one of the first columns that have been met is for just this field or attribute. */
  boolean hasColumnFor(String field) {
    return remembered.containsValue(field);
  }

  boolean isRenamed(String column) {
    return renamesByLooseName.containsKey(loose(column));
  }

  boolean isIndexed(String field) {
    return schema.field(field).isPresent();
  }

  /** Whether {@code --null} was given. */
  boolean hasNulls() {
    return nulls != null;
  }

  /** Whether {@code --null} names it. */
  boolean isNull(String text) {
    return nulls != null && !text.isBlank() && nulls.contains(text.strip());
  }

  /** The columns that {@code --map} names, and that have not been met. */
  List<String> unmet() {
    return List.copyOf(unmetByLooseName.values());
  }

  /**
   * Applies {@code --null} at any depth, and may change the value. A list outside the schema keeps
   * a null in the place, which may have a meaning there.
   */
  JsonNode withNulls(JsonNode value, String field) {
    if (nulls == null || MetadataMembers.isCarried(field)) {
      return value;
    }
    if (value instanceof ObjectNode object) {
      object
          .properties()
          .removeIf(own -> !own.getValue().isNull() && withNulls(own.getValue(), field).isNull());
    } else if (value instanceof ArrayNode list && !list.isEmpty()) {
      boolean keepsPlaces = !isIndexed(field) && !isAttribute(field);
      List<JsonNode> elements = list.valueStream().toList();
      list.removeAll();
      for (JsonNode element : elements) {
        if (element.isNull() || !withNulls(element, field).isNull()) {
          list.add(element);
        } else if (keepsPlaces) {
          list.addNull();
        }
      }
      return list.isEmpty() ? list.nullNode() : list;
    }
    return value.isString() && isNull(value.asString())
        ? JsonNodeFactory.instance.nullNode()
        : value;
  }

  /** The value of a field or an attribute without its wrappers. It may change the value. */
  private JsonNode plain(JsonNode value, String name) {
    if (!value.isContainer()) {
      return value;
    }
    FieldType type = schema.field(name).map(Field::type).orElse(null);
    if (type == null) {
      return isAttribute(name) ? plain(value, FieldType.KEYWORD) : value;
    }
    if (type != FieldType.ATTRIBUTES) {
      return plain(value, type);
    }
    value.properties().forEach(own -> own.setValue(plain(own.getValue(), FieldType.KEYWORD)));
    return value;
  }

  /**
   * MongoDB's exports give a value's type as an object around it, such as {@code {"$oid": ...}}.
   * Each element of a list has its own.
   */
  private JsonNode plain(JsonNode value, FieldType type) {
    if (value instanceof ArrayNode list) {
      for (int i = 0; i < list.size(); i++) {
        list.set(i, plain(list.get(i), type));
      }
      return list;
    }
    if (!value.isObject() || value.size() != 1 || !MONGO_TYPES.containsAll(value.propertyNames())) {
      return value;
    }
    JsonNode inner = plain(value.iterator().next(), type);
    String text = JsonValues.text(inner);
    if (value.has("$date") && ParsedDate.isCount(text) && !isNull(text) && type == FieldType.TIME) {
      return JsonNodeFactory.instance.stringNode(
          Instant.ofEpochMilli(Long.parseLong(text)).toString());
    }
    // Such a number is in quotes, but is not written as the file's other numbers in text are.
    boolean isNumber =
        inner.isString()
            && value.propertyNames().stream().allMatch(name -> name.startsWith("$number"))
            && (AMOUNTS.contains(type) || type == FieldType.POINT)
            && !isNull(inner.asString())
            && JSON_NUMBER.matcher(inner.asString()).matches();
    return isNumber ? JsonValues.number(inner.asString()) : inner;
  }

  private static String[] pair(String text, String option, String form) throws IOException {
    String[] pair = text.split("=", 2);
    if (pair.length < 2) {
      throw new IOException(option + " takes " + form + ", not " + text);
    }
    return pair;
  }

  /** A name without what does not count in it. */
  static String loose(String name) {
    // Turkish has its own pairs, I and ı, İ and i.
    String plain = CASE_FOLDING.normalize(name).replace("i\u0307", "i").replace('ı', 'i');
    var kept = new StringBuilder(plain.length());
    for (int i = 0; i < plain.length(); i++) {
      char next = plain.charAt(i);
      if (next != '_' && next != '-' && !Character.isWhitespace(next)) {
        kept.append(next);
      }
    }
    return kept.toString();
  }
}
