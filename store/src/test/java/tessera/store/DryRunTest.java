package tessera.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.id.LogId;
import tessera.store.log.Edit;
import tessera.store.read.Snapshot;
import tessera.store.write.flush.DryRun;

class DryRunTest {
  private static final String BATCH =
      """
      {"put":{"id":"c","title":"new kettle"}}
      {"patch":{"id":"a","price":2}}
      {"delete":{"id":"b"}}
      """;

  @Test
  void itDoesAllOfABatchsWorkAndChangesNothing(@TempDir Path directory) {
    try (Rig rig = new Rig(directory).lead()) {
      rig.save("{\"put\":{\"id\":\"a\",\"price\":1}}\n{\"put\":{\"id\":\"b\"}}\n");
      LogId last = rig.store.log().last();
      try (Snapshot snapshot = rig.store.snapshots().newest()) {
        // Had the first changed anything, the second would find nothing to delete or to patch.
        for (int run = 0; run < 2; run++) {
          Edit.Commit commit = DryRun.of(BATCH.getBytes(UTF_8), snapshot).orElseThrow();
          assertThat(commit.segments()).hasSize(1);
          assertThat(commit.removals()).hasSize(1);
          assertThat(commit.patchings()).hasSize(1);
        }
        assertThat(DryRun.of("{\"put\":{}}".getBytes(UTF_8), snapshot)).isEmpty();
      }
      assertThat(rig.store.log().last()).isEqualTo(last);
    }
  }
}
