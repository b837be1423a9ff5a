package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntUnaryOperator;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;
import org.jspecify.annotations.Nullable;
import tessera.index.ByteSearch;
import tessera.index.Json;
import tessera.index.Refusal;
import tessera.index.schema.Schema;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.databind.JsonNode;

/** Reads and validates the NDJSON body of a write. */
public final class OperationReader {
  public static final int MAX_LINES = 10_000;
  public static final int MAX_BATCH_BYTES = 32 << 20;
  public static final int MAX_LISTING_BYTES = 1 << 20;
  public static final int MAX_VERSIONS_BYTES = 1 << 20;
  public static final int MAX_ID_BYTES = 256;
  public static final int MAX_KEYWORD_BYTES = 4096;
  public static final int MAX_KEYWORD_VALUES = 1000;

  private static final BytesRef BYTE_ORDER_MARK = new BytesRef("\uFEFF");

  private OperationReader() {}

  /** By field, why each value of an exported listing that does not fit is not indexed. */
  public static Map<String, Refusal> misfitsIn(String listing, Schema schema) {
    return misfitsIn(listing, schema, null);
  }

  /** The same, of a listing from before this field of the schema was added. */
  public static Map<String, Refusal> misfitsIn(
      String listing, Schema schema, @Nullable String added) {
    return ValueChecker.misfitsIn(new BytesRef(listing), schema, added);
  }

  /** Returns at least one operation, or throws a {@link Refusal} naming line and field. */
  public static List<Operation> parse(byte[] ndjson, Schema schema) {
    List<Operation> operations = new ArrayList<>();
    parse(ndjson, IntUnaryOperator.identity(), schema, _ -> {}, operations::add);
    return operations;
  }

  /**
   * The same, one at a time.
   *
   * @param numbering from a line's number here, counted from 1, to the one that its client knows
   * @param beforeLine hears each line's length before it is read
   */
  public static void parse(
      byte[] ndjson,
      IntUnaryOperator numbering,
      Schema schema,
      IntConsumer beforeLine,
      Consumer<Operation> each) {
    requireSize(ndjson);
    int malformedAt = Json.firstMalformed(ndjson);
    int count = 0;
    for (int place = 1, from = textStart(ndjson); from < ndjson.length; place++) {
      int line = numbering.applyAsInt(place);
      int start = skipBlanks(ndjson, from);
      int end = ByteSearch.indexOf(ndjson, start, ndjson.length, '\n');
      beforeLine.accept(end - start);
      Operation operation = null;
      try {
        requireUtf8(malformedAt - from, end - from);
        if (start < end) {
          requireCount(++count);
          operation = LineReader.read(line, new BytesRef(ndjson, start, end - start), schema);
        }
      } catch (Refusal refusal) {
        throw refusal.at("line " + line);
      }
      if (operation != null) {
        each.accept(operation);
      }
      from = end + 1;
    }
    requireCount(count);
  }

  static void requireSize(byte[] ndjson) {
    if (ndjson.length > MAX_BATCH_BYTES) {
      throw TOO_LARGE.because("a batch may hold up to " + MAX_BATCH_BYTES + " bytes");
    }
  }

  static void requireCount(int count) {
    if (count > MAX_LINES) {
      throw TOO_LARGE.because("a batch may hold up to " + MAX_LINES + " operations");
    }
    if (count == 0) {
      throw INVALID_REQUEST.because("a batch needs at least one operation");
    }
  }

  static void requireUtf8(int malformedAt, int lineBytes) {
    if (malformedAt < lineBytes) {
      throw INVALID_REQUEST.because("byte " + (malformedAt + 1) + " is not valid UTF-8");
    }
  }

  /**
   * Rewrites a request to {@code /v1/listings/{id}} as a batch of one line.
   *
   * @param verb {@code put}, {@code patch} or {@code delete}
   * @param body a JSON object, whose {@code id}, if it has one, must agree. A delete needs none.
   */
  public static byte[] batchOfOne(String verb, String id, OptionalLong version, byte[] body) {
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    line.writeBytes(("{\"" + verb + "\":").getBytes(UTF_8));
    line.writeBytes(
        withId(id, verb.equals("delete") && isBlank(body) ? "{}".getBytes(UTF_8) : body));
    version.ifPresent(given -> line.writeBytes((",\"version\":" + given).getBytes(UTF_8)));
    line.writeBytes("}\n".getBytes(UTF_8));
    return line.toByteArray();
  }

  /** Whether such a body has an {@code id} of its own. */
  public static boolean hasId(byte[] body) {
    return !isBlank(body)
        && Json.read(Arrays.copyOfRange(body, textStart(body), body.length)).has("id");
  }

  /** The body on one line, with the id in it. Its values keep their bytes. */
  private static byte[] withId(String id, byte[] body) {
    if (body.length > MAX_LISTING_BYTES) {
      throw LineReader.listingTooLarge();
    }
    byte[] json = Arrays.copyOfRange(body, textStart(body), body.length);
    JsonNode listing = Json.read(json);
    if (!listing.isObject()) {
      throw INVALID_REQUEST.because("the body must be a JSON object");
    }
    LineReader.joinLines(json);
    JsonNode given = listing.get("id");
    if (given != null) {
      if (!(given.isString() || given.isIntegralNumber()) || !idAsWritten(json).equals(id)) {
        throw INVALID_REQUEST.because(
            "field \"id\": must agree with the id in the URL; a proxy may rewrite a path, so use /v1/listings?id=ID");
      }
      return json;
    }
    String opening = "{\"id\":\"" + StoredMember.escape(id) + (listing.isEmpty() ? "\"" : "\",");
    int members = skipBlanks(json, 0) + 1;
    ByteArrayOutputStream result = new ByteArrayOutputStream();
    result.writeBytes(opening.getBytes(UTF_8));
    result.write(json, members, json.length - members);
    return result.toByteArray();
  }

  /** As a batch reads it, which keeps the sign of -0. The object must have one. */
  private static String idAsWritten(byte[] object) {
    try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), object)) {
      parser.nextToken();
      while (!"id".equals(parser.nextName())) {
        parser.nextToken();
        parser.skipChildren();
      }
      parser.nextToken();
      return parser.getString();
    }
  }

  private static boolean isBlank(byte[] body) {
    return new String(body, UTF_8).isBlank();
  }

  static int textStart(byte[] bytes) {
    return StringHelper.startsWith(bytes, BYTE_ORDER_MARK) ? BYTE_ORDER_MARK.length : 0;
  }

  static int skipBlanks(byte[] bytes, int from) {
    int at = from;
    while (at < bytes.length && (bytes[at] == ' ' || bytes[at] == '\t' || bytes[at] == '\r')) {
      at++;
    }
    return at;
  }
}
