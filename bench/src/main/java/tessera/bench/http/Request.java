package tessera.bench.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeadersFactory;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** An HTTP request. Both Tessera and OpenSearch take lines of JSON under JSON's own media type. */
public record Request(String method, String target, String body, @Nullable String idempotencyKey) {
  public Request(String method, String target, String body) {
    this(method, target, body, null);
  }

  public static Request get(String target) {
    return new Request("GET", target, "");
  }

  public static Request post(String target, String body) {
    return new Request("POST", target, body);
  }

  FullHttpRequest encode(String host) {
    byte[] bytes = body.getBytes(UTF_8);
    var request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.valueOf(method),
            target,
            Unpooled.wrappedBuffer(bytes),
            DefaultHttpHeadersFactory.headersFactory().withValidation(false).newHeaders(),
            EmptyHttpHeaders.INSTANCE);
    request
        .headers()
        .add(HttpHeaderNames.HOST, host)
        .add(HttpHeaderNames.CONTENT_TYPE, "application/json")
        .addInt(HttpHeaderNames.CONTENT_LENGTH, bytes.length);
    if (idempotencyKey != null) {
      request.headers().add("Idempotency-Key", idempotencyKey);
    }
    return request;
  }
}
