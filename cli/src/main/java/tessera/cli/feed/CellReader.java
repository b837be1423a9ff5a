package tessera.cli.feed;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.cli.feed.Dialect.Apostrophes;
import tessera.cli.feed.Dialect.Backslashes;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.node.StringNode;

/** What a table's cells mean: text, a list, or no value. Any thread may use it. */
final class CellReader {
  /** The elided century of {@code '47} or {@code '65-70}. */
  private static final Pattern YEAR = Pattern.compile("'\\d\\d([-/]'?\\d\\d)?");

  /** One integer in brackets, or integers or quoted texts with no commas, as NumPy prints them. */
  private static final Pattern NEARLY_LIST =
      Pattern.compile("(?s)\\[\\s*+(\\d[\\d\\s]*+|[\"'].*[\"']\\s*+)]");

  private static final ObjectReader LISTS =
      Json.MAPPER.reader().with(JsonReadFeature.ALLOW_SINGLE_QUOTES);

  /** In a keyword these may be a version or a size. */
  private static final Pattern FLOAT_ID = Pattern.compile("\\d+[.,]0+|\\d{1,3}(,\\d{3})+");

  private final Schema schema;
  private final FieldMapping names;
  private final @Nullable Backslashes backslashes;
  private final Set<String> split;
  private final boolean isExport;
  private final boolean isTyped;

  /** An earlier release's export of some fields looks like this too. */
  private final boolean isQuotedByAnother;

  private final boolean mayBeResavedExport;
  private final @Nullable Apostrophes apostrophes;
  private final @Nullable List<String> nulls;

  CellReader(
      TableHeader header, boolean isExport, Dialect dialect, Schema schema, FieldMapping names) {
    this.names = names;
    this.split = names.separators().keySet();
    this.backslashes =
        dialect.backslashes == null && isExport ? Backslashes.KEEP : dialect.backslashes;
    this.schema = schema;
    this.isExport = isExport;
    this.isTyped = header.look() == TableHeader.Look.EXPORT;
    this.isQuotedByAnother = header.look() == TableHeader.Look.QUOTED && !isExport;
    this.mayBeResavedExport = header.hasColumnsOf(schema) || isQuotedByAnother;
    this.apostrophes =
        dialect.apostrophes == null && isExport ? Apostrophes.STRIP : dialect.apostrophes;
    this.nulls = dialect.nulls == null && isExport ? List.of() : dialect.nulls;
  }

  /** Sets the field to what a cell that is not blank holds, or throws {@link BadRow}. */
  void read(String cell, boolean quoted, String column, String name, ObjectNode members) {
    Field field =
        schema
            .field(name)
            .or(() -> isExport ? Optional.empty() : Attributes.resolve(name, schema))
            .orElse(null);
    boolean isNumeric = field != null && field.type().isNumeric();
    String text = (isExport ? cell : Cells.withoutTextFormula(cell)).strip();
    if (text.isEmpty()) {
      return;
    }
    // A database puts the text NULL in quotes, but so does a program that quotes every cell.
    boolean isMarker = Cells.NULLS.contains(text);
    Optional<JsonNode> misfit = Cells.misfitIn(text);
    if (misfit.isPresent()) {
      members.set(name, misfit.get()).withArrayProperty(MetadataMembers.MISFITS).add(name);
    } else if (text.startsWith("'") && isGuard(cell, name, isNumeric)) {
      members.put(name, unescaped(cell.substring(cell.indexOf('\'') + 1), column, name));
      requireNoEscapes(members.get(name), name);
    } else if (nulls == null ? isMarker && (!quoted || isNumeric) : nulls.contains(text)) {
      members.putNull(name);
    } else {
      String plain =
          backslashes != null && backslashes != Backslashes.KEEP
              ? unescaped(Cells.withoutTextFormula(cell), column, name).strip()
              : text;
      if (nulls == null && field != null && plain.equals(text)) {
        Cells.requireValue(text, name, field);
      }
      readValue(plain, name, field, members);
      JsonNode value = members.get(name);
      requireNoEscapes(value, name);
      if (field != null
          && names.checksCodesIn(field)
          && (!isExport || name.equals(FieldMapping.ID))) {
        requireIntact(text, name);
      }
      if (value.isContainer()) {
        members.set(name, names.withNulls(value, name));
      }
    }
  }

