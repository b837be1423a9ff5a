package tessera.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.regex.Pattern;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * How all JSON is read: UTF-8 only, decimals exact, no repeated member and nothing left over.
 *
 * <p>Jackson's table of names is off. Clients choose the names, and with it on, what one has sent
 * stays on the heap and can fail or slow the parsing of another's. Without it Jackson reads chars,
 * so its locations have no byte offset, and it does not check that bytes are UTF-8.
 */
public final class Json {
  public static final int MAX_DEPTH = 100;
  public static final int MAX_NUMBER_DIGITS = 1000;
  public static final int MAX_NAME_CHARS = 50_000;

  public static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
          .disable(TokenStreamFactory.Feature.CANONICALIZE_PROPERTY_NAMES)
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(MAX_DEPTH)
                  .maxNumberLength(MAX_NUMBER_DIGITS)
                  .maxNameLength(MAX_NAME_CHARS)
                  .build())
          .build();

  public static final JsonMapper MAPPER =
      JsonMapper.builder(FACTORY)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** For text this short, setting up a decoder takes longer than the decoding. */
  private static final int SHORT_BYTES = 4096;

  private static final int MAX_EXCERPT_CHARS = 64;
  private static final int MAX_CAUSE_CHARS = 256;

  /** The parts of Jackson's messages that name its own settings, which a client cannot change. */
  private static final Pattern SETTINGS =
      Pattern.compile(
          ", from `[^`]*`|: enable `.*| \\((start marker|for \\w+ starting|not recognized as one).*");

  private Json() {}

  /** Reads one value from a client, or throws a {@link Refusal}. No input gives a missing node. */
  public static JsonNode read(byte[] json) {
    boolean isShortAscii = json.length <= SHORT_BYTES && isAscii(json);
    int malformedAt = isShortAscii ? json.length : firstMalformed(json);
    if (malformedAt < json.length) {
      throw INVALID_REQUEST.because(
          "not valid JSON: byte " + (malformedAt + 1) + " is not valid UTF-8");
    }
    try {
      return isShortAscii ? MAPPER.readTree(new String(json, ISO_8859_1)) : MAPPER.readTree(json);
    } catch (JacksonException e) {
      throw refusal(e);
    } catch (NumberFormatException e) {
      throw INVALID_REQUEST.because("a number's exponent is out of range");
    }
  }

  private static boolean isAscii(byte[] bytes) {
    int all = 0;
    for (byte each : bytes) {
      all |= each;
    }
    return all >= 0;
  }

  /** Where the bytes stop being UTF-8, or their length. */
  public static int firstMalformed(byte[] bytes) {
    CharsetDecoder decoder = UTF_8.newDecoder();
    ByteBuffer in = ByteBuffer.wrap(bytes);
    CharBuffer discarded = CharBuffer.allocate(Math.min(bytes.length, 4096));
    CoderResult result;
    do {
      result = decoder.decode(in, discarded.clear(), true);
    } while (result.isOverflow());
    return in.position();
  }

  /** What to tell a client whose JSON could not be read. */
  public static Refusal refusal(JacksonException e) {
    String cause =
        shorten(SETTINGS.matcher(e.getOriginalMessage()).replaceAll(""), MAX_CAUSE_CHARS);
    return e instanceof StreamConstraintsException
        ? TOO_LARGE.because(cause)
        : INVALID_REQUEST.because("not valid JSON: " + cause);
  }

  /** A client's text in quotes, cut short enough for a message. */
  public static String excerpt(String text) {
    return '"' + shorten(text, MAX_EXCERPT_CHARS) + '"';
  }

  /** Also replaces half surrogate pairs, which no answer could carry. */
  private static String shorten(String text, int maxChars) {
    String cut = text.length() <= maxChars ? text : text.substring(0, maxChars) + "...";
    return new String(cut.getBytes(UTF_8), UTF_8);
  }
}
