package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;
import tessera.store.segment.CatchUpRound;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Patches pile up while a merge's output is held back, and follow it in rounds. */
class RoundsTest extends Scenario {
  private final Random random = new Random(1);
  private LogPosition before;

  @Test
  void aRoundWaitsForAReplicaThatIsSlowWithIt() {
    Rule output = pileUpPatches();
    Rule round =
        hold(
            sentTo(r)
                .and(
                    packet ->
                        packet.message() instanceof Chunk chunk && CatchUpRound.is(chunk.blob())));
    output.lift();
    cluster.runFor(ofSeconds(1));
    assertThat(round.caught()).isPositive();
    assertThat(mergesWithRounds()).isEmpty();

    round.lift();
    cluster.await("the merge", () -> !mergesWithRounds().isEmpty());

    assertThat(mergesWithRounds().getFirst().needs()).allMatch(r.store().blobs()::holds);
    assertRecoversWith("batch1-0");
  }

  @Test
  void aMergeWaitsForAReplicaThatIsStillApplyingItsRound() {
    Rule output = pileUpPatches();
    List<Packet> chunks = watch(carrying(Chunk.class));
    r.loop().stall(Lane.MERGE);
    output.lift();
    cluster.runFor(ofSeconds(1));
    assertThat(chunks)
        .map(packet -> ((Chunk) packet.message()).blob())
        .anyMatch(blob -> CatchUpRound.is(blob) && r.store().blobs().holds(blob));
    assertThat(mergesWithRounds()).isEmpty();

    r.loop().unstall(Lane.MERGE);
    cluster.await("the merge", () -> !mergesWithRounds().isEmpty());

    assertRecoversWith("batch1-0");
  }

  @Test
  void aCandidateFetchesTheRoundsOfTheRecordThatItAdopts() {
    Rule output = pileUpPatches();
    cutFromCoordinator(p);
    drop(sentTo(s2).and(carrying(Chunk.class)));
    output.lift();
    cluster.await("the merge", () -> !mergesWithRounds().isEmpty());
    List<Blob> files = mergesWithRounds().getFirst().needs();
    cluster.save(W);
    assertThat(files).noneMatch(s2.store().blobs()::holds);

    p.cutPower();
    cluster.heal();
    takeOver(s2);

    assertThat(files).allMatch(s2.store().blobs()::holds);
    assertRecoversWith(W);
  }

  private Rule pileUpPatches() {
    start(5);
    Rule output = hold(carrying(Chunk.class));
    while (output.caught() == 0) {
      writeFor(ofMillis(200));
    }
    for (int i = 0; i < 9; i++) {
      byte[] body =
          IntStream.range(0, 100)
              .mapToObj(
                  n ->
                      "{\"patch\":{\"id\":\"batch1-%d\",\"note\":\"%s\"}}"
                          .formatted(n, HexFormat.of().toHexDigits(random.nextLong()).repeat(3)))
              .collect(Collectors.joining("\n"))
              .getBytes(UTF_8);
      WriteOutcome outcome = cluster.await(p.call(node -> node.write(body, null)));
      assertThat(outcome).isInstanceOf(Saved.class);
      cluster.runFor(ofMillis(170));
    }
    before = p.store().log().last().position();
    return output;
  }

  private List<LogRecord> mergesWithRounds() {
    return recordsAfter(p, before.max(p.store().log().retainedAfter()))
        .filter(record -> record.edit() instanceof Edit.Merge merge && !merge.rounds().isEmpty())
        .toList();
  }
}
