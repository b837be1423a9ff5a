package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.FieldType;
import tessera.index.schema.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamLocation;

/** Checks one line of a batch in one pass, noting where each value's bytes lie. Used once. */
final class LineReader implements AutoCloseable {
  static final List<String> VERBS =
      List.of("put", "patch", "delete", "patch_where", "delete_where", "restore");
  private static final List<String> RESTORE_PARTS = List.of("restore", "versions", "misfits");
  private static final String SHAPE =
      "must be an object with one member: \"put\", \"patch\", \"delete\", \"patch_where\", \"delete_where\" or \"restore\","
          + " and perhaps a \"version\", an \"or_equal\", an \"origin\", an \"if\", an \"add\", a \"set\", a \"hold\", a \"forget\", \"versions\" or \"misfits\"";

  /** A listing with room for its wrapping. Only a restore may be longer. */
  private static final int MAX_LINE_BYTES = OperationReader.MAX_LISTING_BYTES + 1024;

  /** As JSON, versions take up to four times their room in a row. */
  static final int MAX_RESTORE_BYTES = MAX_LINE_BYTES + 4 * OperationReader.MAX_VERSIONS_BYTES;

  /** An exponent needs ten digits to be out of range. */
  private static final int MIN_VAST_CHARS = 12;

  private static final int USUAL_MEMBERS = 16;

  private final BytesRef text;
  private final String chars;
  private final JsonParser parser;
  private final Schema schema;
  private final List<StoredMember> members = new ArrayList<>(USUAL_MEMBERS);
  private @Nullable String verb;
  private @Nullable String id;
  private byte @Nullable [] where;
  private byte @Nullable [] precondition;
  private byte @Nullable [] add;
  private @Nullable RestoredVersions restored;
  private @Nullable Origin origin;
  private int partCount;
  private boolean forgets;
  private boolean orEqual;
  private boolean hasSet;
  private boolean mustBeHeld;
  private boolean hasMisfits;
  private long version = Operation.UNVERSIONED;

  /** The fields whose values are stored even if they do not fit. */
  private Set<String> misfits = Set.of();

  /** The end of the last string that the parser was not asked to read. */
  private int skippedEnd;

  // The last place that was asked for, in chars and in bytes.
  private int charOffset;
  private int byteOffset;

  private LineReader(BytesRef text, Schema schema) {
    this.text = text;
    this.chars = new String(text.bytes, text.offset, text.length, UTF_8);
    this.parser = Json.FACTORY.createParser(ObjectReadContext.empty(), chars);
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
      return reader.operation(line);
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

  /** For each of a stored listing's values that does not {@linkplain #fits fit} its field, why. */
  static Map<String, Refusal> misfitsIn(BytesRef listing, Schema schema) {
    Map<String, Refusal> misfits = new LinkedHashMap<>();
    try (LineReader reader = new LineReader(listing, schema)) {
      JsonParser parser = reader.parser;
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        Optional<Field> field = schema.field(name).filter(own -> own.type() != FieldType.ID);
        try {
          if (parser.nextToken() != JsonToken.VALUE_NULL && field.isPresent()) {
            reader.check(field.get());
          }
        } catch (Refusal misfit) {
          misfits.put(name, misfit);
        }
        while (parser.streamReadContext().getNestingDepth() > 1) {
          parser.nextToken();
        }
      }
    }
    return misfits;
  }

  /** Whether this stored JSON, which is not null, is indexed as the field's value. */
  static boolean fits(BytesRef value, Field field, Schema schema) {
    try (LineReader reader = new LineReader(value, schema)) {
      reader.parser.nextToken();
      reader.check(field);
      return true;
    } catch (Refusal | JacksonException misfit) {
      return false;
    }
  }

  @Override
  public void close() {
    parser.close();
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
    Collections.sort(members);
    if (verb.equals("restore") || restored != null) {
      return restore(line);
    }
    requirePartsAgree(verb);
    Operation plain = plain(verb, line, where == null ? key() : new byte[0]);
    return where == null && precondition == null && add == null && !forgets
        ? plain
        : new Operation.Dependent(plain, where, precondition, increments(plain), null, forgets);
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
    return new Operation.Dependent(plain, null, null, null, versions, false);
  }

