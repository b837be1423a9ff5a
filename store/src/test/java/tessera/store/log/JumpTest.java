package tessera.store.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JumpTest {
  private static final long NOW = Instant.parse("2027-01-05T00:00:00Z").toEpochMilli();
  private static final long SECOND = 1_000;
  private static final Epoch EARLY = new Epoch(3);

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, 1_700_000_000_000L, Long.MAX_VALUE})
  void aClusterThatWasNeverRestoredLeavesTheSameRoomWhateverTheClock(long wallMillis) {
    Epoch first = Jump.forcedAfter(EARLY, NOW);
    Epoch second = Jump.forcedAfter(first, wallMillis);

    assertThat(opening(second) - opening(first)).isEqualTo(10_000_000_000_000L);
  }

  @Test
  void restoresAndRecoveriesASecondApartLeaveRoomForAMillionBatches() {
    Epoch forced = Jump.forcedAfter(EARLY, NOW);
    Epoch restored = Jump.restoredAfter(EARLY, NOW + SECOND);
    Epoch forcedAgain = Jump.forcedAfter(restored.next(), NOW + 2 * SECOND);
    Epoch restoredAgain = Jump.restoredAfter(EARLY, NOW + 3 * SECOND);

    assertThat(opening(restored) - opening(forced)).isGreaterThan(1_000_000);
    assertThat(opening(forcedAgain) - opening(restored)).isEqualTo(1_000_000);
    assertThat(opening(restoredAgain) - opening(forcedAgain)).isEqualTo(1_000_000);
    assertThat(opening(restoredAgain)).isLessThan(1L << 53);
  }

  @ParameterizedTest
  @ValueSource(longs = {10, 60, 24 * 60, 400 * 24 * 60})
  void aRestoreUnderASlowClockPassesTheForcedRecoveriesOfTheLastOne(long minutesSinceThatRestore) {
    long ageMillis = minutesSinceThatRestore * 60 * SECOND;
    Epoch noted = new Epoch(NOW - ageMillis);
    Epoch forced = noted;
    for (int i = 0; i < 3; i++) {
      forced = Jump.forcedAfter(forced.next(), NOW);
    }

    assertThat(Jump.restoredAfter(noted, NOW - ageMillis / 2)).isGreaterThan(forced);
  }

  @Test
  void aRecoveryInARestoredClusterPassesAHundredThousandBatchesForEachSecondSince() {
    Epoch restored = new Epoch(NOW);

    assertThat(opening(Jump.forcedAfter(restored, NOW + 86_400 * SECOND)) - opening(restored))
        .isGreaterThan(86_400 * 100_000L);
  }

  @Test
  void aClockThatIsBehindTheKnownEpochAddsOnlyItsTimeOfDay() {
    Epoch known = new Epoch(NOW);

    assertThat(opening(Jump.restoredAfter(known, NOW - SECOND)) - opening(known))
        .isEqualTo(15_000_000_000_000L + 86_399_000_000L);
  }

  @Test
  void aRestoreBehindTheKnownEpochSharesNoSeqWithForcedRecoveriesThatItHasNotSeen() {
    Epoch known = new Epoch(NOW);
    Epoch forced = Jump.forcedAfter(known, NOW - SECOND);
    Epoch forcedAgain = Jump.forcedAfter(forced, NOW - SECOND);

    assertThat(opening(Jump.restoredAfter(known, NOW - SECOND)))
        .isStrictlyBetween(opening(forced) + (1L << 42), opening(forcedAgain) - (1L << 42));
  }

  @Test
  void theJumpsOfTheFirstLogFormatAreReplayedAndThenPassed() {
    assertThat(Jump.FIXED.openingSeq(EARLY, 5)).isEqualTo((1L << 40) + 5);
    assertThat(opening(Jump.forcedAfter(EARLY, NOW))).isGreaterThan(9L << 40);
  }

  @Test
  void aRestoreRefusesATimeWhoseSeqsJsonCouldNotHold() {
    long tooLate = Instant.parse("2256-01-01T00:00:00Z").toEpochMilli();

    assertThatIllegalArgumentException().isThrownBy(() -> Jump.restoredAfter(EARLY, tooLate));
  }

  private static long opening(Epoch epoch) {
    return Jump.BY_EPOCH.openingSeq(epoch, 100);
  }
}
