package tessera.sim.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.sim.cluster.Cluster.around;
import static tessera.sim.cluster.Cluster.carrying;
import static tessera.sim.cluster.Cluster.sentTo;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LogMessage.Ack;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.index.Refusal.Code;
import tessera.sim.cluster.Machine;
import tessera.store.config.ConfigChange;
import tessera.store.env.Loop.Lane;
import tessera.store.id.LogPosition;
import tessera.store.write.WriteOutcome;
import tessera.store.write.WriteOutcome.Refused;
import tessera.store.write.WriteOutcome.Saved;

/** Wherever a batch is when its key is settled, the answer is true and stays so. */
class SettleTest extends Scenario {
  private static final ConfigChange OLD_RULES =
      new ConfigChange.SetSynonyms("[{\"words\":[\"old\",\"stale\"]}]", null);
  private static final ConfigChange NO_RULES = new ConfigChange.SetSynonyms("[]", null);

  @Test
  void aKeyThatHasAnAnswerGivesIt() {
    start(5);
    Saved saved = cluster.save(W);
    WriteOutcome refused = cluster.await(write("{'delete':{'id':'x'},'if':{'stock':1}}", "if"));

    assertThat(cluster.await(settle(r, W))).isEqualTo(saved);
    assertThat(refusalOf(refused)).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(cluster.await(settle(r, "if"))).isEqualTo(refused);
    assertSettled(settle(r, "unused"));
    assertThat(cluster.save("next").token().seq()).isEqualTo(saved.token().seq() + 1);
  }

  @Test
  void aBatchOnItsWayToThePrimaryIsRefused() {
    start(5);
    var link = hold(carrying(Forward.class));
    var late = cluster.put(r, W);
    cluster.runFor(ofMillis(100));
    assertSettled(settle(s1, W));
    link.lift();

    assertSettled(late);
    assertRecoversWithout(W);
  }

  @Test
  void aBatchThatIsBeingParsedIsRefused() {
    start(3);
    p.loop().stall(Lane.PARSE);
    var late = cluster.put(s2, W);
    cluster.runFor(ofMillis(100));
    assertSettled(settle(s1, W));
    p.loop().unstall(Lane.PARSE);

    assertSettled(late);
    assertRecoversWithout(W);
  }

  @Test
  void aBatchInAFlushIsSavedAndOneQueuedBehindItIsRefused() {
    start(3);
    p.loop().stall(Lane.FLUSH);
    var flushing = cluster.put(p, "flushing");
    cluster.runFor(ofMillis(200));
    var queued = cluster.put(p, W);
    cluster.runFor(ofMillis(200));
    var ofFlushing = settle(s1, "flushing");
    var ofQueued = settle(s1, W);
    cluster.runFor(ofMillis(200));
    p.loop().unstall(Lane.FLUSH);

    assertThat(cluster.await(ofFlushing))
        .as("the answer for a batch in a flush")
        .isInstanceOf(Saved.class)
        .isEqualTo(cluster.await(flushing));
    assertSettled(ofQueued);
    assertSettled(queued);
    assertRecoversWithout(W);
  }

