package tessera.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * An answer's status line and headers, but for those that frame it. Most answers share a few of
 * these, so each is encoded once. Immutable.
 */
final class ResponseHead {
  /** What an answer tells its client about their connection. */
  enum Persistence {
    IMPLIED(""),
    KEEP_ALIVE("connection: keep-alive\r\n"),
    CLOSE("connection: close\r\n");

    @SuppressWarnings("ImmutableEnumChecker") // Nothing writes to it.
    private final byte[] ending;

    Persistence(String header) {
      ending = bytesOf("\r\n" + header + "\r\n");
    }
  }

  private static final byte[] CONTENT_LENGTH = bytesOf("\r\ncontent-length: ");
  private static final byte[] CHUNKED = bytesOf("\r\ntransfer-encoding: chunked");
  private static final byte[] SERVER_TIMING = bytesOf("\r\nserver-timing: total;dur=");
  private static final int MAX_FRAMING_BYTES = 112;

  private final int status;
  private final Map<String, String> headers;

  /** Without the last line's end. */
  private final byte[] encoded;

  private ResponseHead(int status, Map<String, String> headers) {
    this.status = status;
    this.headers = headers;
    var text = new StringBuilder("HTTP/1.1 ").append(HttpResponseStatus.valueOf(status));
    headers.forEach((name, value) -> text.append("\r\n").append(name).append(": ").append(value));
    encoded = bytesOf(text.toString());
  }

  /** No cache may keep the answer, since only a node knows whether it is still true. */
  static ResponseHead of(int status, String contentType) {
    return new ResponseHead(
        status, Map.of("content-type", contentType, "cache-control", "no-store"));
  }

  /** The value must be the server's own text: nothing here escapes it. */
  ResponseHead with(String name, String value) {
    var more = new LinkedHashMap<>(headers);
    more.keySet().removeIf(name::equalsIgnoreCase);
    more.put(name, value);
    return new ResponseHead(status, more);
  }

  /** It needs no {@code Vary}, since no cache keeps it. */
  ResponseHead gzipped() {
    return with("content-encoding", "gzip");
  }

  int maxBytes() {
    return encoded.length + MAX_FRAMING_BYTES;
  }

  ByteBuf writeWhole(int length, long elapsedNanos, Persistence persistence, ByteBuf out) {
    long tenthsOfMillis = elapsedNanos / 100_000;
    return out.writeBytes(encoded)
        .writeBytes(SERVER_TIMING)
        .writeBytes(bytesOf(Long.toString(tenthsOfMillis / 10)))
        .writeByte('.')
        .writeByte('0' + (int) (tenthsOfMillis % 10))
        .writeBytes(CONTENT_LENGTH)
        .writeBytes(bytesOf(Integer.toString(length)))
        .writeBytes(persistence.ending);
  }

  ByteBuf writeStreamed(boolean chunked, Persistence persistence, ByteBuf out) {
    out.writeBytes(encoded);
    return (chunked ? out.writeBytes(CHUNKED) : out).writeBytes(persistence.ending);
  }

  private static byte[] bytesOf(String text) {
    return text.getBytes(ISO_8859_1);
  }
}
