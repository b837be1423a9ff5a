package tessera.index.search.answer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import tools.jackson.core.io.JsonStringEncoder;

/** Appends the pieces of a search's answer, and bounds its size. */
public final class JsonOutput {
  public static final int MAX_BYTES = 64 << 20;

  private final BytesRefBuilder json;
  private final int start;

  public JsonOutput(BytesRefBuilder json) {
    this.json = json;
    start = json.length();
  }

  public JsonOutput raw(String ascii) {
    int at = json.length();
    json.grow(at + ascii.length());
    byte[] bytes = json.bytes();
    for (int i = 0; i < ascii.length(); i++) {
      bytes[at + i] = (byte) ascii.charAt(i);
    }
    json.setLength(at + ascii.length());
    return this;
  }

  public JsonOutput raw(BytesRef written) {
    json.append(written);
    return this;
  }

  /** Appends {@code ,"missing":[...]}. */
  public void missing(List<byte[]> ids) {
    raw(",\"missing\":[");
    for (int i = 0; i < ids.size(); i++) {
      commaUnlessFirst(i).string(ids.get(i), 0, ids.get(i).length);
    }
    raw("]");
  }

  public JsonOutput commaUnlessFirst(int index) {
    return raw(index == 0 ? "" : ",");
  }

  public JsonOutput number(long value) {
    return raw(Long.toString(value));
  }

  /** Takes the number of matches, or any number past the bound if there are more. */
  public JsonOutput total(long count, long countUpTo) {
    return total(count, countUpTo, /* mayBeExact= */ true);
  }

  public JsonOutput total(long count, long countUpTo, boolean mayBeExact) {
    raw("{\"value\":").number(Math.min(count, countUpTo));
    return raw(mayBeExact && count <= countUpTo ? ",\"exact\":true}" : ",\"exact\":false}");
  }

  public JsonOutput string(String text) {
    byte[] escaped = JsonStringEncoder.getInstance().quoteAsUTF8(text);
    json.append((byte) '"');
    json.append(escaped, 0, escaped.length);
    json.append((byte) '"');
    return this;
  }

  public JsonOutput strings(List<String> texts) {
    raw("[");
    for (int i = 0; i < texts.size(); i++) {
      commaUnlessFirst(i).string(texts.get(i));
    }
    return raw("]");
  }

  /** Takes UTF-8. Few strings need an escape, and the others are just copied. */
  public JsonOutput string(byte[] utf8, int from, int to) {
    for (int i = from; i < to; i++) {
      if (Byte.toUnsignedInt(utf8[i]) < ' ' || utf8[i] == '"' || utf8[i] == '\\') {
        return string(new String(utf8, from, to - from, UTF_8));
      }
    }
    json.append((byte) '"');
    json.append(utf8, from, to - from);
    json.append((byte) '"');
    return this;
  }

  public void requireRoom() {
    requireRoomFor(json.length() - start);
  }

  public static void requireRoomFor(long answerBytes) {
    if (answerBytes > MAX_BYTES) {
      throw TOO_LARGE.because(
          "the answer would pass %d MiB; lower limit or name fewer fields, or use an export"
              .formatted(MAX_BYTES >> 20));
    }
  }
}
