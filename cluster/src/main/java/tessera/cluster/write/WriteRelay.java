package tessera.cluster.write;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import tessera.cluster.api.Caller;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.WriteMessage.ClockReading;
import tessera.cluster.env.WriteMessage.Forward;
import tessera.cluster.env.WriteMessage.Forwarded;
import tessera.cluster.env.WriteMessage.RaiseOffsets;
import tessera.cluster.env.WriteMessage.Reconfigure;
import tessera.cluster.env.WriteMessage.Relay;
import tessera.cluster.env.WriteMessage.Settle;
import tessera.cluster.env.WriteMessage.Wanted;
import tessera.cluster.env.WriteMessage.Working;
import tessera.index.memory.HeapPool;
import tessera.store.write.WriteOutcome;

/** Takes the writes of a node that cannot reach the primary as if they were its own clients'. */
public final class WriteRelay {
  private final LocalNode self;
  private final WriteForwarder writes;
  private final LateRequestFilter lateRequests;

  public WriteRelay(LocalNode self, WriteForwarder writes) {
    this.self = self;
    this.writes = writes;
    this.lateRequests = new LateRequestFilter(self);
  }

  /** Replies as the primary would. */
  public void take(Relay relay, Consumer<Message> reply) {
    switch (relay.request()) {
      case Forward batch -> answer(batch.id(), write(batch, reply), reply);
      case Reconfigure(long id, var change, var key, _) ->
          answer(id, writes.reconfigure(change, key, sender(id, reply)), reply);
      case Settle(long id, String key) -> answer(id, writes.settle(key), reply);
      case RaiseOffsets(long id, var reached) -> answer(id, writes.raiseOffsets(reached), reply);
      default -> {}
    }
  }

  public void onWanted(Wanted answer) {
    lateRequests.onWanted(answer);
  }

  private CompletableFuture<WriteOutcome> write(Forward batch, Consumer<Message> reply) {
    HeapPool.Account body = self.loop().heap().open();
    Runnable onWorking = () -> reply.accept(new Working(batch.id()));
    CompletableFuture<WriteOutcome> outcome =
        body.resize(batch.body().length)
            ? writes.write(
                batch.body(), batch.key(), batch.onInvalid(), sender(batch.id(), reply), onWorking)
            : completedFuture(WriteBudget.SPENT);
    return outcome.whenComplete((_, _) -> body.close());
  }

  /** Each question about the client goes on to the node that has its connection. */
  private Caller sender(long id, Consumer<Message> reply) {
    return (waiting, gone) ->
        lateRequests.admit(
            id,
            ClockReading.NONE,
            reply,
            waiting,
            () ->
                gone.accept(
                    UNAVAILABLE.because("its client was not seen waiting; it was not applied")));
  }

  private static void answer(
      long id, CompletableFuture<WriteOutcome> outcome, Consumer<Message> reply) {
    var _ = outcome.thenAccept(known -> reply.accept(new Forwarded(id, known, ClockReading.NONE)));
  }
}
