package tessera.sim.world;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import tessera.cluster.api.Ask;
import tessera.cluster.env.Addressee;
import tessera.cluster.env.AskNetwork;
import tessera.index.Refusal;
import tessera.store.env.Loop;

/**
 * Asks between addresses. They and their replies meet the faults of the {@link SimulatedNetwork}.
 */
public final class SimulatedAsks {
  /** A connection that loses anything breaks in the end, and its asks fail with it. */
  private static final Duration UNTIL_BROKEN = Duration.ofSeconds(5);

  private final SimulatedNetwork network;
  private final Map<String, Ask.Answerer> answerers = new HashMap<>();
  private final Map<String, BiPredicate<Addressee, Ask>> checks = new HashMap<>();

  SimulatedAsks(SimulatedNetwork network) {
    this.network = network;
  }

  /** As the process at this address sees them. */
  public AskNetwork from(String address, Loop process) {
    return new AskNetwork() {
      @Override
      public CompletableFuture<byte[]> ask(Addressee to, Ask ask) {
        var call = new Call(address, process, to);
        var errand =
            new SimulatedNetwork.Errand(
                at -> call.arrive(at, ask), call::refused, /* isReply= */ false);
        network.carry(address, to.peer(), ask.kind().isHeavy(), errand);
        if (ask.kind() != Ask.Kind.WATCH) {
          process.schedule(UNTIL_BROKEN, call::refused);
        }
        return call.result;
      }

      @Override
      public void answerWith(Ask.Answerer answerer, BiPredicate<Addressee, Ask> isForAnother) {
        checks.put(address, isForAnother);
        answerers.put(address, answerer);
      }

      @Override
      public void schedule(Duration delay, Runnable task) {
        process.schedule(delay, task);
      }
    };
  }

  private final class Call {
    private final String from;
    private final Loop asker;
    private final Addressee to;
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();

    Call(String from, Loop asker, Addressee to) {
      this.from = from;
      this.asker = asker;
      this.to = to;
    }

    boolean arrive(String at, Ask ask) {
      if (checks.getOrDefault(at, (_, _) -> false).test(to, ask)) {
        return false;
      }
      var _ =
          answerers
              .getOrDefault(at, _ -> new CompletableFuture<>())
              .answer(ask)
              .whenComplete(
                  (reply, failure) -> {
                    Runnable end =
                        failure == null
                            ? () -> result.complete(reply)
                            : () -> result.completeExceptionally(failure);
                    var back = SimulatedNetwork.Errand.reply(() -> asker.execute(end));
                    network.carry(at, from, ask.kind().isHeavy(), back);
                  });
      return true;
    }

    void refused() {
      asker.execute(
          () -> result.completeExceptionally(Refusal.Code.UNAVAILABLE.because(to + " refuses")));
    }
  }
}
