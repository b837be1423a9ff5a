package tessera.store.merge;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.store.id.Epoch;
import tessera.store.merge.MergePolicy.Candidate;
import tessera.store.part.PartId;

class MergeBackpressureTest {
  private static final int WIDTH = 8;
  private static final Candidate PART =
      new Candidate(new PartId(PartId.Kind.SEGMENT, new Epoch(1), 1), 600, 600, 600, 0, false);

  private final MergeBackpressure backpressure = new MergeBackpressure(WIDTH);

  @Test
  void whatABulkLoadLeftStopsNoWritesUntilItHasBeenWorkedOff() {
    assertThat(stopWrites(90, true)).isFalse();
    assertThat(stopWrites(90, false)).isFalse();
    assertThat(stopWrites(70, false)).isFalse();
    assertThat(stopWrites(90, false)).isFalse();
    assertThat(stopWrites(20, false)).isFalse();
    assertThat(stopWrites(90, false)).isTrue();
  }

  @Test
  void aBulkLoadHasALimitTooWhichHoldsAfterIt() {
    assertThat(stopWrites(100, true)).isTrue();
    assertThat(stopWrites(100, false)).isTrue();
  }

  @Test
  void mergesTakeMoreCoresWellBeforeWritesAreStopped() {
    assertThat(stopWrites(16, false)).isFalse();
    assertThat(backpressure.mostRunningPerTier()).isEqualTo(2);
    assertThat(stopWrites(32, false)).isFalse();
    assertThat(backpressure.mostRunningPerTier()).isEqualTo(4);
  }

  private boolean stopWrites(int parts, boolean bulk) {
    MergePolicy policy = new MergePolicy(WIDTH, 100, 1_000_000);
    backpressure.judge(
        List.of(new MergeBackpressure.Family(policy, Collections.nCopies(parts, PART))), bulk);
    return backpressure.areTooHigh();
  }
}
