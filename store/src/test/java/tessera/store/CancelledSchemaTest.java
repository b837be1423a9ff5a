package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.index.segment.LiveSegment;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.read.Snapshot;

/** A rewrite for a schema that is given up is never used, whichever primary saw what. */
class CancelledSchemaTest {
  private static final ConfigChange THOUSANDTHS =
      new ConfigChange.Reindex("{\"fields\": {\"price\": {\"type\": \"decimal\", \"places\": 3}}}");

  @Test
  void notEvenIfTheCancelIsTheFirstThatANewPrimaryHears(@TempDir Path home) {
    try (Rig rig = new Rig(home).lead()) {
      rig.save("{\"put\":{\"id\":\"a\",\"price\":9}}");
      rig.loop.holdUp(Lane.MERGE);
      change(rig, THOUSANDTHS);
      rig.writer.close();

      rig.lead();
      change(rig, new ConfigChange.CancelFields());
      rig.save("{\"patch\":{\"id\":\"a\",\"price\":100}}");
      change(rig, THOUSANDTHS);
      rig.loop.letGo(Lane.MERGE);
      rig.loop.pass(Duration.ofSeconds(1));

      try (Snapshot newest = rig.store.snapshots().newest()) {
        LiveSegment only = newest.index().segments().getFirst();
        var price = newest.index().schema().field("price").orElseThrow();
        assertThat(price.places()).isEqualTo(3);
        assertThat(only.numbers(price).get(0)).isEqualTo(100_000);
      }
    }
  }

  private static void change(Rig rig, ConfigChange change) {
    rig.writer.reconfigure(change, _ -> {});
    rig.loop.settle();
  }
}