  private static void requireIntact(String code, String name) {
    if (Cells.isDamagedCode(code)
        || (name.equals(FieldMapping.ID) && FLOAT_ID.matcher(code).matches())) {
      throw Cells.damagedCode(name, code);
    }
  }

  /** Text that is to be split keeps its escapes until then, since a separator may be one. */
  private String unescaped(String text, String column, String name) {
    return backslashes != null && backslashes != Backslashes.KEEP && !split.contains(name)
        ? Escapes.unescape(text, column, backslashes)
        : text;
  }

  /** JSON that is stored as text has escapes of its own, and so has a PostgreSQL array. */
  private void requireNoEscapes(JsonNode value, String name) {
    if (backslashes == null) {
      JsonValues.forEachText(
          value,
          text -> {
            boolean isArray = split.contains(name) && text.startsWith("{") && text.endsWith("}");
            if (Escapes.mayBeIn(isArray ? text.replaceAll("\\\\[\\\\\"]", "") : text)
                && !Cells.readTyped(text).isContainer()) {
              throw Escapes.doubtAbout(text).in(name);
            }
          });
    }
  }

  private void readValue(String text, String name, @Nullable Field field, ObjectNode members) {
    if (field != null
        && field.type() == FieldType.ATTRIBUTES
        && Attributes.nameIn(field).isEmpty()) {
      members.set(name, attributes(text, name));
    } else if (field != null && mayBeList(text, field)) {
      throw BadRow.value(
          name,
          text,
          "may be a list: write it as a JSON list of text, or give --split '%s=,'".formatted(name));
    } else if (field == null && isTyped) {
      members.set(name, Cells.readTyped(text));
    } else {
      members.set(name, field == null || isExport ? Cells.read(text) : listOrText(text));
    }
  }

  private boolean mayBeList(String text, Field field) {
    return !isExport
        && field.type() == FieldType.KEYWORD
        && !split.contains(field.name())
        && NEARLY_LIST.matcher(text).matches()
        && !listOrText(text).isArray();
  }

  private static ObjectNode attributes(String text, String name) {
    try {
      if (LISTS.readTree(text) instanceof ObjectNode attributes) {
        return attributes;
      }
    } catch (JacksonException | NumberFormatException prose) {
      // It is refused as any other text is.
    }
    throw BadRow.value(name, text, "is not a JSON object");
  }

  /** Whether the apostrophe in front is only there to keep a spreadsheet from converting it. */
  private boolean isGuard(String cell, String name, boolean isNumeric) {
    if (isNumeric || apostrophes == Apostrophes.STRIP) {
      return Cells.isGuarded(cell.stripLeading());
    }
    String text = cell.strip();
    if (apostrophes == Apostrophes.KEEP
        || !Cells.isGuarded(isQuotedByAnother ? cell.stripLeading() : text)) {
      return false;
    }
    boolean mayBeYear = YEAR.matcher(text).matches() && !name.equals(FieldMapping.ID);
    if (mayBeYear ? !mayBeResavedExport : isQuotedByAnother) {
      return !mayBeYear;
    }
    throw BadRow.value(
        name,
        text,
        "starts with an apostrophe that may only be there for a spreadsheet: give --apostrophes strip or keep");
  }

  /** A field of the schema may also have a list as Python prints it, or one of numbers. */
  private static JsonNode listOrText(String text) {
    if (Cells.looksLikeList(text)) {
      try {
        return LISTS.readTree(text);
      } catch (JacksonException | NumberFormatException prose) {
        return StringNode.valueOf(text);
      }
    }
    return StringNode.valueOf(text);
  }
}
