package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.api.StandIns;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.RoundMessage.Voted;
import tessera.index.Refusal.Code;
import tessera.index.listing.BatchShare;
import tessera.index.schema.Schema;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.store.config.Formats;
import tessera.store.read.Snapshot;
import tessera.store.round.Proposal;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Saved;
import tessera.verify.oracle.Json;

/** One release answers the whole of a read, and no write depends on which release takes it. */
class MixedReleasesTest extends PartitionScenario {
  private static final String OIL = "{'put':{'id':'%s','stock':1,'title':'olive oil'}}";
  private static final String BY_WORDS = "{'delete_where':{'title':{'words':'oil'}}}";
  private static final String IF_PHRASE =
      "{'patch':{'id':'%s','stock':2},'if':{'$not':{'title':{'phrase':'oil olive'}}}}".formatted(A);

  @Test
  void newNodesPassTheirReadsOnUntilARowIsWhole() {
    startOnThePreviousRelease();
    Machine first = inRow(0, 0);
    upgrade(first);
    assertThat(first.isServing()).isTrue();
    assertThat(previousNodesOf(first).takeReads()).as("whether it passes reads on").isTrue();
    assertThat(previousNodesOf(first).fit()).hasSize(5);
    assertThat(gathers(first)).isFalse();
    assertThat(gathers(inRow(1, 0))).as("whether the previous release answers").isTrue();

    upgrade(inRow(1, 0));
    assertThat(previousNodesOf(first).takeReads()).isFalse();
    assertThat(cluster.machines()).allMatch(this::gathers);

    inRow(1, 0).kill();
    cluster.runFor(ofSeconds(1));
    assertThat(previousNodesOf(first).takeReads()).isTrue();
  }

  @Test
  void aPartitionThatIsUpgradedAloneStopsEveryRead() {
    startOnThePreviousRelease();
    cluster.partition(0).machines().forEach(this::upgrade);
    assertThat(cluster.machines()).noneMatch(machine -> machine.isServing() && gathers(machine));
    save(OIL.formatted(A), OIL.formatted(B));
    cluster.runFor(A_WHILE);
    assertThat(cluster.machines()).as("the nodes in the rotation").noneMatch(Machine::isServing);
    assertThat(inRow(0, 0).service().unready().orElseThrow())
        .contains("partition 1 has no node of this release");

    upgrade(inRow(1, 0));
    assertThat(cluster.partition(0).machines()).allMatch(this::gathers);
    assertThat(inRow(1, 1).isServing()).isFalse();
  }

  @Test
  void aWriteByWordsWaitsForTheFormats() {
    assertWritesByWordsWait(2);
  }

  @Test
  void soDoesItWithOnePartition() {
    assertWritesByWordsWait(1);
  }

