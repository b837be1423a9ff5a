package tessera.server;

import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.server.http.Exchange;

/** Reads a request's {@code Idempotency-Key}. */
final class IdempotencyKeyHeader {
  private static final int MAX_KEY_BYTES = 256;

  private IdempotencyKeyHeader() {}

  static @Nullable String of(Exchange exchange) {
    List<String> keys = exchange.headers("Idempotency-Key");
    if (keys.isEmpty()) {
      return null;
    }
    String key = keys.getFirst();
    if (keys.size() > 1 || key.isEmpty()) {
      throw INVALID_REQUEST.because("Idempotency-Key: must be given once, and not be empty");
    }
    if (key.length() > MAX_KEY_BYTES) {
      throw TOO_LARGE.because("Idempotency-Key: may have at most " + MAX_KEY_BYTES + " bytes");
    }
    return key;
  }

  /**
   * For a PUT or a DELETE, which HTTP lets any proxy repeat without a trace.
   *
   * @param alternative ends the refusal, with what else would make the request safe
   */
  static void require(Exchange exchange, String alternative) {
    if (of(exchange) == null) {
      throw INVALID_REQUEST.because(
          "Idempotency-Key: a proxy may repeat a PUT or DELETE after later writes, so send this"
              + " header with a new value, such as a UUID"
              + alternative);
    }
  }
}
