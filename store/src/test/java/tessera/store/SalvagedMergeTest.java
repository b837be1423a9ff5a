package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.delete;
import static tessera.store.Rig.puts;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.id.Epoch;
import tessera.store.part.StoredPart;
import tessera.store.read.Snapshot;

class SalvagedMergeTest {
  @Test
  void givingUpAnInputOfALoggedMergeLosesNothing(@TempDir Path directory) throws IOException {
    try (Rig rig = new Rig(directory).lead()) {
      for (int batch = 0; replaced(rig).isEmpty(); batch++) {
        assertThat(batch).as("batches before a file was merged").isLessThan(100);
        rig.save(puts(batch * 1000, 1000, 1));
        rig.save(delete(rig.stock().keySet().iterator().next()));
        rig.logMerges();
        rig.commit();
      }
      Map<String, Long> before = rig.stock();
      String input = replaced(rig).getFirst();
      rig.store.close();
      Files.delete(directory.resolve(input));
      rig.open();
      assertThat(rig.store.recovery().isDamaged()).isTrue();
      rig.store.identity().promise(new Epoch(10_000));

      assertThat(rig.store.recovery().salvage(Set.of(input), /* isNewCluster= */ false)).isTrue();

      rig.store.recovery().dropFallback();
      rig.restart();
      assertThat(rig.lead().stock()).isEqualTo(before);
    }
  }

  private static List<String> replaced(Rig rig) {
    try (Snapshot newest = rig.store.snapshots().newest()) {
      List<StoredPart> live = newest.manifest().orElseThrow().parts();
      return rig.files("segment-").stream()
          .filter(name -> live.stream().noneMatch(part -> part.extent().file().name().equals(name)))
          .toList();
    }
  }
}
