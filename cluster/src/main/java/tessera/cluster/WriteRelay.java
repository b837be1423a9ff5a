package tessera.cluster;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Forward;
import tessera.cluster.env.Message.Forwarded;
import tessera.cluster.env.Message.Reconfigure;
import tessera.cluster.env.Message.Relay;
import tessera.cluster.env.Message.Settle;
import tessera.cluster.env.Message.Stamp;
import tessera.cluster.env.Message.Wanted;
import tessera.cluster.env.Message.Working;
import tessera.cluster.env.Self;
import tessera.index.memory.HeapLedger;
import tessera.store.write.WriteOutcome;

/** Takes the writes of a node that cannot reach the primary as if they were its own clients'. */
final class WriteRelay {
  private final Self self;
  private final Writes writes;
  private final Timeliness timeliness;

  WriteRelay(Self self, Writes writes) {
    this.self = self;
    this.writes = writes;
    this.timeliness = new Timeliness(self);
  }

  /** Replies as the primary would. */
  void take(Relay relay, Consumer<Message> reply) {
    switch (relay.request()) {
      case Forward batch -> answer(batch.id(), write(batch, reply), reply);
      case Reconfigure(long id, var change, var key, _) ->
          answer(id, writes.reconfigure(change, key, sender(id, reply)), reply);
      case Settle(long id, String key) -> answer(id, writes.settle(key), reply);
      default -> {}
    }
  }

  void onWanted(Wanted answer) {
    timeliness.onWanted(answer);
  }

  private CompletableFuture<WriteOutcome> write(Forward batch, Consumer<Message> reply) {
    HeapLedger.Account body = self.loop().heap().open();
    Runnable onWorking = () -> reply.accept(new Working(batch.id()));
    CompletableFuture<WriteOutcome> outcome =
        body.resize(batch.body().length)
            ? writes.write(batch.body(), batch.key(), sender(batch.id(), reply), onWorking)
            : completedFuture(WriteBudget.SPENT);
    return outcome.whenComplete((_, _) -> body.close());
  }

  /** Each question about the client goes on to the node that has its connection. */
  private Caller sender(long id, Consumer<Message> reply) {
    return (waiting, gone) ->
        timeliness.admit(
            id,
            Stamp.NONE,
            reply,
            waiting,
            () ->
                gone.accept(
                    UNAVAILABLE.because("its client was not seen waiting; it was not applied")));
  }

  private static void answer(
      long id, CompletableFuture<WriteOutcome> outcome, Consumer<Message> reply) {
    var _ = outcome.thenAccept(known -> reply.accept(new Forwarded(id, known, Stamp.NONE)));
  }
}
