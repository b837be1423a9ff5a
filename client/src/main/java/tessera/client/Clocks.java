package tessera.client;

import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.joining;

import java.net.http.HttpHeaders;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;

/**
 * Puts the moment when a caller gives up in terms of the nodes' own clocks, so that a node can
 * refuse a change that reaches it later. A reading is dated when it arrives, so a deadline can only
 * be early. An address may be a balancer's, and so have many clocks. Thread-safe.
 */
final class Clocks {
  static final String DEADLINES = "Tessera-Clock-Deadline";
  private static final String READING = "Tessera-Clock";
  private static final Pattern NAME_AND_MILLIS = Pattern.compile("(\\w+)=(\\d{1,18})");

  /** Clocks run at slightly different rates. */
  private static final Duration TRUSTED_FOR = Duration.ofMinutes(1);

  /** No node's clock. A node refuses it, and gives its own. */
  private static final String NONE = "none";

  private record Clock(String address, String name) {}

  private record Reading(long millis, long atNanos) {
    boolean isTrusted() {
      return System.nanoTime() - atNanos < TRUSTED_FOR.toNanos();
    }
  }

  private final Map<Clock, Reading> readings = new ConcurrentHashMap<>();

  /** Whether the node did nothing, for want of a deadline that it could meet, and gave its time. */
  static boolean asksAgain(HttpHeaders headers, Reply reply) {
    try {
      return reply.status() == HTTP_UNAVAILABLE
          && readingIn(headers).matches()
          && reply.json().has("now_ms");
    } catch (JacksonException notFromANode) {
      return false;
    }
  }

  boolean knows(String address) {
    return trustedAt(address).findAny().isPresent();
  }

  /** The value of {@link #DEADLINES} for a caller that gives up at this {@link System#nanoTime}. */
  String deadlines(String address, long dueNanos) {
    String all =
        trustedAt(address)
            .map(each -> each.getKey().name + "=" + millisAt(dueNanos, each.getValue()))
            .collect(joining(","));
    return all.isEmpty() ? NONE + "=0" : all;
  }

  /** Takes in the answer to a change, or to {@link Request#LIVE}. */
  void learn(String address, HttpHeaders headers) {
    readings.values().removeIf(reading -> !reading.isTrusted());
    Matcher given = readingIn(headers);
    boolean hasClock = given.matches();
    readings.put(
        new Clock(address, hasClock ? given.group(1) : NONE),
        new Reading(hasClock ? Long.parseLong(given.group(2)) : 0, System.nanoTime()));
  }

  private Stream<Map.Entry<Clock, Reading>> trustedAt(String address) {
    return readings.entrySet().stream()
        .filter(each -> each.getKey().address.equals(address) && each.getValue().isTrusted());
  }

  private static long millisAt(long nanos, Reading reading) {
    return reading.millis + NANOSECONDS.toMillis(nanos - reading.atNanos);
  }

  private static Matcher readingIn(HttpHeaders headers) {
    return NAME_AND_MILLIS.matcher(headers.firstValue(READING).orElse(""));
  }
}
