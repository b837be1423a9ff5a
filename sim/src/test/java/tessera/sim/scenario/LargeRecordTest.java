package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentBy;

import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.env.LogMessage.Append;
import tessera.cluster.env.Network;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;

/** One record needs longer on its links than any node waits for a message. */
class LargeRecordTest extends Scenario {
  private static final int PICTURE_BYTES = 14_000;
  private static final int LISTINGS = 200;
  private static final long RECORD_BYTES = (long) LISTINGS * PICTURE_BYTES;

  /** The record then takes about 20 s. */
  private static final long BYTES_PER_SECOND = RECORD_BYTES / 20;

  private LogPosition record;
  private long recordBytes;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 6})
  void itCommitsAndReachesEveryNodeAboutOnce(int nodes) {
    start(Layout.of(nodes).with(Tuning.DEFAULT));
    List<Packet> log = watch(carrying(Append.class));
    cluster.machines().forEach(this::slowTheLogTo);
    logIt();

    awaitCommitOn(cluster.machines(), 90);

    assertThat(roster().epoch()).isEqualTo(p.store().log().epochAt(record));
    assertThat(bytesOf(log)).isLessThan((nodes - 1) * recordBytes * 3 / 2);
    assertRecoversWith(W + 0);
  }

  @Test
  void aCandidateAdoptsIt() {
    start(Layout.of(3).with(Tuning.DEFAULT));
    var loss = drop(logTo(s2));
    logIt();
    awaitCommitOn(List.of(p), 1);
    p.cutPower();
    loss.discard();
    slowTheLogTo(s2);
    reserveRecordFor(s2);
    List<Packet> back = watch(logTo(s1));

    claim(s2);
    var epoch = roster().epoch();
    awaitCommitOn(List.of(s1, s2), 40);

    assertThat(roster().epoch()).as("the epoch of its first claim").isEqualTo(epoch);
    assertThat(bytesOf(back)).as("what is sent to its holder").isLessThan(RECORD_BYTES / 2);
    assertRecoversWith(W + 0);
  }

  @Test
  void aClusterThatStoppedWithItUncommittedHealsOnThePreviousFormats() {

    cluster = new Cluster(world, Layout.of(3).with(Tuning.DEFAULT));
    cluster.coordinator().initialiseWith(Formats.PREVIOUS);
    cluster.machines().forEach(each -> each.install(Formats.Range.PREVIOUS_RELEASE));
    cluster.machines().forEach(Machine::start);
    cluster.awaitHealthy();
    cast();
    // A large record that only the primary holds would be dropped.
    var loss =
        drop(
            logTo(s2)
                .or(
                    sentBy(s1)
                        .and(
                            _ ->
                                record != null
                                    && !record.isAfter(s1.store().log().last().position()))));
    logIt();
    cluster.runFor(ofMillis(200));
    assertThat(cluster.machines()).noneMatch(this::hasCommitted);
    cluster.machines().forEach(Machine::kill);
    loss.discard();

    cluster.machines().forEach(this::slowTheLogTo);
    cluster.machines().forEach(Machine::start);
    awaitCommitOn(cluster.machines(), 90);

    assertRecoversWith(W + 0);
  }

  @Test
  void soDoesOneWhosePrimaryAloneHasIt() {
    startOnThePreviousFormats(Layout.of(3).with(Tuning.DEFAULT));
    cluster.save("saved");
    var loss = drop(logTo(s1, s2));
    logIt();
    cluster.machines().forEach(Machine::kill);
    loss.discard();

    cluster.machines().forEach(this::slowTheLogTo);
    cluster.machines().forEach(Machine::start);
    cluster.runFor(ofSeconds(90));

    assertRecoversWith("saved");
  }

  @Test
  void aStreamThatKeepsBreakingGoesOnWhereItStopped() {
    start(Layout.of(2).with(Tuning.DEFAULT));
    long[] pieces = {0};
    drop(logTo(s1).and(packet -> packet.payloadBytes() > 0 && ++pieces[0] % 20 == 0));
    logIt();

    awaitCommitOn(cluster.machines(), 10);

    assertThat(pieces[0]).isGreaterThan(40);
    assertRecoversWith(W + 0);
  }

  @Test
  void itCrossesOnceToAFarZoneWhoseConnectionsAreUneven() {
    Layout usual = Layout.of(5);
    start(new Layout(5, 5, usual.limits(), Tuning.DEFAULT, usual.schema()));
    Machine far = r;
    Predicate<Packet> crossing = around(far);
    var distance = cluster.network().slow(crossing, ofMillis(35));
    cluster.runFor(ofSeconds(25));
    distance.lift();
    for (int i = 0; i < Network.STRIPES; i++) {
      int stripe = i;
      cluster
          .network()
          .throttle(
              logTo(far).and(packet -> packet.stripe() == stripe),
              BYTES_PER_SECOND * (Network.STRIPES - stripe));
    }
    cluster.network().slow(crossing, ofMillis(35));
    List<Packet> log = watch(logTo(far));
    logIt();

    for (int i = 0; i < 150 && !hasCommitted(far); i++) {
      cluster.save("tick" + i);
      cluster.runFor(ofMillis(100));
    }

    assertThat(log).as("appends on the last connection").anyMatch(packet -> packet.stripe() == 3);
    assertThat(hasCommitted(far)).isTrue();
    assertThat(bytesOf(log)).isLessThan(recordBytes * 3 / 2);
  }

  private void slowTheLogTo(Machine child) {
    cluster.network().throttle(logTo(child), BYTES_PER_SECOND);
  }

  private void logIt() {
    Random random = new Random(1);
    StringBuilder body = new StringBuilder();
    for (int i = 0; i < LISTINGS; i++) {
      byte[] picture = new byte[PICTURE_BYTES];
      random.nextBytes(picture);
      body.append(
          "{\"put\":{\"id\":\"%s\",\"picture\":\"%s\"}}\n"
              .formatted(W + i, HexFormat.of().formatHex(picture)));
    }
    LogPosition before = p.store().log().last().position();
    var _ = p.call(node -> node.write(body.toString().getBytes(UTF_8), null));
    cluster.await(p + " logs it", () -> hasLoggedAfter(p, before, Edit.Commit.class));
    record = p.store().log().last().position();
    recordBytes = p.store().log().read(record).bytes().length;
  }

  private void awaitCommitOn(List<Machine> machines, int seconds) {
    assertThat(
            world.runUntil(
                () -> machines.stream().allMatch(this::hasCommitted), ofSeconds(seconds)))
        .as("%s have committed the record", machines)
        .isTrue();
  }

  private boolean hasCommitted(Machine machine) {
    return machine.isUp() && !record.isAfter(machine.store().log().committed().position());
  }

  private static long bytesOf(List<Packet> packets) {
    return packets.stream().mapToLong(Packet::payloadBytes).sum();
  }
}
