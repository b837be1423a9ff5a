package tessera.index.schema;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.text.Analysis;
import tessera.index.text.Language;
import tessera.index.vector.Codebook;
import tessera.index.vector.Vectors;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A schema as JSON. Fields take their ordinals in the order written, after {@code id}.
 *
 * <pre>
 * {"fields": {NAME: {"type": TYPE, "searched": BOOL, "headline": BOOL, "places": INT,
 *                    "language": CODE, "dimensions": INT}, ...},
 *  "rank": NAME, "analysis": INT, "index_by_field": BOOL, "codebooks": {NAME: TEXT, ...}}
 * </pre>
 */
final class SchemaFile {
  private static final Field ID = new Field(0, "id", FieldType.ID, false, false, 0, 0, null);
  private static final Pattern NAME = Pattern.compile("[\\p{L}_][\\p{L}\\p{M}\\p{N}_-]{0,63}");
  private static final String BY_FIELD = "index_by_field";
  private static final List<String> MEMBERS = List.of("fields", "rank", "analysis", BY_FIELD);
  private static final int MAX_PLACES = 18;
  private static final int MAX_VECTOR_FIELDS = 4;

  /** Only the cluster itself writes this member. */
  private static final String CODEBOOKS = "codebooks";

  private SchemaFile() {}

  /**
   * Writes every default out, so that the text is the same for all files that mean the same. But
   * what the first release lacked is left out unless it is used, since segments name their schema
   * by a hash of this text.
   */
  static String write(
      List<Field> fields,
      Field rank,
      int analysis,
      boolean byField,
      Map<String, Codebook> codebooks) {
    ObjectNode file = Json.MAPPER.createObjectNode();
    ObjectNode definitions = file.putObject("fields");
    for (Field field : fields) {
      ObjectNode definition = definitions.putObject(field.name());
      definition.put("type", field.type().jsonName());
      switch (field.type()) {
        case TEXT, KEYWORD ->
            definition.put("searched", field.searched()).put("headline", field.headline());
        case DECIMAL -> definition.put("places", field.places());
        case VECTOR -> definition.put("dimensions", field.dimensions());
        case ID, INTEGER, TIME, NUMBER, BOOLEAN, ATTRIBUTES, POINT -> {}
      }
      if (field.language() != null) {
        definition.put("language", field.language().code());
      }
    }
    file.put("rank", rank.name());
    if (analysis != Analysis.OLDEST_VERSION) {
      file.put("analysis", analysis);
    }
    if (byField || isUsuallyByField(fields, analysis)) {
      file.put(BY_FIELD, byField);
    }
    new TreeMap<>(codebooks)
        .forEach((name, codebook) -> file.withObjectProperty(CODEBOOKS).put(name, codebook.text()));
    return file.toString();
  }

  /** They come last, so their megabytes need not be read. A field may have either name too. */
  static String withoutCodebooks(String written) {
    int start = written.indexOf(",\"" + CODEBOOKS + "\":", written.indexOf("\"rank\":\""));
    return start < 0 ? written : written.substring(0, start) + "}";
  }

