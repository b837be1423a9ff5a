package tessera.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.store.id.Epoch;
import tessera.store.log.SeqJump;
import tessera.store.round.RoundTerm;

class GivenUpSeqsTest {
  private static final RoundTerm FIRST = new RoundTerm(new Epoch(1), 1);
  private static final Epoch FORCED = SeqJump.forcedAfter(FIRST.epoch());

  private static EpochHistory of(RoundTerm... terms) {
    return new EpochHistory(List.of(), List.of(), List.of(terms));
  }

  @Test
  void aForcedPrimaryPassesSeqs() {
    assertThat(of(FIRST, new RoundTerm(FORCED, 9)).hasPassedOver(9)).isTrue();
    assertThat(of(new RoundTerm(FORCED, 1)).hasPassedOver(1)).isTrue();
  }

  @Test
  void aRestoreAfterThatPassesNone() {
    assertThat(of(new RoundTerm(FORCED, 9)).givenUp()).isEmpty();
  }

  @Test
  void norDoesAnAlignmentThatToreTheForcedTerm() {
    EpochHistory aligned = of(FIRST, new RoundTerm(Epoch.NONE, 3), new RoundTerm(FORCED, 9));
    assertThat(aligned.hasPassedOver(9)).isFalse();
  }
}
