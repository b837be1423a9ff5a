package tessera.sim.client;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.Caller;
import tessera.cluster.group.ClusterRecord;
import tessera.index.Refusal;
import tessera.index.listing.WriteMode;
import tessera.store.id.Token;
import tessera.store.write.WriteOutcome;
import tessera.verify.history.Answer;
import tessera.verify.history.SentBatch;
import tessera.verify.history.Write;

/**
 * Writes one batch at a time, and repeats it or settles its key until its outcome is known. It
 * abandons some that were refused, so that one that was applied all the same leaves a gap in the
 * seqs. It also goes on from some that got no answer, and asks for their outcome only at the end.
 */
final class Seller {
  private static final int MAX_PATIENCE_MILLIS = 3_000;

  private final Market market;
  private final String name;
  private final int maxPauseMillis;
  private Duration patience;
  private final List<SentBatch> saved = new ArrayList<>();

  /**
   * Those that were refused for what the listings held, while an earlier try could still commit.
   */
  private final Deque<SentBatch> doubtful = new ArrayDeque<>();

  private final Deque<SentBatch> unanswered = new ArrayDeque<>();

  /** The visits that settle a key, and send no batch. */
  private final Set<Visit> settling = new HashSet<>();

  private int batchCount;
  private @Nullable SentBatch batch;
  private boolean mayBeApplied;

  /** The try whose answer decides what happens next. Those given up on are only recorded. */
  private @Nullable Visit awaited;

  Seller(Market market, String name, int maxPauseMillis) {
    this.market = market;
    this.name = name;
    this.maxPauseMillis = maxPauseMillis;
    this.patience = market.dice.millis(100, MAX_PATIENCE_MILLIS);
    goOn();
  }

  boolean isDone() {
    return batch == null;
  }

  boolean hasDoubts() {
    return !doubtful.isEmpty() || !unanswered.isEmpty();
  }

  /** Repeats a doubtful batch, if it has one. No earlier try may still be on its way. */
  void askAgain() {
    mayBeApplied = !unanswered.isEmpty();
    batch = mayBeApplied ? unanswered.poll() : doubtful.poll();
  }

  /** A try that is still on its way may have taken a seq that a reader has seen. */
  void recordOpenTry() {
    if (batch != null && awaited != null) {
      market.history.add(new Write(awaited.call(), batch, Answer.NONE, settling.contains(awaited)));
    }
  }

  private void goOn() {
    awaited = null;
    market.world.after(market.dice.millis(maxPauseMillis / 10, maxPauseMillis), this::send);
  }

  private void send() {
    if (batch == null && market.open) {
      batch = draw();
      mayBeApplied = false;
    }
    if (market.open && market.dice.chance(0.02)) {
      market.visitAny().ifPresent(this::sendDryRun);
    }
    SentBatch sent = batch;
    Optional<Visit> visit = sent == null ? Optional.empty() : market.visitAny();
    if (sent != null && visit.isPresent()) {
      send(sent, visit.get());
    } else {
      goOn();
    }
  }

  /** The history does not have it, so the checker finds any seq or change that it makes. */
  private void sendDryRun(Visit visit) {
    byte[] body = market.drawBatch();
    visit.ask(
        service -> service.write(body, name + "-" + batchCount, WriteMode.DRY_RUN, Caller.PATIENT),
        outcome -> {
          if (outcome instanceof WriteOutcome.Saved) {
            market.world.coverage().count("dry runs");
          }
        },
        _ -> {});
  }

  private void send(SentBatch sent, Visit visit) {
    awaited = visit;
    String key = Objects.requireNonNull(sent.key());
    boolean settles = mayBeApplied && market.dice.chance(0.3);
    if (settles) {
      settling.add(visit);
    }
    Caller caller = settles ? Caller.PATIENT : market.order.watch(sent, callerOf(visit));
    visit.ask(
        service -> settles ? service.settle(key) : service.write(sent.body(), key, caller),
        outcome -> {
          if (outcome instanceof WriteOutcome.Saved acknowledged) {
            market.acknowledged.add(acknowledged.token());
            market.order.noteSaved(sent, acknowledged.token().seq());
          }
          Answer answer = Answers.of(asFirstAnswered(outcome));
          boolean saysNothing = settles && !answer.isOk() && !answer.isRemembered();
          answered(sent, visit, saysNothing ? Answer.NONE : answer);
        },
        refusal -> answered(sent, visit, Answers.of(refusal)));
    market.world.after(
        patience,
        () -> {
          if (visit.equals(awaited)) {
            giveUp(sent, visit);
          }
        });
  }

  /**
   * A try that is seen to be abandoned must not be applied, so a batch that takes longer than its
   * seller waits can never be saved. After the storm, such a seller becomes as patient as any.
   */
  private void giveUp(SentBatch sent, Visit visit) {
    if (!market.open && !isBehindProxy()) {
      patience = Duration.ofMillis(MAX_PATIENCE_MILLIS);
    }
    answered(sent, visit, Answer.NONE);
    if (market.open && market.dice.chance(0.4)) {
      market.world.coverage().count("writes abandoned");
      unanswered.add(sent);
      batch = null;
    }
  }

  /** Every second batch goes as through a proxy, which hides it when the seller gives a try up. */
  private boolean isBehindProxy() {
    return batchCount % 2 == 0;
  }

  /**
   * A new cluster repeats an inherited answer under its own id, which the checker would not expect.
   */
  private WriteOutcome asFirstAnswered(WriteOutcome outcome) {
    ClusterRecord record = market.cluster.coordinator().current().record();
    if (outcome instanceof WriteOutcome.Saved repeat
        && repeat.token().clusterId() == record.clusterId()
        && record.awaitsAlignment(repeat.token().epoch())) {
      var first =
          new Token(record.ancestors().getFirst(), repeat.token().epoch(), repeat.token().seq());
      return new WriteOutcome.Saved(
          first,
          repeat.missing(),
          repeat.stale(),
          repeat.matched(),
          repeat.spared(),
          repeat.rejected());
    }
    return outcome;
  }

  private Caller callerOf(Visit visit) {
    if (isBehindProxy()) {
      return Caller.PATIENT;
    }
    return (waiting, gone) -> {
      if (visit.equals(awaited)) {
        waiting.run();
      } else {
        gone.accept(Refusal.Code.UNAVAILABLE.because("the seller has left"));
      }
    };
  }

  private SentBatch draw() {
    String key = name + "-" + ++batchCount;
    if (!saved.isEmpty() && market.dice.chance(0.04)) {
      return market.dice.pick(saved);
    }
    return market.dice.chance(0.03)
        ? SentBatch.invalid(key, market.drawInvalidBatch())
        : SentBatch.of(key, market.drawBatch());
  }

  private void answered(SentBatch sent, Visit visit, Answer answer) {
    market.history.add(new Write(visit.call(), sent, answer, settling.contains(visit)));
    market.world.note(() -> "  %s on %s: %s".formatted(sent, visit.call().node(), answer));
    market.world.coverage().count("writes: " + (answer.isOk() ? "saved" : answer.code()));
    if (!visit.equals(awaited)) {
      return;
    }
    mayBeApplied |= answer.leavesOutcomeUnknown();
    if (answer.isOk()) {
      saved.add(sent);
    } else if (mayBeApplied && !answer.retryable() && sent.isValid()) {
      doubtful.add(sent);
    }
    if (!answer.retryable() || (!mayBeApplied && market.dice.chance(0.3))) {
      batch = null;
    }
    goOn();
  }
}
