package tessera.store.write.round;

import java.util.List;
import java.util.Objects;
import tessera.store.config.Config;
import tessera.store.round.Round;

/**
 * How far the primary may run ahead of a partition: by the lag limit. It keeps the rounds that the
 * partition lacks on its heap. Half of the room for those is given out evenly over that time, so
 * rounds become fewer and larger before it would run out.
 */
final class RoundWindow {
  private static final long MOST_BYTES = 32 << 20;

  /** With the state that a builder which cannot commit keeps for it. */
  private static final long ROUND_BYTES = 1 << 10;

  private RoundWindow() {}

  /** Whether a further round may follow those that some partition has not published. */
  static boolean isOpen(List<Round> unpublished, Config config, long servedMillis) {
    if (unpublished.isEmpty()) {
      return true;
    }
    double usedShare =
        (double) (servedMillis - unpublished.getFirst().servedMillis())
            / (double) config.limits().maxLag().toMillis();
    long bytes =
        unpublished.stream()
            .mapToLong(round -> ROUND_BYTES + configBytes(round) + round.keysBytes())
            .sum();
    return usedShare <= 1 && (double) bytes < (1 + usedShare) / 2 * (double) MOST_BYTES;
  }

  private static long configBytes(Round round) {
    Config config = round.config();
    return config == null
        ? 0
        : (long) config.schema().length()
            + Objects.requireNonNullElse(config.nextSchema(), "").length()
            + config.synonyms().json().length()
            + config.storedRanking().sizeBytes();
  }
}
