package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import tessera.cluster.env.Addressee;
import tessera.cluster.env.Message;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.RoundMessage.Propose;
import tessera.cluster.env.RoundMessage.SendAhead;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.sim.cluster.Machine;
import tessera.sim.probe.CatalogueReader;
import tessera.sim.probe.Reader;
import tessera.sim.world.SimulatedNetwork.Packet;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.config.Formats;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;
import tessera.store.round.LinesAhead;
import tessera.store.round.Proposal;
import tessera.store.write.WriteOutcome;
import tessera.verify.oracle.Json;

/** Messages that reach another node than the one that they were meant for. */
class SwappedAddressesTest extends PartitionScenario {
  private Rule heldProposals;
  private List<Packet> proposals;
  private CompletableFuture<WriteOutcome> outcome;

  @Test
  void standbysAreFoundAgainOnceTheirNamesAreRight() {
    start(3);
    Rule swap = swap(_ -> true, s1, s2);
    cluster.runFor(ofSeconds(3));
    swap.lift();
    cluster.runFor(A_WHILE);

    assertThat(cluster.isHealthy()).as("whether the nodes have found each other").isTrue();
    cluster.save(W);
  }

  @Test
  void aBatchIsWholeThoughEachBuilderGetsTheOthersProposal() {
    start();
    Rule swap = swap(carrying(Propose.class), builder, otherBuilder());
    outcome = write(put(A, 1), put(B, 2));
    cluster.await("both proposals stray", () -> swap.caught() >= 2);
    swap.lift();

    assertSavedWhole();
  }

  @Test
  void readsFindTheirPartitionsAgain() {
    start();
    for (int row = 0; row < 3; row++) {
      swap(
          packet -> packet.errand() != null,
          cluster.partition(0).machines().get(row),
          cluster.partition(1).machines().get(row));
    }
    cluster.runFor(ofSeconds(3));
    cluster.heal();
    Token saved = save(put(A, 1), put(B, 2));
    cluster.runFor(ofSeconds(3));

    assertThat(refusalOf(p, after(saved))).as("the refusal of a read").isEmpty();
  }

  @Test
  void aNodeAnswersOnlyToItsOwnNameAddressAndGroup() {
    start();
    Addressee own = Addressee.of(s1.self().orElseThrow());
    assertThat(isAnsweredAs(own)).isTrue();
    assertThat(
            List.of(
                new Addressee("another", own.peer(), own.group()),
                new Addressee(own.name(), "elsewhere", own.group()),
                new Addressee(own.name(), own.peer(), own.group().withPartition(1))))
        .as("others for which it answers")
        .noneMatch(this::isAnsweredAs);
  }

  @Test
  void aProposalsLinesOutrankThoseThatAreKept() {
    start();
    List<Packet> earlier = watch(carrying(Propose.class));
    save(put(A, 7));
    Proposal stale = ((Propose) earlier.getFirst().message()).proposal();
    holdABatch();
    send(
        builder,
        Addressee.of(builder.self().orElseThrow()),
        ahead(proposalTo(builder).entries().getFirst().batchId(), stale));
    heldProposals.lift();

    assertSavedWhole();
  }

  @Test
  void thePartsOfAnExportHaveMisplacedListings() {
    start();
    misplaceB();
    try (Snapshot snapshot = cluster.read(p, after(save(put(A, 1))))) {
      var reader = new CatalogueReader(new Reader(), p.service(), snapshot, false);
      var part = p.call(_ -> reader.export(Json.parse("{\"part\": [1, 2]}"), null).take(10));
      assertThat(cluster.await(part).toString()).contains('"' + B + '"');
    }
  }

  private Machine otherBuilder() {
    return cluster.partition(1).leader();
  }

  private Rule swap(Predicate<Packet> packets, Machine one, Machine other) {
    return cluster.network().swapAddresses(packets, one.name(), other.name());
  }

  private void holdABatch() {
    Predicate<Packet> real = carrying(Propose.class).and(packet -> packet.envelope().to() != null);
    proposals = watch(real);
    heldProposals = hold(real);
    outcome = write(put(A, 1), put(B, 2));
    cluster.await("both builders are asked", () -> proposals.size() >= 2);
  }

  private Proposal proposalTo(Machine receiver) {
    Packet sent = proposals.stream().filter(sentTo(receiver)).findFirst().orElseThrow();
    return ((Propose) sent.message()).proposal();
  }

  private static SendAhead ahead(long batchId, Proposal source) {
    var lines = source.entries().getFirst().lines();
    return new SendAhead(
        List.of(new LinesAhead(source.attempt().epoch(), batchId, Long.MAX_VALUE, lines)));
  }

  private boolean isAnsweredAs(Addressee to) {
    List<Packet> answers =
        watch(packet -> packet.message() instanceof NodeReport report && report.id() == -1);
    send(s1, to, new AskNodeReport(-1));
    return !answers.isEmpty();
  }

  private void send(Machine receiver, Addressee to, Message message) {
    var envelope =
        new Envelope(
            p.store().identity().clusterId(),
            p.self().orElseThrow(),
            p.store().identity().promised(),
            message,
            Formats.WIRE,
            null,
            to);
    cluster.network().from(p.name()).send(receiver.name(), envelope);
    cluster.runFor(A_MOMENT);
  }

  private void assertSavedWhole() {
    assertThat(cluster.await(outcome)).isInstanceOf(WriteOutcome.Saved.class);
    cluster.runFor(ofSeconds(1));
    assertThat(stock(A)).as("half of the batch").contains(1L);
    assertThat(stock(B)).as("half of the batch").contains(2L);
  }
}
