package tessera.index.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.schema.SearchedFields.Lists;
import tessera.index.text.Analysis;
import tessera.index.vector.Codebook;

/** The indexed fields of a cluster's listings. Immutable; equal schemas have equal JSON. */
public final class Schema {
  public static final int MAX_FIELDS = 250;

  private static final Schema LISTINGS =
      parse(
          """
          {"fields": {
             "title": {"type": "text", "headline": true},
             "brand": {"type": "keyword", "headline": true},
             "description": {"type": "text"},
             "category": {"type": "keyword"},
             "seller": {"type": "keyword"},
             "condition": {"type": "keyword"},
             "tags": {"type": "keyword"},
             "price": {"type": "decimal", "places": 2},
             "stock": {"type": "integer"},
             "created": {"type": "time"},
             "popularity": {"type": "number"}},
           "rank": "popularity",
           "analysis": 7}
          """);

  private final List<Field> fields;
  private final Map<String, Field> byName = new HashMap<>();
  private final Field rank;
  private final SearchedFields searched;
  private final boolean isIndexedByField;
  private final List<Field> vectorFields;
  private final Map<String, Codebook> codebooks;
  private final String json;
  private final long fingerprint;
  private final byte[][] jsonLabels;

  Schema(
      List<Field> fields,
      Field rank,
      int analysisVersion,
      boolean isIndexedByField,
      Map<String, Codebook> codebooks) {
    this.isIndexedByField = isIndexedByField;
    this.codebooks = codebooks;
    vectorFields = fields.stream().filter(field -> field.type() == FieldType.VECTOR).toList();
    this.fields = List.copyOf(fields);
    this.rank = rank;
    searched =
        new SearchedFields(
            fields.stream().filter(Field::searched).toList(), Lists.SHARED, analysisVersion);
    fields.forEach(field -> byName.put(field.name(), field));
    json = SchemaFile.write(fields, rank, analysisVersion, isIndexedByField, codebooks);
    // A schema's names have no character that JSON escapes.
    jsonLabels =
        fields.stream()
            .map(field -> ('"' + field.name() + "\":").getBytes(UTF_8))
            .toArray(byte[][]::new);
    fingerprint = StringHelper.murmurhash3_x64_128(new BytesRef(json))[0];
  }

  /** The default schema, for marketplace listings. */
  public static Schema listings() {
    return LISTINGS;
  }

  /**
   * Reads a schema as {@link #toJson} gives it, where only the oldest analysis goes unnamed. Throws
   * a {@link tessera.index.Refusal} that names any fault.
   */
  public static Schema parse(String json) {
    return parse(json, Analysis.OLDEST_VERSION);
  }

  /** Reads a schema file, which gets this version of the analysis unless it names one. */
  public static Schema parse(String json, int analysisVersion) {
    return SchemaFile.read(Json.read(json.getBytes(UTF_8)), analysisVersion);
  }

  /**
   * This schema with more fields after its own, or a {@link tessera.index.Refusal}. A field that it
   * has already may be named again, just as it is.
   *
   * @param definitions what {@code fields} holds in a schema file
   */
  public Schema with(String definitions) {
    return SchemaFile.extend(this, Json.read(definitions.getBytes(UTF_8)));
  }

  /**
   * This schema as a re-index would leave it, or a {@link tessera.index.Refusal}. Fields keep their
   * ordinals, and the rank field stays as it is.
   *
   * @param changes a schema file, which need have only what changes. The analysis becomes the
   *     newest unless it names one.
   */
  public Schema changedBy(String changes) {
    return SchemaFile.change(this, Json.read(changes.getBytes(UTF_8)));
  }

  /** This schema with another codebook for a vector field. */
  public Schema withCodebook(Field field, Codebook codebook) {
    Map<String, Codebook> all = new HashMap<>(codebooks);
    all.put(field.name(), codebook);
    return new Schema(fields, rank, analysis().version(), isIndexedByField, all);
  }

  /** What its users have said of it. */
  public Schema withoutCodebooks() {
    return codebooks.isEmpty()
        ? this
        : new Schema(fields, rank, analysis().version(), isIndexedByField, Map.of());
  }

  /** The same, of what {@link #toJson} gave. */
  public static String withoutCodebooks(String json) {
    return SchemaFile.withoutCodebooks(json);
  }

  /** Refuses a schema that several changes have led to, if one change could not. */
  public void requireMayBecome(Schema next) {
    SchemaFile.requireFieldsKept(this, next);
  }

  public String toJson() {
    return json;
  }

  /** A hash of the schema, by which a segment names the schema that it was built for. */
  public long fingerprint() {
    return fingerprint;
  }

  /** All fields, by ordinal. The first is {@code id}. */
  public List<Field> fields() {
    return fields;
  }

  /** By ordinal. */
  public List<Field> vectorFields() {
    return vectorFields;
  }

  /** Null until one has been trained for that vector field. */
  public @Nullable Codebook codebook(Field field) {
    return codebooks.get(field.name());
  }

  public Collection<Codebook> codebooks() {
    return codebooks.values();
  }

  public Optional<Field> field(String name) {
    return Optional.ofNullable(byName.get(name));
  }

  /**
   * What comes before a field's value in JSON: its name in quotes, and a colon. Do not change it.
   */
  public byte[] jsonLabel(int ordinal) {
    return jsonLabels[ordinal];
  }

  /** The numeric field that orders listings, highest first. Absent counts as zero. */
  public Field rank() {
    return rank;
  }

  public Analysis analysis() {
    return searched.analysis;
  }

  /** Whether each searched field has lists of its own words too. */
  public boolean isIndexedByField() {
    return isIndexedByField;
  }

  public SearchedFields searched() {
    return searched;
  }

  /** Some of the searched fields. Empty if the index cannot tell their words from the others'. */
  public Optional<SearchedFields> searched(Collection<Field> chosen) {
    List<Field> some = searched.fields.stream().filter(chosen::contains).toList();
    if (some.size() == searched.fields.size()) {
      return Optional.of(searched);
    }
    if (isIndexedByField) {
      return Optional.of(new SearchedFields(some, Lists.OWN, analysis().version()));
    }
    return some.equals(fields.stream().filter(Field::headline).toList())
        ? Optional.of(new SearchedFields(some, Lists.HEADLINE, analysis().version()))
        : Optional.empty();
  }

  /** Whether a request that was read for the other need not be read again for this one. */
  public boolean readsRequestsAs(Schema other) {
    return fingerprint == other.fingerprint;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Schema schema && json.equals(schema.json);
  }

  @Override
  public int hashCode() {
    return Long.hashCode(fingerprint);
  }

  @Override
  public String toString() {
    return json;
  }
}