  static Schema read(JsonNode file, int unnamedAnalysis) {
    JsonNode codebooks = file instanceof ObjectNode members ? members.remove(CODEBOOKS) : null;
    requireMembers(file, "a schema", MEMBERS);
    int analysis = file.has("analysis") ? analysis(file.get("analysis")) : unnamedAnalysis;
    JsonNode definitions = file.path("fields");
    require(definitions.isObject(), "\"fields\" must be an object that maps names to definitions");
    List<Field> fields = new ArrayList<>(List.of(ID));
    for (Map.Entry<String, JsonNode> entry : definitions.properties()) {
      try {
        Field field = field(fields.size(), entry.getKey(), entry.getValue());
        Language language = field.language();
        if (language != null) {
          int least = language.firstAnalysis();
          require(analysis >= least, needs(least == 2 ? "a language" : "this language", least));
        }
        if (field.type() != FieldType.ID) {
          fields.add(field);
        }
      } catch (Refusal refusal) {
        throw refusal.at("field " + Json.excerpt(entry.getKey()));
      }
    }
    require(
        fields.size() <= Schema.MAX_FIELDS,
        "a schema may have up to " + Schema.MAX_FIELDS + " fields");
    require(
        fields.stream().filter(field -> field.type() == FieldType.VECTOR).count()
            <= MAX_VECTOR_FIELDS,
        "a schema may have up to " + MAX_VECTOR_FIELDS + " vector fields");
    boolean byField = flag(file, BY_FIELD, isUsuallyByField(fields, analysis));
    require(
        !byField || analysis >= Analysis.SIXTH_VERSION, needs(BY_FIELD, Analysis.SIXTH_VERSION));
    String rank = file.path("rank").stringValue("");
    return fields.stream()
        .filter(field -> field.name().equals(rank) && field.type().isOrdered())
        .filter(field -> field.type() != FieldType.BOOLEAN)
        .findFirst()
        .map(field -> new Schema(fields, field, analysis, byField, codebooks(codebooks, fields)))
        .orElseThrow(
            () ->
                INVALID_REQUEST.because(
                    "\"rank\" must name a decimal, integer, time or number field"));
  }

  /**
   * Lists by field let a search's {@code in} name any fields. They slow every write of text, so
   * only a schema of several languages has them unasked. Turn them on wherever {@code in} is to
   * name other fields than the headline's. See journal/chosen-fields.md.
   */
  private static boolean isUsuallyByField(List<Field> fields, int analysis) {
    return analysis >= Analysis.SIXTH_VERSION
        && fields.stream().map(Field::language).filter(Objects::nonNull).distinct().count() > 1;
  }

  private static String needs(String what, int analysis) {
    return "%s needs analysis %d, to which a cluster moves by a re-index".formatted(what, analysis);
  }

  static Schema extend(Schema schema, JsonNode definitions) {
    require(
        definitions.isObject() && !definitions.isEmpty(),
        "\"fields\" must be an object that maps names to definitions");
    JsonNode file = Json.MAPPER.readTree(schema.toJson());
    file.withObjectProperty("fields").setAll((ObjectNode) definitions);
    Schema wider = read(file, schema.analysis().version());
    for (Field field : schema.fields()) {
      require(
          wider.fields().get(field.ordinal()).equals(field),
          "field "
              + Json.excerpt(field.name())
              + ": is in the schema already, and cannot be changed but by a re-index");
    }
    return wider;
  }

  static Schema change(Schema schema, JsonNode changes) {
    requireMembers(changes, "a re-index", MEMBERS);
    ObjectNode file = (ObjectNode) Json.MAPPER.readTree(schema.toJson());
    file.put("analysis", Analysis.VERSION).remove(CODEBOOKS);
    ObjectNode definitions = file.withObjectProperty("fields");
    file.setAll((ObjectNode) changes);
    if (changes.path("fields") instanceof ObjectNode changed) {
      file.set("fields", definitions.setAll(changed));
    }
    Schema next = read(file, Analysis.VERSION);
    // Both editions of a segment must have their listings in the same order.
    require(
        next.rank().equals(schema.rank()),
        "field %s: orders the listings, so only a new cluster can change it or rank by another"
            .formatted(Json.excerpt(schema.rank().name())));
    requireFieldsKept(schema, next);
    for (Field field : schema.vectorFields()) {
      Codebook codebook = schema.codebook(field);
      if (codebook != null && field.equals(next.fields().get(field.ordinal()))) {
        next = next.withCodebook(field, codebook);
      }
    }
    return next;
  }

  private static Map<String, Codebook> codebooks(@Nullable JsonNode given, List<Field> fields) {
    Map<String, Codebook> codebooks = new HashMap<>();
    for (Field field : fields) {
      if (given != null && field.type() == FieldType.VECTOR && given.has(field.name())) {
        String text = given.path(field.name()).stringValue("");
        codebooks.put(field.name(), Codebook.parse(text, field.dimensions()));
      }
    }
    return codebooks;
  }

