package tessera.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import org.apache.lucene.util.BytesRef;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;

/**
 * A whole answer. Its body is the first {@code length} bytes of an array, which {@link
 * Exchange#respond} copies, so it may be a buffer that the thread reuses.
 */
public final class Response {
  public static final String OK = "ok";

  private static final ResponseHead JSON = ResponseHead.of(200, "application/json");

  private final ResponseHead head;
  private final String code;
  private final byte[] bytes;
  private final int length;

  Response(ResponseHead head, String code, byte[] bytes, int length) {
    this.head = head;
    this.code = code;
    this.bytes = bytes;
    this.length = length;
  }

  public static Response of(String contentType, byte[] bytes, int length) {
    return new Response(ResponseHead.of(200, contentType), OK, bytes, length);
  }

  public static Response json(byte[] bytes, int length) {
    return new Response(JSON, OK, bytes, length);
  }

  public static Response json(JsonNode value) {
    byte[] bytes = Json.MAPPER.writeValueAsBytes(value);
    return json(bytes, bytes.length);
  }

  public Response withHeader(String name, String value) {
    return new Response(head.with(name, value), code, bytes, length);
  }

  Response gzipped() {
    BytesRef packed = Gzip.whole(bytes, length);
    return new Response(head.gzipped(), code, packed.bytes, packed.length);
  }

  public int length() {
    return length;
  }

  public byte[] copyOfBody() {
    return Arrays.copyOf(bytes, length);
  }

  /** The most that {@link #encode} gives. */
  int encodedBytes() {
    return head.maxBytes() + length;
  }

  /** Either {@code ok} or a problem's code. */
  String code() {
    return code;
  }

  /** In one buffer, which one system call can send. */
  ByteBuf encode(
      ByteBufAllocator allocator,
      ResponseHead.Persistence persistence,
      boolean withBody,
      long elapsedNanos) {
    int bodyBytes = withBody ? length : 0;
    ByteBuf out = allocator.ioBuffer(head.maxBytes() + bodyBytes);
    return head.writeWhole(length, elapsedNanos, persistence, out).writeBytes(bytes, 0, bodyBytes);
  }
}
