package tessera.store.write.round;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.store.round.RoundKeys;

class RoundWindowTest {
  private static final Duration LAG = Duration.ofMinutes(10);
  private static final Limits LIMITS = new Limits(LAG, LAG, LAG, 0, 1);
  private static final Config CONFIG = new Config("{}", LIMITS);

  @Test
  void theFastestWriterGetsRoundsInEachSecondUntilTheLagLimit() {
    List<Round> rounds = new ArrayList<>(Collections.nCopies(16_000, round(null)));
    for (long millis = 0; millis <= LAG.toMillis(); millis += 1000) {
      assertThat(RoundWindow.isOpen(rounds, CONFIG, millis)).as("after %d ms", millis).isTrue();
      while (RoundWindow.isOpen(rounds, CONFIG, millis)) {
        rounds.addAll(Collections.nCopies(16, round(null)));
      }
    }
    assertThat(rounds).hasSize(32_768);
    assertThat(RoundWindow.isOpen(List.of(round(null)), CONFIG, LAG.toMillis() + 1)).isFalse();
  }

  @Test
  void configurationsCountByTheirSize() {
    Round large = round(new Config(" ".repeat(1 << 20), LIMITS));
    assertThat(RoundWindow.isOpen(Collections.nCopies(1000, round(CONFIG)), CONFIG, 0)).isTrue();
    assertThat(RoundWindow.isOpen(Collections.nCopies(16, large), CONFIG, 0)).isFalse();
  }

  @Test
  void soDoKeys() {
    Round large = round(null).withKeys(new RoundKeys(new byte[1 << 20]));
    assertThat(RoundWindow.isOpen(Collections.nCopies(15, large), CONFIG, 0)).isTrue();
    assertThat(RoundWindow.isOpen(Collections.nCopies(16, large), CONFIG, 0)).isFalse();
  }

  private static Round round(@Nullable Config config) {
    return new Round(1, new Attempt(new Epoch(1), 1), 1, 1, 0, List.of(), config);
  }
}
