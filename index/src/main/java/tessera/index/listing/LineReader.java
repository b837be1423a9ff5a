package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;
import static tessera.index.listing.ValueChecker.field;
import static tessera.index.listing.ValueChecker.requireWholeCharacters;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.JsonNode;

/** Makes an operation of one line of a batch, in one pass. Used once. */
final class LineReader implements AutoCloseable {
  static final String RESTORE_FILTER = "restore_filter";
  static final List<String> VERBS =
      List.of("put", "patch", "delete", "patch_where", "delete_where", "restore", RESTORE_FILTER);
  private static final List<String> RESTORE_PARTS = List.of("restore", "versions", "misfits");
  private static final String SHAPE =
      "must be an object with one member: \"put\", \"patch\", \"delete\", \"patch_where\", \"delete_where\", \"restore\" or \"restore_filter\","
          + " and perhaps a \"version\", an \"or_equal\", an \"origin\", an \"if\", an \"add\", a \"set\", an \"at_most\", a \"hold\", a \"forget\", \"versions\" or \"misfits\"";

  /** A listing with room for its wrapping. Only a restore may be longer. */
  private static final int MAX_LINE_BYTES = OperationReader.MAX_LISTING_BYTES + 1024;

  /** As JSON, versions take up to four times their room in a row. */
  static final int MAX_RESTORE_BYTES = MAX_LINE_BYTES + 4 * OperationReader.MAX_VERSIONS_BYTES;

  private static final int USUAL_MEMBERS = 16;

  private final BytesRef text;
  private final JsonText json;
  private final JsonParser parser;
  private final ValueChecker values;
  private final Schema schema;
  private final List<StoredMember> members = new ArrayList<>(USUAL_MEMBERS);
  private @Nullable String verb;
  private @Nullable String id;
  private byte @Nullable [] where;
  private byte @Nullable [] precondition;
  private byte @Nullable [] add;
  private @Nullable RestoredVersions restored;
  private @Nullable Origin origin;
  private @Nullable Long atMost;
  private int partCount;
  private boolean forgets;
  private boolean orEqual;
  private boolean hasSet;
  private boolean mustBeHeld;
  private boolean hasMisfits;
  private long version = Operation.UNVERSIONED;

  /** The fields whose values are stored even if they do not fit. */
  private Set<String> misfits = Set.of();

  private LineReader(BytesRef text, Schema schema) {
    this.text = text;
    this.json = new JsonText(text);
    this.parser = json.parser();
    this.values = new ValueChecker(json);
    this.schema = schema;
  }

  static Operation read(int line, BytesRef text, Schema schema) {
    if (text.length > MAX_RESTORE_BYTES) {
      throw listingTooLarge();
    }
    try {
      return read(line, text, schema, Set.of());
    } catch (Refusal refusal) {
      // The names of its misfits may come after their values.
      Set<String> misfits = misfitsNamedBy(text, schema);
      if (misfits.isEmpty()) {
        throw refusal;
      }
      return read(line, text, schema, misfits);
    }
  }

  private static Operation read(int line, BytesRef text, Schema schema, Set<String> misfits) {
    try (LineReader reader = new LineReader(text, schema)) {
      reader.misfits = misfits;
      Operation operation = reader.operation(line);
      // A vector's misfit is not refused, but rounded, unless its name is known.
      Set<String> named =
          reader.hasMisfits && misfits.isEmpty() && !schema.vectorFields().isEmpty()
              ? misfitsNamedBy(text, schema)
              : Set.of();
      return named.isEmpty() ? operation : read(line, text, schema, named);
    } catch (JacksonException e) {
      throw Json.refusal(e);
    }
  }

