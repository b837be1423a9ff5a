package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.carrying;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.FileMessage.Chunk;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Layout;
import tessera.sim.cluster.Machine;
import tessera.sim.world.SimulatedNetwork.Rule;
import tessera.store.env.Loop.Lane;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** A field's type or language changes at one snapshot, and nothing else does. */
class ReindexTest extends SchemaScenario {
  private static final String CHANGES =
      """
      {"fields": {"title": {"type": "text", "headline": true, "language": "de"},
                  "price": {"type": "decimal", "places": 3}}}
      """;
  private static final String JACKETS = "{\"q\":\"jacke\"}";
  private static final String CHEAP = "{\"filter\":{\"price\":{\"lt\":10}}}";

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "takeover", "blackout"})
  void itSwitchesAtOneSnapshotAndKeepsVersionsDeletesAndKeys(String interruption) {
    start(4);
    writeFor(ofSeconds(1));
    String batch =
        """
        {'put':{'id':'kept','title':'Lederjacke','price':20},'version':5}
        {'put':{'id':'gone','title':'Regenjacke','price':1},'version':5}
        {'delete':{'id':'gone'},'version':6}
        """;
    WriteOutcome first = write("key", batch);
    Rule chunks = beginButHoldBackALargeSegment();
    write("new", "{'put':{'id':'new','title':'Winterjacke','price':5}}");

    if (interruption.equals("takeover")) {
      p.kill();
      takeOver(s1);
    } else if (interruption.equals("blackout")) {
      cluster.machines().forEach(Machine::cutPower);
      cluster.machines().forEach(Machine::start);
      chunks.lift();
    }
    if (!interruption.equals("blackout")) {
      Token before = ((Saved) write("patch", "{'patch':{'id':'kept','price':7.5}}")).token();
      assertThat(config().nextSchema()).as("the schema that waits").isNotNull();
      chunks.lift();
      cluster.await("the switch", () -> config().schemaSince() > 0);
      assertThat(config().schemaSince()).isEqualTo(before.seq() + 1);
      assertThat(ids(s2, at(before), JACKETS)).isEmpty();
      assertThat(ids(s2, at(before), CHEAP)).containsExactly("kept", "new");
    }
    recover();

    assertThat(write("key", batch)).as("the answer to a repeat").isEqualTo(first);
    String late = "{'put':{'id':'gone'},'version':4}\n{'delete':{'id':'kept'},'version':4}";
    assertThat(((Saved) write("late", late)).stale()).containsExactly("gone", "kept");
    write("finer", "{'patch':{'id':'kept','price':9.999}}");
    cluster.awaitHealthy();
    for (Machine machine : cluster.machines()) {
      assertThat(ids(machine, ReadConsistency.NEWEST, JACKETS)).containsExactly("kept", "new");
      assertThat(ids(machine, ReadConsistency.NEWEST, CHEAP)).containsExactly("kept", "new");
    }
  }

  @Test
  void aPatchOfARetypedFieldIsNotLaidOverBothEditions() {
    start(3);
    writeFor(ofSeconds(1));
    Rule chunks = beginButHoldBackALargeSegment();
    write("new", "{'put':{'id':'a','price':5}}\n{'put':{'id':'b','price':5}}");
    // In cents this is 5,000, which in the next schema's thousandths is cheap.
    write("patch", "{'patch':{'id':'a','price':50}}");
    chunks.lift();
    cluster.await("the switch", () -> config().schemaSince() > 0);

    assertThat(ids(p, ReadConsistency.NEWEST, CHEAP)).containsExactly("b");
  }

  @Test
  void oneThatIsCancelledNeverComes() {
    start(3);
    write("old", "{'put':{'id':'old','title':'Lederjacke'}}");
    p.loop().stall(Lane.MERGE);
    cluster.await(cluster.reindex(s1, CHANGES));

    cancelFields();
    recover();

    assertThat(config().schemaSince()).isZero();
    assertThat(ids(s1, ReadConsistency.NEWEST, JACKETS)).isEmpty();
  }

  @Test
  void itIsRefusedAtOnceIfThePrimaryHasNoRoomForIt() {
    start(3);
    saveLongListings(1);
    cluster.runFor(A_WHILE);
    p.disk().fill(18 << 20);
    cluster.runFor(ofSeconds(1));

    Refused refused = (Refused) cluster.await(cluster.reindex(s1, CHANGES));

    assertThat(refused.code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(refused.detail()).contains("free disk space");
    assertThat(config().nextSchema()).isNull();
    saveBatch();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void soItIsIfAnyServingNodeHasNoneUntilThatIsStopped(int partitions) {
    start(Layout.of(7 * partitions + 4).withPartitions(partitions));
    saveLongListings(1);
    cluster.runFor(A_WHILE);
    Machine small =
        cluster.machines().reversed().stream()
            .filter(each -> cluster.groupOf(each).id().holdsListings())
            .findFirst()
            .orElseThrow();
    small.disk().fill(1 << 20);
    cluster.runFor(ofSeconds(2));

    Refused refused = (Refused) cluster.await(cluster.reindex(cluster.primary(), CHANGES));

    assertThat(refused.code()).isEqualTo(Code.UNAVAILABLE);
    assertThat(refused.detail()).contains(" and " + small.name() + " can spare");

    small.kill();
    cluster.runFor(ofSeconds(20));
    assertThat(cluster.await(cluster.reindex(cluster.primary(), CHANGES)))
        .isInstanceOf(Saved.class);
  }

  private Rule beginButHoldBackALargeSegment() {
    cluster.runFor(A_WHILE);
    Rule chunks = drop(carrying(Chunk.class));
    assertThat(cluster.await(cluster.reindex(s1, CHANGES))).isInstanceOf(Saved.class);
    return chunks;
  }
}
