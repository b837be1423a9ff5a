package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Keeps so many numbered requests in flight. Each is made up and sent by the thread that took the
 * answer before it, which wakes no other, so this suits requests that are quick to make.
 */
public final class Circuit implements Sender {
  private static final long DRAIN_SECONDS = 120;

  private final LongFunction<Flow.Ready> maker;
  private final AtomicLong nextNumber = new AtomicLong();
  private final AtomicInteger running;
  private final CompletableFuture<@Nullable Void> drained = new CompletableFuture<>();
  private volatile boolean stopping;

  public Circuit(int inFlight, LongFunction<Flow.Ready> maker) {
    this.maker = maker;
    running = new AtomicInteger(inFlight + 1);
    for (int i = 0; i < inFlight; i++) {
      goOn(null);
    }
    leave();
  }

  @Override
  public void join() {
    drained.orTimeout(DRAIN_SECONDS, SECONDS).join();
  }

  @Override
  public void close() {
    stopping = true;
  }

  private void goOn(@Nullable Throwable failure) {
    if (failure != null) {
      close();
      drained.completeExceptionally(failure);
    }
    if (stopping) {
      leave();
      return;
    }
    try {
      Flow.Ready request = maker.apply(nextNumber.getAndIncrement());
      var _ = request.send(System.nanoTime()).whenComplete((_, thrown) -> goOn(thrown));
    } catch (RuntimeException e) {
      goOn(e);
    }
  }

  private void leave() {
    if (running.decrementAndGet() == 0) {
      drained.complete(null);
    }
  }
}
