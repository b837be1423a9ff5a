package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.onChannel;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Message.Channel;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.config.Limits;
import tessera.store.config.Tuning;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;

/** Writes slow down for a standby that is nearly keeping up, and for no other. */
class OverloadTest extends Scenario {
  private final List<WriteOutcome> outcomes = new ArrayList<>();
  private int sent;
  private long bytesPerSecond;
  private long mostBatchesBehind;

  /** Every merge makes a file, so that there are as many a second as at a real overload. */
  private static final Layout ALL_FILES =
      Layout.of(3).with(new Tuning(ofMillis(10), 32 << 10, 1 << 10, 4, 32 << 10));

  /** Merges that wait take more inputs each, so files need less of a link once it is slow. */
  private static final double FILES_SHARE = 0.35;

  @Test
  void aStandbyThatFallsBehindTheLogShedsWritesAndStaysFresh() {
    start(3);
    throttle(logTo(s2), 0.7);

    flood(ofSeconds(12));

    assertShedsAndStaysFresh();
  }

  @Test
  void aStandbyThatFallsBehindTheMergesShedsWritesAndStaysFresh() {
    start(ALL_FILES);
    throttle(filesTo(s2), FILES_SHARE);

    flood(ofSeconds(20));

    assertShedsAndStaysFresh();
  }

  @Test
  void noFileWaitsForEverOnALinkThatIsFull() {
    start(ALL_FILES);
    throttle(filesTo(s2), 0.5);

    flood(ofSeconds(20));

    assertStaysFresh();
  }

  @Test
  void aCrippledStandbyCostsWritesNothing() {
    start(3);
    throttle(logTo(s2), 0.2);

    flood(ofSeconds(10));

    assertThat(outcomes).allMatch(Saved.class::isInstance);
    assertThat(s2.isServing()).isFalse();
  }

  @Test
  void aStandbyThatPausesCostsWritesNothingEvenAsItCatchesUp() {
    start(3);
    throttle(logTo(s2), 1.5);
    flood(ofSeconds(2));

    s2.pause();
    flood(ofMillis(900));
    s2.resume();
    flood(ofSeconds(4));

    assertThat(outcomes).allMatch(Saved.class::isInstance);
    assertThat(cluster.standbys()).contains(s2);
  }

  @Test
  void writesSlowDownUntilANodeIsBackThatTheClusterNeedsToFailOver() {
    start(Layout.of(3).with(Limits.DEFAULT));
    throttle(logTo(s2), 0.95);
    s2.pause();
    flood(ofSeconds(4));
    assertThat(cluster.standbys()).containsExactly(s1);
    s2.resume();

    for (int seconds = 0; seconds < 60 && !cluster.standbys().contains(s2); seconds++) {
      flood(ofSeconds(1));
    }

    assertThat(cluster.standbys()).as("the standbys").contains(s2);
    assertThat(outcomes)
        .filteredOn(each -> !(each instanceof Saved))
        .hasSizeBetween(1, outcomes.size() / 2)
        .allMatch(each -> refusalOf(each) == Code.OVERLOADED);
  }

  @Test
  void aStandbyThatIsCrippledWhileWritesWaitForItIsGivenUp() {
    start(3);
    crippleOnceAwaited(logTo(s2), 0.7);

    outcomes.clear();
    flood(ofSeconds(3));
    assertThat(outcomes).allMatch(Saved.class::isInstance);
  }

  @Test
  void aStandbyThatIsCrippledWhileMergesWaitForItIsGivenUp() {
    start(ALL_FILES);
    crippleOnceAwaited(filesTo(s2), FILES_SHARE);
  }

  private void crippleOnceAwaited(Predicate<Packet> packets, double share) {
    Rule slow = throttle(packets, share);
    flood(ofSeconds(8));
    assertThat(outcomes).anyMatch(each -> !(each instanceof Saved));
    assertThat(cluster.standbys()).contains(s2);

    slow.lift();
    cluster.network().throttle(packets, bytesPerSecond / 5);
    flood(ofSeconds(10));
    assertThat(cluster.standbys()).containsExactly(s1);
  }

  private Predicate<Packet> filesTo(Machine machine) {
    return sentTo(machine).and(onChannel(Channel.BULK));
  }

  private void assertStaysFresh() {
    assertThat(mostBatchesBehind).as("batches behind, at 50 a second").isLessThan(75);
    assertThat(cluster.standbys()).contains(s2);
    assertThat(outcomes)
        .filteredOn(each -> !(each instanceof Saved))
        .hasSizeLessThan(outcomes.size() / 2)
        .allMatch(each -> refusalOf(each) == Code.OVERLOADED);
  }

  private void assertShedsAndStaysFresh() {
    assertStaysFresh();
    assertThat(outcomes).anyMatch(each -> !(each instanceof Saved));
  }

  /** Gives these packets a share of the bytes a second that the flood needs. */
  private Rule throttle(Predicate<Packet> packets, double share) {
    flood(ofSeconds(1));
    List<Packet> seen = watch(packets);
    flood(ofSeconds(3));
    bytesPerSecond = seen.stream().mapToLong(Packet::payloadBytes).sum() / 3;
    return cluster.network().throttle(packets, (long) (share * bytesPerSecond));
  }

  /** Sends 50 batches a second, whatever becomes of them. */
  private void flood(Duration time) {
    for (long end = world.nanos() + time.toNanos(); world.nanos() < end; ) {
      byte[] body =
          IntStream.range(0, 20)
              .mapToObj(_ -> put(sent++))
              .collect(Collectors.joining("\n"))
              .getBytes(UTF_8);
      var _ = p.call(node -> node.write(body, null)).thenAccept(outcomes::add);
      cluster.runFor(ofMillis(20));
      long behind = p.store().stats().snapshot() - s2.store().stats().snapshot();
      mostBatchesBehind = Math.max(mostBatchesBehind, behind);
    }
  }

  /**
   * A put that changes nothing costs nothing, so each round of the ids has other capitals in its
   * title. Its size and its words stay the same.
   */
  private static String put(int number) {
    char[] title = "kettle".toCharArray();
    for (int letter = 0; letter < title.length; letter++) {
      if ((((number / 300) >> letter) & 1) != 0) {
        title[letter] = Character.toUpperCase(title[letter]);
      }
    }
    return "{\"put\":{\"id\":\"k%d\",\"title\":\"%s\"}}".formatted(number % 300, new String(title));
  }
}
