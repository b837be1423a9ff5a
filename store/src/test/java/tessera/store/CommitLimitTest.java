package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.id.LogPosition;

/** A restarted leader drops a large record only if no commit can have counted its copy. */
class CommitLimitTest {
  private Rig rig;
  private LogPosition before;
  private LogPosition large;

  @BeforeEach
  void logALargeRecord(@TempDir Path directory) {
    rig = new Rig(directory).lead();
    rig.commits = false;
    before = rig.store.log().last().position();
    large = logLarge();
  }

  @AfterEach
  void close() {
    rig.close();
  }

  @Test
  void oneThatNoStandbyAcknowledgedIsDropped() {
    assertThat(endAfterRestart()).isEqualTo(before);
  }

  @Test
  void oneThatMayBeCommittedIsKeptAndTheNextIsNot() {
    logLarge();

    assertThat(rig.writer.allowCommit(large, () -> {})).isEqualTo(before);
    rig.loop.settle();

    assertThat(rig.writer.allowCommit(large, () -> {})).isEqualTo(large);
    assertThat(endAfterRestart()).isEqualTo(large);
  }

  @Test
  void aLimitEndsWithItsEpoch() {
    rig.restart();
    LogPosition opening = rig.lead().store.log().last().position();

    assertThat(endAfterRestart()).isEqualTo(opening);
  }

  @Test
  void aLeaderNeverDropsWhatItTookOver() {
    rig.restart();
    LogPosition opening = rig.lead().store.log().last().position();
    assertThat(logLarge()).isNotEqualTo(opening);

    assertThat(endAfterRestart()).isEqualTo(opening);
  }

  private LogPosition logLarge() {
    assertThat(rig.write(puts(0, 200, (int) rig.store.log().last().position().value()), null))
        .isNull();
    return rig.store.log().last().position();
  }

  private LogPosition endAfterRestart() {
    rig.restart();
    return rig.store.log().lastCounted().position();
  }
}
