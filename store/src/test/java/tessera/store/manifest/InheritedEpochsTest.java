package tessera.store.manifest;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteBuffersDataOutput;
import org.junit.jupiter.api.Test;
import tessera.store.config.AncestorCluster;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.log.Edit;
import tessera.store.log.EditCodec;
import tessera.store.log.SeqJump;
import tessera.store.manifest.EpochHistory.Term;
import tessera.store.round.Alignment;
import tessera.store.round.RoundHistory;
import tessera.store.round.RoundTerm;
import tessera.store.round.RoundsEnd;
import tessera.store.round.SharedState;

/** A cluster was restored into partitions, and its groups are now aligned for a new one. */
class InheritedEpochsTest {
  private static final long ANCESTOR = 5;
  private static final long RESTORED_SEQ = 7_010;
  private static final long LAST_SEQ = RESTORED_SEQ + 3;
  private static final EpochHistory RESTORED =
      new EpochHistory(
          List.of(
              term(1, 1, 0, SeqJump.NONE),
              term(2, 9, 4, SeqJump.NONE),
              term(7, 15, 8, SeqJump.BY_EPOCH),
              term(3_000, 30, RESTORED_SEQ, SeqJump.NONE)),
          List.of(new AncestorCluster(ANCESTOR, RESTORED_SEQ)),
          List.of(new RoundTerm(new Epoch(3_000), RESTORED_SEQ + 1)));
  private static final RoundHistory WHOLE =
      new RoundHistory(
          RESTORED.roundTerms(), List.of(), new RoundsEnd(2, new Epoch(3_000), LAST_SEQ, null));

  /** What a log has once it was emptied or salvaged. */
  private static final EpochHistory ANEW = EpochHistory.EMPTY.with(term(9_000, 1, 0, SeqJump.NONE));

  private static Term term(long epoch, long position, long seqBefore, SeqJump jump) {
    return new Term(new LogId(new Epoch(epoch), new LogPosition(position)), seqBefore, jump);
  }

  private static RoundHistory withoutTerms(long round, long seq) {
    return new RoundHistory(List.of(), List.of(), new RoundsEnd(round, Epoch.NONE, seq, null));
  }

  /** As a node reads it from the log. */
  private static SharedState firstState(RoundHistory... groups) throws IOException {
    Map<GroupId, RoundHistory> histories = new LinkedHashMap<>();
    GroupId.primaryOf(2).allGroups().forEach(id -> histories.put(id, groups[histories.size()]));
    var best =
        new SharedState(
            2,
            LAST_SEQ,
            0,
            RESTORED.inherited(),
            RESTORED.roundTerms(),
            RESTORED.ancestors(),
            new Config("{\"fields\":{\"title\":{\"type\":\"text\"}}}", Limits.DEFAULT));
    var out = new ByteBuffersDataOutput();
    EditCodec.write(
        out, new Edit.Align(new Alignment(histories).firstState(best, List.of(ANCESTOR, 6L))));
    return ((Edit.Align) EditCodec.read(out.toDataInput())).state();
  }

  @Test
  void anEmptiedGroupLearnsTheEpochsOfInheritedSeqs() throws IOException {
    SharedState state = firstState(withoutTerms(0, 0), WHOLE, WHOLE);

    for (EpochHistory before : List.of(ANEW, RESTORED)) {
      EpochHistory aligned = before.alignedTo(state);
      for (long seq = 1; seq <= LAST_SEQ; seq++) {
        assertThat(aligned.epochOf(seq)).as("seq %d", seq).isEqualTo(RESTORED.epochOf(seq));
      }
      for (var at = LogPosition.START; at.value() < 40; at = at.next()) {
        assertThat(aligned.epochAt(at)).as("record %s", at).isEqualTo(before.epochAt(at));
      }
      assertThat(aligned.givenUp()).isNotEmpty().isEqualTo(RESTORED.givenUp());
      assertThat(aligned.inherited()).isEqualTo(RESTORED.inherited());
      assertThat(aligned.alignedTo(state)).isEqualTo(aligned);
    }
  }

  @Test
  void aSalvagedPartitionMayHaveLostInheritedWritesToo() throws IOException {
    EpochHistory aligned = RESTORED.alignedTo(firstState(WHOLE, WHOLE, withoutTerms(2, LAST_SEQ)));

    assertThat(aligned.inherits(ANCESTOR, 1)).isFalse();
    assertThat(aligned.epochOf(1)).contains(Epoch.NONE);
  }
}
