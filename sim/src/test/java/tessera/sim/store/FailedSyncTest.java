package tessera.sim.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import tessera.index.schema.Schema;
import tessera.sim.world.SimulatedDisk;
import tessera.sim.world.World;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Epoch;
import tessera.store.write.Batch;

class FailedSyncTest {
  @Test
  void endsTheProcessEvenIfItsMergeIsNoLongerWanted() {
    try (World world = new World(1)) {
      Schema schema = Schema.listings();
      SimulatedDisk disk = new SimulatedDisk(world);
      Tuning everyMergeIsAFile = new Tuning(ofMillis(10), 32 << 10, 1, 2, 8 << 10);
      StoreProcess process = new StoreProcess(world, "leader", disk, everyMergeIsAFile);
      Config config = new Config(schema.toJson(), Limits.DEFAULT);
      Leader leader = new Leader(process, config, Epoch.NONE.next(), world.dice());
      process.loop().stall(Lane.MERGE);
      for (String id : List.of("kettle", "teapot")) {
        world.runFor(ofMillis(500));
        byte[] put = "{\"put\":{\"id\":\"%s\"}}".formatted(id).getBytes(UTF_8);
        leader.writer().submit(Batch.parse(put, null, schema), _ -> {});
      }
      world.runFor(ofSeconds(5));

      disk.failNextSync();
      process.loop().unstall(Lane.MERGE);
      assertThat(world.runUntil(disk::hasFailedSync, ofSeconds(5))).isTrue();
      leader.writer().close();
      world.runFor(ofSeconds(5));
      assertThat(process.isUp()).isFalse();
    }
  }
}