  private Operation plain(String name, int line, byte[] key) {
    return switch (name) {
      case "put" -> {
        members.removeIf(member -> member.value().length == 0);
        byte[] quoted = StoredMember.quote(Objects.requireNonNull(id));
        members.addFirst(
            new StoredMember(StoredMember.ID, StoredMember.NONE, new BytesRef(quoted)));
        yield new Operation.Put(
            line, version, orEqual, origin, new Listing(StoredMember.encode(members), schema, key));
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
      case "hold" -> mustBeHeld = readTrue(name);
      case "forget" -> forgets = readTrue(name);
      case "versions" -> restored = new RestoredVersions(parser, schema, () -> readListing("held"));
      case "misfits" -> {
        hasMisfits = true;
        var _ = readMisfits();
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
    if (name.endsWith("_where")) {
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
    int start = tokenStart();
    parser.skipChildren();
    return Arrays.copyOfRange(text.bytes, text.offset + start, text.offset + tokenEnd());
  }

  private void readListing(String part) {
    boolean isSet = part.equals("set") || part.equals("held");
    if (parser.nextToken() != JsonToken.START_OBJECT) {
      throw INVALID_REQUEST.because(
          '"' + part + "\" must be an object" + (isSet ? "" : " with an \"id\""));
    }
    int start = tokenStart();
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (part.equals("delete") && !name.equals("id")) {
        throw INVALID_REQUEST.because("a delete takes only an \"id\"").at(field(name));
      }
      if (isSet && name.equals("id")) {
        throw INVALID_REQUEST.because("cannot be set").at(field(name));
      }
      if (text.length > MAX_LINE_BYTES
          && tokenStart() - start > OperationReader.MAX_LISTING_BYTES) {
        throw listingTooLarge();
      }
      try {
        readMember(name);
      } catch (JacksonException e) {
        throw Json.refusal(e).at(field(name));
      }
    }
    if (tokenEnd() - start > OperationReader.MAX_LISTING_BYTES) {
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
    int start = tokenStart();
    boolean mayMisfit =
        known.isPresent() && first != JsonToken.VALUE_NULL && misfits.contains(name);
    if (known.isEmpty() || mayMisfit) {
      requireWholeCharacters(name, name);
      checkUnindexed(name);
    } else if (first != JsonToken.VALUE_NULL) {
      check(known.get());
      if (first == JsonToken.VALUE_NUMBER_FLOAT) {
        requireExponentInRange(name);
      }
    }
    BytesRef value =
        first == JsonToken.VALUE_NULL
            ? StoredMember.NONE
            : new BytesRef(text.bytes, text.offset + start, valueEnd() - start);
    if (first.isStructStart()) {
      value = BytesRef.deepCopyOf(value);
      joinLines(value.bytes);
    }
    StoredMember member =
        known.isPresent()
            ? new StoredMember(known.get().ordinal(), StoredMember.NONE, value)
            : StoredMember.named(name, value);
    members.add(mayMisfit ? member.under(schema) : member);
  }

  private void readId(Field field) {
    if (parser.hasToken(JsonToken.VALUE_STRING) || parser.hasToken(JsonToken.VALUE_NUMBER_INT)) {
      id = parser.getString();
      requireWholeCharacters(id, field.name());
    } else if (!parser.hasToken(JsonToken.VALUE_NULL)) {
      throw field.wrongType();
    }
  }

  private void check(Field field) {
    if (field.type() == FieldType.POINT) {
      checkPoint(field);
    } else if (field.type().isNumeric()) {
      field.requireKind(parser.currentToken());
      field.sortable(parser.getString());
    } else if (field.type() == FieldType.ATTRIBUTES) {
      checkAttributes(field);
    } else {
      checkStrings(field, 0);
    }
  }

  private void checkPoint(Field field) {
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      throw field.wrongType();
    }
    var _ = field.point(nextDegrees(field), nextDegrees(field));
    if (parser.nextToken() != JsonToken.END_ARRAY) {
      throw field.wrongType();
    }
  }

  private String nextDegrees(Field field) {
    field.requireKind(parser.nextToken());
    requireExponentInRange(field.name());
    return parser.getString();
  }

  private void checkAttributes(Field field) {
    if (!parser.hasToken(JsonToken.START_OBJECT)) {
      throw field.wrongType();
    }
    int count = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (!Attributes.isName(name)) {
        throw INVALID_REQUEST
            .because("a name must be 1 to " + Attributes.MAX_NAME_BYTES + " bytes of UTF-8")
            .at(field(field.name()));
      }
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        count = checkStrings(field, count);
      }
    }
  }

  /** Checks a string or a list of them, and returns how many values the field has with these. */
  private int checkStrings(Field field, int earlier) {
    int count = earlier;
    if (!parser.hasToken(JsonToken.START_ARRAY)) {
      checkString(field, ++count);
      return count;
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      checkString(field, ++count);
    }
    return count;
  }

  private void checkString(Field field, int number) {
    if (field.type().hasKeywords() && number > OperationReader.MAX_KEYWORD_VALUES) {
      String holder = field.type() == FieldType.KEYWORD ? "a list" : "an object";
      throw TOO_LARGE
          .because(holder + " may hold up to " + OperationReader.MAX_KEYWORD_VALUES + " keywords")
          .at(field(field.name()));
    }
    if (!parser.hasToken(JsonToken.VALUE_STRING)) {
      throw field.wrongType();
    }
    if (passString(field.name()) > OperationReader.MAX_KEYWORD_BYTES
        && field.type().hasKeywords()) {
      throw TOO_LARGE
          .because("a keyword may hold up to " + OperationReader.MAX_KEYWORD_BYTES + " bytes")
          .at(field(field.name()));
    }
  }

  /** Walks to the end of a value of any shape. */
  private void checkUnindexed(String name) {
    int depth = 0;
    for (JsonToken token = parser.currentToken(); ; token = parser.nextToken()) {
      if (token == JsonToken.VALUE_STRING) {
        passString(name);
      } else if (token == JsonToken.PROPERTY_NAME) {
        requireWholeCharacters(parser.getString(), name);
      } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
        requireExponentInRange(name);
      }
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (depth == 0) {
        return;
      }
    }
  }

