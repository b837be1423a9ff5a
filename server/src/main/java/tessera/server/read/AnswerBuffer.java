package tessera.server.read;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.function.IntConsumer;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.server.http.Response;
import tessera.store.id.Token;

/** JSON in the making, in a buffer that is reused. The index writes listings straight into it. */
final class AnswerBuffer {
  /** A buffer that one large answer grew past this is not kept for the next. */
  static final int KEPT_BYTES = 1 << 20;

  private static final byte[] NO_HITS = "\"hits\":[]".getBytes(ISO_8859_1);
  private static final String NO_MATCHES = ",\"total\":{\"value\":0,\"exact\":true}";

  private BytesRefBuilder json = new Buffer();
  private @Nullable IntConsumer beforeLarge;
  private long largeBytes;

  /** Hundreds of answers in a row come from one snapshot. */
  private @Nullable Token lastOpened;

  private byte[] lastOpening = {};

  private final class Buffer extends BytesRefBuilder {
    @Override
    public void grow(int capacity) {
      if (capacity > bytes().length) {
        if (capacity > KEPT_BYTES && beforeLarge != null) {
          beforeLarge.accept(capacity);
        }
        super.grow(capacity);
        largeBytes += capacity > KEPT_BYTES ? bytes().length : 0;
      }
    }
  }

  /** Until this is cleared, tells of each size that it is about to grow to, once that is large. */
  void watch(IntConsumer beforeLarge) {
    this.beforeLarge = beforeLarge;
  }

  /** All that it has allocated since it became large. */
  long largeBytes() {
    return largeBytes;
  }

  BytesRefBuilder json() {
    return json;
  }

  int length() {
    return json.length();
  }

  /** Appends ASCII, unescaped: the server's own punctuation, numbers, tokens and cursors. */
  AnswerBuffer append(String ascii) {
    int start = json.length();
    json.grow(start + ascii.length());
    for (int i = 0; i < ascii.length(); i++) {
      json.setByteAt(start + i, (byte) ascii.charAt(i));
    }
    json.setLength(start + ascii.length());
    return this;
  }

  AnswerBuffer append(byte[] ascii) {
    json.append(ascii, 0, ascii.length);
    return this;
  }

  /** Opens an object with the members that name its snapshot. */
  AnswerBuffer open(Token snapshot) {
    if (!snapshot.equals(lastOpened)) {
      lastOpened = snapshot;
      String members =
          "{\"snapshot\":" + snapshot.seq() + ",\"token\":\"" + snapshot.encode() + "\"";
      lastOpening = members.getBytes(ISO_8859_1);
    }
    return append(lastOpening);
  }

  /** Whether the last page, which starts here, has a total of 0. Its hits may only be deferred. */
  boolean matchedNothing(int start) {
    int end = start + NO_HITS.length;
    return end <= length()
        && Arrays.equals(json.bytes(), start, end, NO_HITS, 0, NO_HITS.length)
        && new String(json.bytes(), end, length() - end, ISO_8859_1).contains(NO_MATCHES);
  }

  /** Valid until this is cleared. */
  Response toResponse() {
    return Response.json(json.bytes(), json.length());
  }

  void clear() {
    if (json.bytes().length > KEPT_BYTES) {
      json = new Buffer();
    }
    beforeLarge = null;
    largeBytes = 0;
    json.clear();
  }
}
