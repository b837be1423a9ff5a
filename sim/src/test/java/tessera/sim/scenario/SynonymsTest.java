package tessera.sim.scenario;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tessera.sim.cluster.Machine;
import tessera.store.config.SynonymRules;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Synonyms change at one seq, which outlives its record. */
class SynonymsTest extends Scenario {
  private static final String SOFA = "[{\"words\":[\"sofa\",\"couch\"]}]";
  private static final String TV = "[{\"from\":\"tv\",\"to\":\"television\"}]";

  @Test
  void newRulesTakeOneSeqHoweverOftenTheyAreSent() {
    start(5);
    long seq = cluster.save(W).token().seq();

    for (int i = 0; i < 2; i++) {
      Saved saved = (Saved) cluster.await(cluster.setSynonyms(r, SOFA, 0));
      assertThat(saved.token().seq()).isEqualTo(seq + 1);
    }

    writeFor(ofSeconds(1));
    cluster.runFor(limits().maxPinAge());
    r.wipe();
    cluster.machines().forEach(Machine::cutPower);
    assertRecoversWith(W);
    assertThat(cluster.machines())
        .extracting(each -> each.store().config().orElseThrow().synonyms())
        .containsOnly(new SynonymRules(SOFA, seq + 1));
  }

  @Test
  void aLateChangeDoesNotUndoALaterOne() {
    start(3);
    long first = ((Saved) cluster.await(cluster.setSynonyms(p, SOFA, 0))).token().seq();
    cluster.await(cluster.setSynonyms(p, TV, first));

    assertThat(cluster.await(cluster.setSynonyms(s1, SOFA, 0))).isInstanceOf(Refused.class);
    assertThat(p.store().config().orElseThrow().synonyms().json()).isEqualTo(TV);
  }
}
