package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Optional;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.schema.Attributes;
import tessera.index.schema.Field;
import tessera.index.schema.Schema;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/**
 * What a line of a batch acts on, read no further than its id. That is enough, since {@link
 * LineReader} refuses a line with a second operation or a second id.
 *
 * @param id null if it selects listings by a filter, and {@linkplain ExactFilter#isKey a key} if it
 *     restores one
 */
record LineTarget(@Nullable BytesRef id, boolean deletes, boolean patches) {
  private static final BytesRef PUT = new BytesRef("put");
  private static final BytesRef PATCH = new BytesRef("patch");
  private static final BytesRef DELETE = new BytesRef("delete");
  private static final BytesRef ID = new BytesRef("id");

  /** Null only if the line is invalid. An invalid line may have a target all the same. */
  static @Nullable LineTarget of(byte[] bytes, int start, int end) {
    Opening opening = new Opening(bytes, start, end);
    BytesRef verb = opening.stringAfter('{');
    if ((PUT.equals(verb) || PATCH.equals(verb) || DELETE.equals(verb))
        && opening.skip(':')
        && ID.equals(opening.stringAfter('{'))) {
      BytesRef id = opening.stringAfter(':');
      if (id != null) {
        return new LineTarget(id, DELETE.equals(verb), PATCH.equals(verb));
      }
    }
    return parse(new String(bytes, start, end - start, UTF_8));
  }

  /** Whether a patch names a field that no {@link Overlay} can change. */
  static boolean isRewrite(byte[] bytes, int start, int length, Schema schema) {
    String line = new String(bytes, start, length, UTF_8);
    try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), line)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (parser.nextToken() == JsonToken.START_OBJECT
            && (name.equals("patch") || name.equals("set"))) {
          return namesTerms(parser, schema);
        }
        parser.skipChildren();
      }
      return false;
    } catch (JacksonException invalid) {
      return false;
    }
  }

  private static boolean namesTerms(JsonParser changes, Schema schema) {
    for (String name = changes.nextName(); name != null; name = changes.nextName()) {
      Optional<Field> named =
          schema.field(name).isPresent() ? schema.field(name) : Attributes.resolve(name, schema);
      if (!name.equals("id") && named.isPresent() && !Overlay.canChange(named.get(), schema)) {
        return true;
      }
      changes.nextToken();
      changes.skipChildren();
    }
    return false;
  }

  private static @Nullable LineTarget parse(String line) {
    try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), line)) {
      parser.nextToken();
      for (String name = parser.nextName(); name != null; name = parser.nextName()) {
        if (parser.nextToken() == JsonToken.START_OBJECT && LineReader.VERBS.contains(name)) {
          if (name.equals(LineReader.RESTORE_FILTER)) {
            return new LineTarget(new BytesRef(ExactFilter.ALL.key()), false, false);
          }
          boolean deletes = name.startsWith("delete");
          boolean patches = name.startsWith("patch");
          return name.endsWith("_where")
              ? new LineTarget(null, deletes, patches)
              : byId(parser, deletes, patches);
        }
        parser.skipChildren();
      }
      return null;
    } catch (JacksonException invalid) {
      return null;
    }
  }

  private static @Nullable LineTarget byId(JsonParser parser, boolean deletes, boolean patches) {
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      JsonToken value = parser.nextToken();
      if (name.equals("id")
          && (value == JsonToken.VALUE_STRING || value == JsonToken.VALUE_NUMBER_INT)) {
        return new LineTarget(new BytesRef(parser.getString().getBytes(UTF_8)), deletes, patches);
      }
      parser.skipChildren();
    }
    return null;
  }

  /** The first tokens of a line, for the usual one that begins with its operation and its id. */
  private static final class Opening {
    private final byte[] bytes;
    private final int end;
    private int at;

    Opening(byte[] bytes, int start, int end) {
      this.bytes = bytes;
      this.at = start;
      this.end = end;
    }

    boolean skip(char wanted) {
      at = OperationReader.skipBlanks(bytes, at);
      return at < end && bytes[at++] == wanted;
    }

    /** Null unless the mark comes next, and then a string without escapes. */
    @Nullable BytesRef stringAfter(char mark) {
      if (!skip(mark) || !skip('"')) {
        return null;
      }
      int from = at;
      int to = ByteSearch.endOfPlainText(bytes, from, end);
      at = to + 1;
      return to < end && bytes[to] == '"' ? new BytesRef(bytes, from, to - from) : null;
    }
  }
}