  private void assertWritesByWordsWait(int partitions) {
    startOnThePreviousFormats(Layout.of(3).withPartitions(partitions));
    save(OIL.formatted(A), OIL.formatted(B));
    List<Packet> proposals = watch(carrying(Propose.class));

    for (String line : List.of(IF_PHRASE, BY_WORDS)) {
      WriteOutcome early = cluster.await(writeUnder(line, line));
      assertThat(early).as("a write by words, before the rise").isNotInstanceOf(Saved.class);
      assertThat(refusalOf(early)).isEqualTo(Code.UNAVAILABLE);
    }
    assertThat(proposals).as("what builders of the previous release would apply").isEmpty();
    save("{'patch_where':{'stock':1},'set':{'stock':3}}");

    cluster.runFor(ofMinutes(2));
    assertThat(cluster.await(writeUnder(IF_PHRASE, IF_PHRASE))).isInstanceOf(Saved.class);
    save("{'patch':{'id':'%s','title':'oil-free'}}".formatted(B));
    for (int tries = 0; tries < 2; tries++) {
      Saved saved = (Saved) cluster.await(writeUnder(BY_WORDS, BY_WORDS));
      assertThat(saved.matched()).containsExactly(1);
      assertThat(saved.spared()).containsExactly(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aWriteThatNamesOneAttributeWaitsForTheFormats(int partitions) {
    startUpgradedFrom(Formats.OF_FIFTH_RELEASE, withAttributes(partitions));
    save(
        "{'put':{'id':'%s','title':'specs.size','specs':{'size':'L'},'more':{'specs.size':1}}}"
            .formatted(A));
    List<Packet> proposals = watch(carrying(Propose.class));
    List<String> lines =
        Stream.of(
                "{'patch':{'id':'%s','stock':2},'if':{'$stored':{'specs.size':'L'}}}",
                "{'patch':{'id':'%s','specs.size':'M'}}",
                "{'patch':{'id':'%s','spec\\u0073.größe':'M'}}",
                "{'patch_where':{'id':'%s'},'set':{'specs.size':'S'}}",
                "{'put':{'id':'%s','specs.size':'S'}}")
            .map(line -> line.formatted(A))
            .toList();

    for (String line : lines) {
      WriteOutcome early = cluster.await(write(line));
      assertThat(early).as(line).isNotInstanceOf(Saved.class);
      assertThat(refusalOf(early)).isEqualTo(Code.UNAVAILABLE);
    }
    assertThat(proposals).as("what builders of the previous release would apply").isEmpty();
    save("{'patch_where':{'specs.size':'L'},'set':{'stock':3},'if':{'specs.size':'L'}}");

    cluster.runFor(ofMinutes(2));
    lines.forEach(this::save);
  }

  @Test
  void aBuilderRefusesItToo() {
    assertThat(voteOn(BY_WORDS)).as("its vote").contains("selects by words");
  }

  @Test
  void aBuilderRefusesAnAttributeToo() {
    assertThat(voteOn("{'patch':{'id':'%s','specs.size':'M'}}".formatted(A)))
        .contains("one attribute");
  }

  private static Layout withAttributes(int partitions) {
    Layout usual = Layout.of(3);
    Schema schema = usual.schema().with("{\"specs\": {\"type\": \"attributes\"}}");
    return new Layout(3, 1, usual.limits(), usual.tuning(), schema, partitions);
  }

  /** The proposal is as a primary of the previous release would make it. */
  private String voteOn(String line) {
    startUpgradedFrom(Formats.OF_FIFTH_RELEASE, withAttributes(2));
    save(OIL.formatted(A));
    var real = carrying(Propose.class).and(packet -> packet.envelope().to() != null);
    List<Packet> proposals = watch(real);
    drop(real);
    var outcome = write(put(A, 5));
    cluster.await("the builder is asked", () -> !proposals.isEmpty());
    List<Packet> votes = watch(carrying(Voted.class));

    Envelope sent = proposals.getFirst().envelope();
    Proposal own = ((Propose) sent.message()).proposal();
    var share = new BatchShare(0, 2, line.replace('\'', '"').getBytes(UTF_8), new int[] {1});
    var entry = new Proposal.Entry(own.entries().getFirst().batchId(), share, false);
    var theirs = new Propose(new Proposal(own.attempt(), own.round(), true, List.of(entry)));
    cluster
        .network()
        .from(p.name())
        .send(
            proposals.getFirst().to(),
            new Envelope(sent.clusterId(), sent.from(), sent.epoch(), theirs));
    cluster.await("it votes", () -> !votes.isEmpty());

    String vote = votes.getFirst().message().toString();
    assertThat(vote).as("its vote").contains("needs every node");
    assertThat(refusalOf(cluster.await(outcome))).isEqualTo(Code.UNAVAILABLE);
    assertThat(stock(A)).isEqualTo(Optional.of(1L));
    return vote;
  }

  private void startOnThePreviousRelease() {
    startOn(Formats.PREVIOUS, Layout.of(3).withPartitions(2));
    save(OIL.formatted(A), OIL.formatted(B));
  }

  private Machine inRow(int partition, int row) {
    return cluster.partition(partition).machines().get(row);
  }

  private void upgrade(Machine machine) {
    cluster.await(machine.stop());
    machine.install(Formats.Range.THIS_RELEASE);
    machine.start();
    cluster.runFor(ofSeconds(3));
  }

  private static StandIns previousNodesOf(Machine machine) {
    return machine.service().partitions().orElseThrow().previousNodes();
  }

  /** Whether it finds both listings by asking the partitions itself. */
  private boolean gathers(Machine machine) {
    try (Snapshot snapshot = cluster.read(machine, ReadConsistency.NEWEST)) {
      var reader = new CatalogueReader(new Reader(), machine.service(), snapshot, false);
      var page = machine.call(_ -> reader.search(Json.parse("{\"q\": \"oil\"}")));
      cluster.await("the search ends", page::isDone);
      return !page.isCompletedExceptionally() && page.join().path("hits").size() == 2;
    }
  }
}