  /** Empty if the line has no sound {@code misfits}. */
  private static Set<String> misfitsNamedBy(BytesRef line, Schema schema) {
    try (LineReader reader = new LineReader(line, schema)) {
      JsonParser parser = reader.parser;
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (name.equals("misfits")) {
          return reader.readMisfits();
        }
        parser.nextToken();
        parser.skipChildren();
      }
      return Set.of();
    } catch (Refusal | JacksonException malformed) {
      return Set.of();
    }
  }

  @Override
  public void close() {
    json.close();
  }

  static Refusal listingTooLarge() {
    return TOO_LARGE.because(
        "a listing may hold up to " + OperationReader.MAX_LISTING_BYTES + " bytes");
  }

  /** Turns the line breaks of valid JSON, where they can only lie between tokens, into spaces. */
  static void joinLines(byte[] json) {
    for (int i = 0; i < json.length; i++) {
      if (json[i] == '\n' || json[i] == '\r') {
        json[i] = ' ';
      }
    }
  }

  private Operation operation(int line) {
    if (parser.nextToken() == JsonToken.START_OBJECT) {
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        readPart(name);
      }
    }
    if (verb == null) {
      throw INVALID_REQUEST.because(SHAPE);
    }
    if (parser.nextToken() != null) {
      throw INVALID_REQUEST.because("holds more than one JSON value");
    }
    if (verb.equals(RESTORE_FILTER)) {
      return restoreFilter(line);
    }
    Collections.sort(members);
    if (verb.equals("restore") || restored != null) {
      return restore(line);
    }
    requirePartsAgree(verb);
    AttributeMembers.read(members, verb.equals("put"), misfits, schema);
    Operation plain = plain(verb, line, where == null ? key() : new byte[0]);
    return where == null && precondition == null && add == null && !forgets
        ? plain
        : new Operation.Dependent(
            plain, where, precondition, increments(plain), null, forgets, atMost);
  }

  private void requirePartsAgree(String verb) {
    if (hasSet ? !verb.equals("patch_where") : verb.equals("patch_where") && add == null) {
      throw INVALID_REQUEST.because(
          "\"patch_where\" needs a \"set\" or an \"add\", and no other operation takes a \"set\"");
    }
    if (mustBeHeld
        && (!verb.equals("patch") || version < 0 || precondition != null || add != null)) {
      throw INVALID_REQUEST.because(
          "only a \"patch\" with a \"version\", and no \"if\" or \"add\", takes a \"hold\"");
    }
    if (hasMisfits && !verb.equals("put") && !verb.equals("patch")) {
      throw INVALID_REQUEST.because(
          "only a \"put\", a \"patch\" or a \"restore\" takes \"misfits\"");
    }
    if (forgets && (!verb.startsWith("delete") || version >= 0)) {
      throw INVALID_REQUEST.because("only a delete with no \"version\" takes a \"forget\"");
    }
    if (atMost != null && where == null) {
      throw INVALID_REQUEST.because(
          "only a \"delete_where\" or a \"patch_where\" takes an \"at_most\"");
    }
    if (orEqual && version < 0) {
      throw INVALID_REQUEST.because("\"or_equal\" needs a \"version\"");
    }
    if (origin != null && (version < 0 || where != null)) {
      throw INVALID_REQUEST.because("\"origin\" needs a \"version\" and an \"id\"");
    }
    if (add != null && version >= 0) {
      throw INVALID_REQUEST.because(
          "\"add\" takes no \"version\", since an amount that came late would not count;"
              + " leave it out and give the batch an Idempotency-Key, or number the amounts, as in"
              + " {\"patch\": {\"id\": \"a1\", \"sale\": 8}, \"add\": {\"stock\": -1}, \"if\": {\"$stored\": {\"sale\": 7}}}");
    }
  }

  private Operation restore(int line) {
    if (restored == null || !Objects.equals(verb, "restore") || partCount != (hasMisfits ? 3 : 2)) {
      throw INVALID_REQUEST.because(
          "\"restore\" and \"versions\" stand together, and beside nothing but \"misfits\"");
    }
    byte[] versions = restored.encode(members);
    version = restored.whole().version();
    origin = restored.whole().origin();
    Operation plain = plain(restored.isDeleted() ? "delete" : "put", line, key());
    return new Operation.Dependent(plain, null, null, null, versions, false, null);
  }

  /** It restores the filter's row of versions, as if that were of a deleted listing. */
  private Operation restoreFilter(int line) {
    if (version < 0 || partCount != 2) {
      throw INVALID_REQUEST.because("\"restore_filter\" needs a \"version\", and nothing else");
    }
    JsonNode given = Json.read(Objects.requireNonNull(where));
    ExactFilter filter =
        ExactFilter.parse(given)
            .filter(_ -> given.propertyNames().stream().allMatch(this::isFieldOrAttribute))
            .orElseThrow(
                () ->
                    INVALID_REQUEST.because(
                        "restore_filter: must give one value for each of some ids, keywords, attributes, integers or booleans, as an export does"));
    byte[] row = FilterRows.after(FieldVersions.NONE, filter, version, true, false).encode(schema);
    return new Operation.Dependent(
        plain("delete", line, filter.key()), null, null, null, row, false, null);
  }

  private boolean isFieldOrAttribute(String name) {
    return schema.field(name).or(() -> Attributes.resolve(name, schema)).isPresent();
  }

  private Operation plain(String name, int line, byte[] key) {
    return switch (name) {
      case "put" -> {
        members.removeIf(member -> member.value().length == 0);
        byte[] quoted = StoredMember.quote(Objects.requireNonNull(id));
        members.addFirst(
            new StoredMember(StoredMember.ID, StoredMember.NONE, new BytesRef(quoted)));
        Listing listing = new Listing(StoredMember.encode(members), schema, key);
        // A vector may come back longer than it was sent.
        if (!schema.vectorFields().isEmpty() && listing.isTooLarge()) {
          throw listingTooLarge();
        }
        yield new Operation.Put(line, version, orEqual, origin, listing);
      }
      case "patch", "patch_where" ->
          new Operation.Patch(line, version, orEqual, origin, key, StoredMember.encode(members));
      default -> new Operation.Delete(line, version, orEqual, origin, key);
    };
  }

  private byte[] key() {
    if (id == null) {
      throw INVALID_REQUEST.because("is required").at(field("id"));
    }
    byte[] key = id.getBytes(UTF_8);
    if (key.length == 0 || key.length > OperationReader.MAX_ID_BYTES) {
      throw INVALID_REQUEST
          .because("must be 1 to " + OperationReader.MAX_ID_BYTES + " bytes long")
          .at(field("id"));
    }
    return key;
  }

  private @Nullable Increments increments(Operation plain) {
    if (add == null) {
      return null;
    }
    if (!(plain instanceof Operation.Patch)) {
      throw INVALID_REQUEST.because("only a \"patch\" or a \"patch_where\" takes an \"add\"");
    }
    try {
      return new Increments(Json.read(add), members, schema);
    } catch (Refusal refusal) {
      throw refusal.at("add");
    }
  }

  /** The members of a line may come in any order. */
  private void readPart(String name) {
    if (text.length > MAX_LINE_BYTES && !RESTORE_PARTS.contains(name)) {
      throw listingTooLarge();
    }
    partCount++;
    switch (name) {
      case "version" -> readVersion();
      case "or_equal" -> orEqual = readTrue(name);
      case "origin" -> origin = Origin.parse(parser);
      case "if" -> precondition = parser.nextToken() == JsonToken.VALUE_NULL ? null : object(name);
      case "add" -> add = parser.nextToken() == JsonToken.VALUE_NULL ? null : object(name);
      case "set" -> {
        hasSet = true;
        readListing(name);
      }
      case "at_most" -> {
        // Null is refused, since a program's missing limit should not mean that there is none.
        parser.nextToken();
        atMost = versionAt(parser, name);
      }
      case "hold" -> mustBeHeld = readTrue(name);
      case "forget" -> forgets = readTrue(name);
      case "versions" -> restored = new RestoredVersions(parser, schema, () -> readListing("held"));
      case "misfits" -> {
        hasMisfits = true;
        misfits = readMisfits();
      }
      default -> readVerb(name);
    }
  }

  private boolean readTrue(String name) {
    if (parser.nextToken() != JsonToken.VALUE_TRUE) {
      throw INVALID_REQUEST.because('"' + name + "\" must be true, or left out");
    }
    return true;
  }

  private Set<String> readMisfits() {
    Set<String> names = new HashSet<>();
    boolean isList = parser.nextToken() == JsonToken.START_ARRAY;
    while (isList && parser.nextToken() == JsonToken.VALUE_STRING) {
      names.add(parser.getString());
    }
    if (!parser.hasToken(JsonToken.END_ARRAY)) {
      throw INVALID_REQUEST.because("\"misfits\" must be a list of fields' names");
    }
    return names;
  }

  private void readVerb(String name) {
    if (verb != null || !VERBS.contains(name)) {
      throw INVALID_REQUEST.because(
          "unknown %s %s; a line %s"
              .formatted(verb == null ? "operation" : "member", Json.excerpt(name), SHAPE));
    }
    verb = name;
    if (name.endsWith("_where") || name.equals(RESTORE_FILTER)) {
      parser.nextToken();
      where = object(name);
    } else {
      readListing(name);
    }
  }

  private void readVersion() {
    if (parser.nextToken() != JsonToken.VALUE_NULL) {
      version = versionAt(parser, "version");
    }
  }

  /** The present token, which is the value of the member with this name. */
  static long versionAt(JsonParser parser, String name) {
    if (!parser.hasToken(JsonToken.VALUE_NUMBER_INT)
        || parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        || parser.getLongValue() < 0) {
      throw INVALID_REQUEST.because(
          Json.excerpt(name) + " must be an integer from 0 to " + Long.MAX_VALUE);
    }
    return parser.getLongValue();
  }

  /** The text of the object that starts at the present token. */
  private byte[] object(String name) {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw INVALID_REQUEST.because('"' + name + "\" must be an object");
    }
    int start = json.tokenStart();
    parser.skipChildren();
    return Arrays.copyOfRange(text.bytes, text.offset + start, text.offset + json.tokenEnd());
  }

  private void readListing(String part) {
    boolean isSet = part.equals("set") || part.equals("held");
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw INVALID_REQUEST.because(
          '"' + part + "\" must be an object" + (isSet ? "" : " with an \"id\""));
    }
    int start = json.tokenStart();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (part.equals("delete") && !name.equals("id")) {
        throw INVALID_REQUEST.because("a delete takes only an \"id\"").at(field(name));
      }
      if (isSet && name.equals("id")) {
        throw INVALID_REQUEST.because("cannot be set").at(field(name));
      }
      if (text.length > MAX_LINE_BYTES
          && json.tokenStart() - start > OperationReader.MAX_LISTING_BYTES) {
        throw listingTooLarge();
      }
      try {
        readMember(name);
      } catch (JacksonException e) {
        throw Json.refusal(e).at(field(name));
      }
    }
    if (json.tokenEnd() - start > OperationReader.MAX_LISTING_BYTES) {
      throw listingTooLarge();
    }
  }

  private void readMember(String name) {
    JsonToken first = parser.nextToken();
    Optional<Field> known = schema.field(name);
    if (known.isPresent() && known.get().type() == FieldType.ID) {
      readId(known.get());
      return;
    }
    int start = json.tokenStart();
    boolean mayMisfit =
        known.isPresent() && first != JsonToken.VALUE_NULL && misfits.contains(name);
    if (known.isEmpty() || mayMisfit) {
      requireWholeCharacters(name, name);
      values.checkUnindexed(name);
    } else if (first != JsonToken.VALUE_NULL && known.get().type() == FieldType.VECTOR) {
      Field field = known.get();
      members.add(new StoredMember(field.ordinal(), StoredMember.NONE, values.vector(field)));
      return;
    } else if (first != JsonToken.VALUE_NULL) {
      values.check(known.get());
      if (first == JsonToken.VALUE_NUMBER_FLOAT) {
        values.requireExponentInRange(name);
      }
    }
    BytesRef value =
        first == JsonToken.VALUE_NULL
            ? StoredMember.NONE
            : new BytesRef(text.bytes, text.offset + start, json.valueEnd() - start);
    if (first.isStructStart()) {
      value = BytesRef.deepCopyOf(value);
      joinLines(value.bytes);
    }
    StoredMember member =
        known.isPresent()
            ? new StoredMember(known.get().ordinal(), StoredMember.NONE, value)
            : StoredMember.named(name, value);
    members.add(mayMisfit ? member.reindexedFor(schema) : member);
  }

  private void readId(Field field) {
    if (parser.hasToken(JsonToken.VALUE_STRING) || parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      id = parser.getString();
      requireWholeCharacters(id, field.name());
    } else if (!parser.hasToken(JsonToken.VALUE_NULL)) {
      throw field.wrongType();
    }
  }
}
