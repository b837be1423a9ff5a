package tessera.server.read;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import tessera.index.Refusal;
import tessera.index.memory.HeapPool;

/**
 * Repeats an export's refused asks, with exponential backoff. An export makes thousands of asks,
 * and a partition that sheds one of them must not end it. Each partition has a wave of its own, so
 * that only it is asked again.
 */
final class ExportRetries {
  private static final long PATIENCE_NANOS = SECONDS.toNanos(10);
  private static final long FIRST_PAUSE_NANOS = MILLISECONDS.toNanos(5);
  private static final long LONGEST_PAUSE_NANOS = MILLISECONDS.toNanos(500);

  private ExportRetries() {}

  /** Blocks until there are replies, or throws a refusal that is final or has lasted too long. */
  static byte[][] insist(
      byte[][] bodies, Function<byte[][], CompletableFuture<byte[][]>> ask, PinnedRead read) {
    byte[][] replies = new byte[bodies.length][];
    OptionalLong endNanos = OptionalLong.empty();
    Map<Integer, CompletableFuture<byte[][]>> waves = new ConcurrentSkipListMap<>();
    Runnable withdraw = () -> waves.values().forEach(wave -> wave.cancel(false));
    Runnable forgetClient = read.requester().whenAbandoned(withdraw);
    try (HeapPool.Account heap = HeapPool.OF_THIS_JVM.open()) {
      for (long pause = FIRST_PAUSE_NANOS; ; pause = Math.min(2 * pause, LONGEST_PAUSE_NANOS)) {
        List<CompletableFuture<?>> kept = new ArrayList<>();
        for (int partition : unanswered(bodies, replies)) {
          byte[][] only = new byte[bodies.length][];
          only[partition] = bodies[partition];
          var wave = ask.apply(only);
          waves.put(partition, wave);
          kept.add(
              wave.thenAccept(
                  answered -> {
                    waves.remove(partition);
                    replies[partition] = counted(answered[partition], heap);
                  }));
        }
        read.check();
        if (allSucceed(kept, endNanos)) {
          return replies;
        }
        if (endNanos.isEmpty()) {
          // The first ask may have scanned for any time before it was refused.
          endNanos = OptionalLong.of(System.nanoTime() + PATIENCE_NANOS);
        }
        LockSupport.parkNanos(pause);
        read.check();
      }
    } finally {
      forgetClient.run();
      withdraw.run();
    }
  }

  private static int[] unanswered(byte[][] bodies, byte[][] replies) {
    return IntStream.range(0, bodies.length)
        .filter(partition -> bodies[partition] != null && replies[partition] == null)
        .toArray();
  }

  private static byte[] counted(byte[] reply, HeapPool.Account heap) {
    if (!heap.add(reply.length)) {
      throw Refusal.Code.OVERLOADED.because("this node has too little memory free for an export");
    }
    return reply;
  }

  private static boolean allSucceed(List<CompletableFuture<?>> asks, OptionalLong endNanos) {
    boolean all = true;
    for (CompletableFuture<?> ask : asks) {
      try {
        ask.join();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof Refusal refusal)) {
          throw new ReadAborted();
        } else if (!refusal.code().retryable()
            || (endNanos.isPresent() && System.nanoTime() - endNanos.getAsLong() >= 0)) {
          throw refusal;
        }
        all = false;
      }
    }
    return all;
  }
}
