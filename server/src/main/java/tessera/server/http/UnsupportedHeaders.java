package tessera.server.http;

import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_ENCODING;
import static io.netty.handler.codec.http.HttpHeaderNames.CONTENT_RANGE;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_NONE_MATCH;
import static io.netty.handler.codec.http.HttpHeaderNames.IF_UNMODIFIED_SINCE;
import static tessera.index.Refusal.Code.INVALID_REQUEST;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import tessera.index.Refusal;

/** The headers that change what a request means, and that this server does not follow. */
final class UnsupportedHeaders {
  private UnsupportedHeaders() {}

  /**
   * Throws {@code invalid_request}, and not 412, which would tell the client that its condition had
   * been tested.
   */
  static void refuseUnmet(HttpRequest head) {
    HttpHeaders headers = head.headers();
    if (headers.contains(CONTENT_ENCODING)
        && !headers.getAll(CONTENT_ENCODING).stream().allMatch("identity"::equalsIgnoreCase)) {
      throw INVALID_REQUEST.because("Content-Encoding: send the body uncompressed");
    }
    if (headers.contains(CONTENT_RANGE)) {
      throw INVALID_REQUEST.because("Content-Range: send the whole body");
    }
    if (headers.contains(IF_MATCH)) {
      throw unconditional("If-Match");
    }
    if (headers.contains(IF_UNMODIFIED_SINCE)) {
      throw unconditional("If-Unmodified-Since");
    }
    // No answer has an ETag, so a full answer is what such a GET asks for.
    boolean isGet = head.method().equals(HttpMethod.GET) || head.method().equals(HttpMethod.HEAD);
    if (isGet
        && (HttpUtil.getContentLength(head, 0L) > 0 || HttpUtil.isTransferEncodingChunked(head))) {
      throw INVALID_REQUEST.because(
          "body: a proxy may drop a GET's, and so change the question; use parameters, or POST");
    }
    if (!isGet && headers.contains(IF_NONE_MATCH)) {
      throw unconditional("If-None-Match");
    }
  }

  private static Refusal unconditional(String header) {
    return INVALID_REQUEST.because(
        header + ": requests cannot be conditional; to order writes, give each a version");
  }
}