  @Test
  void aBatchWithAFilterThatIsBeingDraftedIsRefused() {
    start(3);
    for (int i = 0; i < 10; i++) {
      saveBatch();
    }
    cluster.runFor(ofSeconds(5));
    p.loop().stall(Lane.MERGE);
    var drafted =
        write("{'patch_where':{'id':{'exists':true}},'set':{'title':'renamed','stock':1}}", W);
    cluster.runFor(ofSeconds(2));
    assertSettled(settle(s1, W));
    p.loop().unstall(Lane.MERGE);

    assertSettled(drafted);
    Saved count = (Saved) cluster.await(write("{'delete_where':{'stock':1}}", "count"));
    assertThat(count.matched()).containsExactly(0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theNextPrimarySaysWhatBecameOfALoggedBatch(boolean survives) {
    start(3);
    drop(survives ? sentTo(p).and(carrying(Ack.class)) : around(p));
    Pending logged = log(W);
    if (survives) {
      awaitAck(s1, logged.position());
    }
    p.cutPower();
    takeOver(s1);

    if (survives) {
      assertThat(cluster.await(settle(s1, W))).isInstanceOf(Saved.class);
      assertRecoversWith(W);
    } else {
      assertSettled(settle(s1, W));
      assertRecoversWithout(W);
    }
  }

  @Test
  void aPrimaryThatIsCutOffSettlesNothing() {
    start(3);
    drop(around(p));
    var _ = log("lost");
    var ofLost = settle(p, "lost");
    var ofUnseen = settle(p, W);
    cluster.awaitPrimaryOtherThan(p);
    cluster.save(W);

    assertLeftOpen(ofLost);
    assertLeftOpen(ofUnseen);
    assertLeftOpen(settle(p, W));
    assertRecoversWithout("lost");
  }

  @Test
  void aRefusalOutlivesItsPrimaryAndItsRecord() {
    start(3);
    s1.wipe();
    assertSettled(settle(s2, W));
    takeOverFromAnImage();

    assertSettled(cluster.put(s1, W));
    assertRecoversWithout(W);
  }

  @Test
  void aDiskThatTakesOnlyDeletesSettlesKeysWithoutGivingThemItsLastRoom() {
    start(3);
    saveBatch();
    for (int freeBytes = 256 << 10; takesAKeyThatFreesNothing(freeBytes); freeBytes -= 1 << 10) {
      p.disk().fill(freeBytes);
      cluster.runFor(ofSeconds(1));
    }

    assertSettled(settle(s1, W));
    assertSettled(cluster.put(s1, W));
    assertThat(cluster.await(settle(s1, "first"))).isInstanceOf(Saved.class);
    for (int i = 0; i < 2_000; i++) {
      assertThat(refusalOf(cluster.await(settle(p, "flood" + i))))
          .isIn(Code.SETTLED, Code.OUTCOME_UNKNOWN);
    }
    assertThat(cluster.await(write("{'delete':{'id':'first'}}", "delete")))
        .as("a delete after a flood of keys")
        .isInstanceOf(Saved.class);
    // One record may fit the rest of the log's last sector, even if nothing is free.
    for (int i = 0; i < 4; i++) {
      assertThat(cluster.await(write("{'delete':{'id':'batch1-" + i + "'}}", "delete" + i)))
          .as("a delete after a flood of keys, of listing %d", i)
          .isInstanceOf(Saved.class);
    }
  }

  @Test
  void aDiskWithNoRoomAtAllLeavesTheKeyOpenAndTakesAKeyedChange() {
    start(3);
    p.disk().fill(0);
    cluster.runFor(ofSeconds(1));

    assertLeftOpen(settle(s1, W));
    assertThat(cluster.await(settle(s1, "first"))).isInstanceOf(Saved.class);
    assertThat(cluster.await(change(p, keepDeletes(2), "limit"))).isInstanceOf(Saved.class);
  }

  @Test
  void aRepeatOfAChangeOfTheConfigurationUndoesNothing() {
    start(3);
    s1.wipe();
    WriteOutcome rules = cluster.await(change(s2, OLD_RULES, "rules"));
    WriteOutcome limit = cluster.await(change(s2, keepDeletes(2), "limit"));
    assertThat(((Saved) rules).token().seq())
        .isEqualTo(p.store().config().orElseThrow().synonyms().since());
    cluster.await(change(s2, NO_RULES, "newer rules"));
    cluster.await(change(s2, keepDeletes(3), "newer limit"));
    assertSettled(settle(s2, "late"));
    takeOverFromAnImage();

    assertThat(cluster.await(change(s1, OLD_RULES, "rules")))
        .as("the answer to a repeat")
        .isEqualTo(rules);
    assertThat(cluster.await(change(s1, keepDeletes(2), "limit"))).isEqualTo(limit);
    assertThat(cluster.await(settle(s1, "rules"))).isEqualTo(rules);
    assertThat(refusalOf(cluster.await(change(s1, OLD_RULES, "limit")))).isEqualTo(Code.KEY_REUSED);
    assertSettled(change(s1, OLD_RULES, "late"));
    assertThat(s1.store().config().orElseThrow().synonyms().json()).isEqualTo("[]");
    assertThat(s1.store().config().orElseThrow().limits().keepDeletes()).hasDays(3);
  }

  @Test
  void aChangesKeySurvivesAPowerCut() {
    start(3);
    WriteOutcome first = cluster.await(change(p, OLD_RULES, "rules"));
    cluster.machines().forEach(Machine::cutPower);
    recover();

    assertThat(cluster.await(settle(s1, "rules"))).isInstanceOf(Saved.class).isEqualTo(first);
  }

  private boolean takesAKeyThatFreesNothing(int number) {
    return cluster.await(write("{'delete':{'id':'absent'}}", "probe" + number)) instanceof Saved;
  }

  private void takeOverFromAnImage() {
    LogPosition position = p.store().log().last().position();
    writeFor(limits().maxLag().plusSeconds(8));
    assertThat(p.store().log().retainedAfter()).isGreaterThan(position);
    recover();
    takeOver(s1);
  }

  private void assertSettled(CompletableFuture<WriteOutcome> outcome) {
    WriteOutcome answer = cluster.await(outcome);
    assertThat(
            answer instanceof Refused(Code code, _, Boolean remembered, _)
                && code == Code.SETTLED
                && remembered)
        .as("%s under a settled key", answer)
        .isTrue();
  }

  private void assertLeftOpen(CompletableFuture<WriteOutcome> outcome) {
    WriteOutcome answer = cluster.await(outcome);
    assertThat(answer instanceof Refused refused && refused.code() == Code.OUTCOME_UNKNOWN)
        .as("%s where nothing can be committed", answer)
        .isTrue();
  }

  private CompletableFuture<WriteOutcome> write(String line, String key) {
    return p.call(node -> node.write(line.replace('\'', '"').getBytes(UTF_8), key));
  }

  private static CompletableFuture<WriteOutcome> settle(Machine through, String key) {
    return through.call(node -> node.settle(key));
  }

  private static CompletableFuture<WriteOutcome> change(
      Machine through, ConfigChange change, String key) {
    return through.call(node -> node.reconfigure(change, key, Caller.PATIENT));
  }

  private static ConfigChange keepDeletes(int days) {
    return new ConfigChange.SetLimits(null, null, null, null, Duration.ofDays(days));
  }
}