  /** Under analysis 1 a cursor does not say what type its sort key has. */
  static void requireFieldsKept(Schema schema, Schema next) {
    require(
        next.analysis().isExtended() || next.fields().containsAll(schema.fields()),
        "changing a field needs analysis 2");
  }

  private static Field field(int ordinal, String name, JsonNode definition) {
    require(
        NAME.matcher(name).matches(),
        "a name is up to 64 letters, digits, _ and -, and starts with a letter or _");
    FieldType type = type(definition);
    require(
        name.equals(ID.name()) == (type == FieldType.ID),
        "the field \"id\", and no other, has the type \"id\"");
    requireMembers(
        definition,
        "a field of type " + type.jsonName(),
        switch (type) {
          case TEXT -> List.of("type", "searched", "headline", "language");
          case KEYWORD -> List.of("type", "searched", "headline");
          case DECIMAL -> List.of("type", "places");
          case VECTOR -> List.of("type", "dimensions");
          case ID, INTEGER, TIME, NUMBER, BOOLEAN, ATTRIBUTES, POINT -> List.of("type");
        });
    boolean headline = flag(definition, "headline", false);
    boolean searched = flag(definition, "searched", headline || type == FieldType.TEXT);
    require(searched || !headline, "a headline field must be searched");
    require(
        searched || type != FieldType.TEXT,
        "a text field must be searched; to store it only, leave it out of the schema");
    int places = type == FieldType.DECIMAL ? places(definition.path("places")) : 0;
    int dimensions = type == FieldType.VECTOR ? dimensions(definition.path("dimensions")) : 0;
    return new Field(
        ordinal, name, type, searched, headline, places, dimensions, language(definition));
  }

  private static int dimensions(JsonNode count) {
    require(
        count.isInt() && count.intValue() >= 2 && count.intValue() <= Vectors.MAX_DIMENSIONS,
        "a vector needs \"dimensions\", from 2 to " + Vectors.MAX_DIMENSIONS);
    return count.intValue();
  }

  private static int analysis(JsonNode version) {
    require(
        version.isInt()
            && version.intValue() >= Analysis.OLDEST_VERSION
            && version.intValue() <= Analysis.VERSION,
        "\"analysis\" must be from %d to %d".formatted(Analysis.OLDEST_VERSION, Analysis.VERSION));
    return version.intValue();
  }

  private static @Nullable Language language(JsonNode definition) {
    return definition.has("language") ? Language.of(definition.get("language")) : null;
  }

  private static FieldType type(JsonNode definition) {
    List<FieldType> types = List.of(FieldType.values());
    List<String> names = types.stream().map(FieldType::jsonName).toList();
    int index = names.indexOf(definition.path("type").stringValue(""));
    require(index >= 0, "needs an object whose \"type\" is one of " + String.join(", ", names));
    return types.get(index);
  }

  private static boolean flag(JsonNode definition, String name, boolean absent) {
    JsonNode flag = definition.path(name);
    require(flag.isMissingNode() || flag.isBoolean(), '"' + name + "\" must be true or false");
    return flag.booleanValue(absent);
  }

  private static int places(JsonNode places) {
    require(
        places.isInt() && places.intValue() >= 0 && places.intValue() <= MAX_PLACES,
        "a decimal needs \"places\", from 0 to " + MAX_PLACES);
    return places.intValue();
  }

  private static void requireMembers(JsonNode object, String what, List<String> known) {
    require(object.isObject(), what + " must be a JSON object");
    for (String name : object.propertyNames()) {
      require(
          known.contains(name),
          "unknown member %s; %s takes %s"
              .formatted(Json.excerpt(name), what, String.join(", ", known)));
    }
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw INVALID_REQUEST.because(otherwise);
    }
  }
}
