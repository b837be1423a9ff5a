package tessera.index.listing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRef;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/**
 * A filter that asks for each of some {@linkplain ExactValue values}, in their order. Those that
 * hold for a listing can be looked up by its values, however many there are. Immutable.
 */
public final class ExactFilter {
  /** A key starts with this byte, which UTF-8 lacks, and so no listing's id does. */
  private static final byte KEY_MARK = (byte) 0xFF;

  private static final int DIGEST_BYTES = 16;

  /** It asks for nothing, and so holds for every listing. */
  public static final ExactFilter ALL = new ExactFilter(null, null, new byte[DIGEST_BYTES]);

  private final @Nullable ExactFilter shorter;
  private final @Nullable ExactValue last;
  private final byte[] digest;

  private ExactFilter(@Nullable ExactFilter shorter, @Nullable ExactValue last, byte[] digest) {
    this.shorter = shorter;
    this.last = last;
    this.digest = digest;
  }

  /** Whether an id among the rows of versions is a filter's, and so belongs to every partition. */
  public static boolean isKey(BytesRef id) {
    return id.length > 0 && id.bytes[id.offset] == KEY_MARK;
  }

  /** Reads what {@link #toString} gives. Empty for any other JSON. */
  static Optional<ExactFilter> parse(JsonNode json) {
    List<ExactValue> values = new ArrayList<>();
    json.forEachEntry(
        (name, wanted) ->
            (wanted.isObject() ? wanted.path("all").valueStream() : Stream.of(wanted))
                .flatMap(value -> ExactValue.asStored(name, value).stream())
                .forEach(values::add));
    return Optional.of(of(values)).filter(it -> Json.MAPPER.readTree(it.toString()).equals(json));
  }

  /** Takes them in any order. */
  static ExactFilter of(List<ExactValue> values) {
    ExactFilter filter = ALL;
    for (ExactValue value : values.stream().sorted().distinct().toList()) {
      filter = filter.and(value);
    }
    return filter;
  }

  /** Whether the value comes after all of its own. */
  public boolean canGoOnWith(ExactValue value) {
    return last == null || last.compareTo(value) < 0;
  }

  /** With one more value, with which it {@linkplain #canGoOnWith can go on}. */
  public ExactFilter and(ExactValue value) {
    try {
      MessageDigest sha = MessageDigest.getInstance("SHA-256");
      sha.update(digest);
      sha.update(value.name().getBytes(UTF_8));
      sha.update(KEY_MARK);
      sha.update((byte) (value.json().isString() ? 1 : 0));
      sha.update(value.json().asString().getBytes(UTF_8));
      return new ExactFilter(this, value, Arrays.copyOf(sha.digest(), DIGEST_BYTES));
    } catch (NoSuchAlgorithmException required) {
      throw new IllegalStateException(required);
    }
  }

  public List<ExactValue> values() {
    Deque<ExactValue> values = new ArrayDeque<>();
    for (ExactFilter at = this; at.last != null && at.shorter != null; at = at.shorter) {
      values.addFirst(at.last);
    }
    return List.copyOf(values);
  }

  /** The id of its row of versions. It is stored, so its form cannot change. */
  public byte[] key() {
    return ByteBuffer.allocate(1 + DIGEST_BYTES).put(KEY_MARK).put(digest).array();
  }

  /** The id of the row that tells how the filters that begin with it go on. */
  public byte[] branchKey() {
    return Arrays.copyOf(key(), 2 + DIGEST_BYTES);
  }

  /** Without its last value. {@link #ALL} has none to lose. */
  public ExactFilter shorter() {
    return shorter == null ? this : shorter;
  }

  /** The {@linkplain ExactValue#group group} of its last value, or empty for {@link #ALL}. */
  public String lastGroup() {
    return last == null ? "" : last.group();
  }

  /** Its JSON, as a write takes it. */
  @Override
  public String toString() {
    Map<String, Object> json = new LinkedHashMap<>();
    values().stream()
        .collect(
            Collectors.groupingBy(
                ExactValue::name,
                LinkedHashMap::new,
                Collectors.mapping(ExactValue::json, Collectors.toList())))
        .forEach(
            (name, all) -> json.put(name, all.size() == 1 ? all.getFirst() : Map.of("all", all)));
    return Json.MAPPER.writeValueAsString(
        json.isEmpty() ? Map.of("id", Map.of("exists", true)) : json);
  }
}
