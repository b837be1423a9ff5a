package tessera.client;

import java.time.Instant;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Makes and checks keys. The client's own bear the time of their first use, so that any process can
 * tell when the cluster may have forgotten one.
 */
final class IdempotencyKeys {
  private static final Pattern OWN = Pattern.compile("tessera-([0-9]{1,18})-[0-9a-f-]{36}");

  private IdempotencyKeys() {}

  static String create(long wallMillis) {
    return "tessera-" + wallMillis + "-" + UUID.randomUUID();
  }

  /** Empty for a caller's key. */
  static Optional<Instant> madeAt(String key) {
    return Optional.of(OWN.matcher(key))
        .filter(Matcher::matches)
        .map(own -> Instant.ofEpochMilli(Long.parseLong(own.group(1))));
  }

  static void requireSendable(String key) {
    if (!key.matches("[!-~]([ -~]*[!-~])?")) {
      throw new IllegalArgumentException("an idempotency key must be printable ASCII, unpadded");
    }
  }
}
