package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.onChannel;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Message.Channel;
import tessera.cluster.env.WriteMessage.Forwarded;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.env.Loop.Lane;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** A batch that is long on its way, or long at the primary, neither fails nor fails others. */
class LargeBatchTest extends Scenario {
  private static final int MIB = 1 << 20;
  private static final String PUT = "{'put':{'id':'w'}}";

  @Test
  void aBatchMayTakeLongToCrossToThePrimaryAndSoMayThoseBehindIt() {
    start(5);
    cluster.network().throttle(onChannel(Channel.WRITES), MIB / 25);

    var large = write(r, PUT, MIB);
    cluster.runFor(ofMillis(100));
    var behind = cluster.put(r, "behind");

    assertThat(cluster.await(large)).isInstanceOf(Saved.class);
    assertThat(cluster.await(behind)).isInstanceOf(Saved.class);
  }

  @Test
  void oneThatHasCrossedIsAwaitedNoLongerThanAnother() {
    start(5);
    cluster.network().throttle(onChannel(Channel.WRITES), MIB / 25);
    drop(carrying(Forwarded.class));

    var large = write(r, PUT, MIB);
    cluster.runFor(ofSeconds(34));
    assertThat(large).isNotDone();
    cluster.runFor(ofSeconds(2));

    assertThat(refusalOf(large.getNow(null))).isEqualTo(Code.OUTCOME_UNKNOWN);
  }

  @Test
  void oneThatIsLostIsNotAwaitedWhileLaterOnesKeepTheLinkBusy() {
    start(5);
    cluster.network().throttle(onChannel(Channel.WRITES), MIB / 25);
    var lost = drop(carrying(Forwarded.class));
    var unanswered = cluster.put(r, "unanswered");
    cluster.runFor(ofSeconds(1));
    lost.lift();

    var later = IntStream.range(0, 8).mapToObj(_ -> write(r, PUT, MIB / 5)).toList();
    cluster.runFor(ofSeconds(20));

    assertThat(unanswered).isDone();
    assertThat(refusalOf(unanswered.join())).isEqualTo(Code.OUTCOME_UNKNOWN);
    assertThat(later.getLast()).isNotDone();
    later.forEach(each -> assertThat(cluster.await(each)).isInstanceOf(Saved.class));
  }

  @Test
  void batchesThatWaitToBeIndexedAheadLeaveRoomForOtherWrites() {
    start(5);
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.MERGE);
    List<CompletableFuture<WriteOutcome>> renames = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      String rename = "{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed" + i + "'}}";
      renames.add(write(r, rename, 4 * MIB + 64 * 1024));
      cluster.runFor(ofMillis(300));
    }

    assertThat(refusalOf(cluster.await(renames.removeLast()))).isEqualTo(Code.OVERLOADED);
    assertThat(renames).noneMatch(CompletableFuture::isDone);
    assertThat(cluster.await(write(s1, PUT, 4 * MIB))).isInstanceOf(Saved.class);
    assertThat(cluster.await(write(r, PUT, 4 * MIB))).isInstanceOf(Saved.class);

    p.loop().unstall(Lane.MERGE);
    renames.forEach(each -> assertThat(cluster.await(each)).isInstanceOf(Saved.class));
    var again = write(r, "{'delete_where':{'stock':99}}", 8 * MIB);
    assertThat(cluster.await(again)).isInstanceOf(Saved.class);
  }

  /** Blank lines make up the size. */
  private static CompletableFuture<WriteOutcome> write(Machine through, String line, int bytes) {
    String blanks = ("\n" + " ".repeat(1023)).repeat(bytes / 1024);
    byte[] body = (line.replace('\'', '"') + blanks).getBytes(UTF_8);
    return through.call(node -> node.write(body, null));
  }
}
