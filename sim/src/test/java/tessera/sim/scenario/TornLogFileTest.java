package tessera.sim.scenario;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.sim.world.Tear;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogId;

class TornLogFileTest extends Scenario {
  private static final int HEADER_BYTES = 20;

  @Test
  void aNewFileThatLostItsHeaderIsNotDamagedAfterASecondPowerCut() {
    start(3);
    List<String> before = s2.disk().list();
    s2.loop().stall(Lane.SYNC);
    while (s2.disk().list().stream()
        .filter(name -> name.startsWith("log-"))
        .allMatch(before::contains)) {
      saveBatch();
      cluster.runFor(ofMillis(10));
    }
    LogId kept = s2.store().log().last();
    cluster.save("torn");
    cluster.runFor(ofMillis(10));
    Runnable tear = LastCopyScenario.flipperOf(s2, kept.position().next(), n -> n / 2);
    List<String> created = new ArrayList<>(s2.disk().list());
    created.removeIf(name -> before.contains(name) || !name.startsWith("log-"));
    assertThat(created).hasSize(1);
    s2.kill();
    drop(around(s2));
    tear.run();
    IntStream.range(0, HEADER_BYTES).forEach(at -> s2.flipByte(created.getFirst(), at));

    s2.start();
    assertThat(s2.store().log().last()).isEqualTo(kept);
    s2.cutPower(Tear.NAMES_ONLY);
    s2.start();

    assertThat(s2.store().recovery().isDamaged()).isFalse();
    assertThat(s2.store().log().last()).isEqualTo(kept);
  }

  @Test
  void norIsOneWhoseHeaderWasTornByBoth() {
    start(3);
    s2.loop().stall(Lane.SYNC);
    cluster.save("kept");
    cluster.runFor(ofMillis(10));
    LogId kept = s2.store().log().last();
    List.of("torn", "beyond").forEach(cluster::save);
    cluster.runFor(ofMillis(10));
    Runnable tear = LastCopyScenario.flipperOf(s2, kept.position().next(), n -> n / 2);
    String file =
        s2.disk().list().stream().filter(name -> name.startsWith("log-")).toList().getLast();
    s2.kill();
    drop(around(s2));
    tear.run();
    s2.flipByte(file, HEADER_BYTES - 1);

    s2.start();
    assertThat(s2.store().log().last()).isEqualTo(kept);
    byte[] withoutChecksum = Arrays.copyOf(s2.disk().bytes(file), HEADER_BYTES - Integer.BYTES);
    s2.cutPower(Tear.NOTHING_KEPT);
    try (var torn = s2.disk().open(file).orElseThrow()) {
      torn.write(0, MemorySegment.ofArray(withoutChecksum));
    }
    s2.start();

    assertThat(s2.store().recovery().isDamaged()).isFalse();
    assertThat(s2.store().log().last()).isEqualTo(kept);
  }
}
