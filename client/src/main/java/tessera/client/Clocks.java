package tessera.client;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import java.time.Duration;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import tools.jackson.core.JacksonException;

/**
 * Puts the moment when a caller gives up in terms of a node's clock, so that the node can refuse a
 * change that reaches it later. A node whose clock is ahead says so by refusing one. Thread-safe.
 */
final class Clocks {
  static final String DEADLINE = "Tessera-Deadline";

  /** A clock may be set right, and a stale correction would then let late requests in. */
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);

  private record Reading(long millis, long atNanos) {}

  private final Map<String, Reading> byAddress = new ConcurrentHashMap<>();

  /** The node's time, if it refused the request as late. Nothing was then applied. */
  static OptionalLong timeIn(Reply reply) {
    try {
      return reply.status() == HTTP_UNAVAILABLE
          ? reply.json().path("now_ms").longValueOpt()
          : OptionalLong.empty();
    } catch (JacksonException notFromANode) {
      return OptionalLong.empty();
    }
  }

  long deadlineMillis(String address, Duration wait) {
    Reading last = byAddress.get(address);
    if (last != null) {
      Duration age = Duration.ofNanos(System.nanoTime() - last.atNanos);
      if (age.compareTo(TRUSTED_FOR) < 0) {
        return last.millis + age.plus(wait).toMillis();
      }
      byAddress.remove(address, last);
    }
    return System.currentTimeMillis() + wait.toMillis();
  }

  void learn(String address, Reply reply) {
    timeIn(reply).ifPresent(now -> byAddress.put(address, new Reading(now, System.nanoTime())));
  }
}
