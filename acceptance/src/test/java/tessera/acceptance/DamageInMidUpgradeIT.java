package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.TwoSites.Site.NEAR;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An upgraded node has damage that no peer can repair, beside a node of the previous release. */
class DamageInMidUpgradeIT {
  @TempDir(cleanup = ON_SUCCESS)
  Path directory;

  @Test
  void theOldNodeTakesOverAndTheDamagedOneCopiesItsLog() throws Exception {
    Release previous = Release.of(Release.SIXTH);
    try (var sites = new TwoSites(directory, 2)) {
      sites.init(previous);
      sites.start(NEAR, 1, previous, List.of());
      sites.start(NEAR, 2, previous, List.of());
      sites.save(1, "first");
      int sound = sites.primary(1);
      int damaged = 3 - sound;
      sites.kill(damaged, sound);
      Files.delete(sites.server(damaged).data().resolve("identity"));

      sites.start(NEAR, sound, previous, List.of());
      sites.start(NEAR, damaged);

      sites.save(damaged, "second");
      assertThat(sites.ids(damaged)).containsExactlyInAnyOrder("first", "second");
    }
  }
}