  /** A client that reads numbers exactly could read no page that held this one. */
  private void requireExponentInRange(String name) {
    if (parser.getStringLength() < MIN_VAST_CHARS) {
      return;
    }
    try {
      var _ = parser.getDecimalValue();
    } catch (NumberFormatException | JacksonException e) {
      throw INVALID_REQUEST.because("a number's exponent is out of range").at(field(name));
    }
  }

  /**
   * Checks the present string, and returns the length of its value as UTF-8. Without escapes that
   * is the string's own bytes, which have been checked, so the parser is left to skip them.
   */
  private int passString(String name) {
    int from = text.offset + tokenStart() + 1;
    int limit = text.offset + text.length;
    int end = ByteSearch.endOfPlainText(text.bytes, from, limit);
    if (end < limit && text.bytes[end] == '"') {
      skippedEnd = end + 1 - text.offset;
      return end - from;
    }
    String value = parser.getString();
    requireWholeCharacters(value, name);
    return UnicodeUtil.calcUTF16toUTF8Length(value, 0, value.length());
  }

  /** Half a surrogate pair has no UTF-8 form, and strict clients would reject a page holding it. */
  static void requireWholeCharacters(String value, String name) {
    if (!UnicodeUtil.validUTF16String(value)) {
      throw INVALID_REQUEST.because("holds half of a surrogate pair").at(field(name));
    }
  }

  private int tokenStart() {
    return byteOffsetOf(parser.currentTokenLocation());
  }

  private int valueEnd() {
    return Math.max(skippedEnd, tokenEnd());
  }

  private int tokenEnd() {
    return byteOffsetOf(parser.currentLocation());
  }

  /** Counts on from the last place, since the parser only goes forward. */
  private int byteOffsetOf(TokenStreamLocation location) {
    int wanted = (int) location.getCharOffset();
    if (chars.length() == text.length) {
      return wanted;
    }
    Objects.checkFromToIndex(charOffset, wanted, chars.length());
    byteOffset += UnicodeUtil.calcUTF16toUTF8Length(chars, charOffset, wanted - charOffset);
    charOffset = wanted;
    return byteOffset;
  }

  private static String field(String name) {
    return "field " + Json.excerpt(name);
  }
}
