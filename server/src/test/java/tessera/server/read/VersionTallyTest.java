package tessera.server.read;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VersionTallyTest {
  @ParameterizedTest
  @CsvSource({
    "999, 400, 9223372036854775807, 600, 6000, false",
    "999, 400, 9223372036854775807, 600, 600, true",
    "1000, 50, 1000000, 1, 900000, false",
    "1, 1000000, 1000000, 100, 900000, true",
    "1000, 5, 2000, 5, 10, true"
  })
  void onlyTheFeedsOwnVersionsVouchForAFloor(
      long first, long firstRows, long second, long secondRows, long floor, boolean isTaken) {
    VersionTally tally =
        VersionTally.of(first, firstRows, floor - 1)
            .plus(VersionTally.of(second, secondRows, floor - 1));

    assertThat(tally.reaches(floor - 1) && !tally.areMostFarBelow()).isEqualTo(isTaken);
  }
}
