package tessera.cluster.gather;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import tessera.cluster.env.AskNetwork;
import tessera.store.env.Loop;

/**
 * Starts a busy gatherer's waves together, so that their asks of each node share a packet, and
 * their replies can too. A quiet row has time for a packet each, and none of its waves waits.
 * Thread-safe. See journal/sharing-packets.md.
 */
final class WaveBatcher {
  /** The time between batches for each write that one takes, so at most 5,000 writes a second. */
  private static final long GAP_PER_WRITE_NANOS = 200_000;

  private static final long LONGEST_GAP_NANOS = MILLISECONDS.toNanos(4);

  // The asks a second of the row's busiest node, between which the gap opens.
  private static final double QUIET_RATE = 2000;
  private static final double BUSY_RATE = 6000;

  /** Waiting for more would save little. */
  private static final int FULL_BATCH = 8;

  /** Its multiples spread evenly over the longs, however few are taken. */
  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  private final Loop loop;
  private final AskNetwork network;
  private final AtomicLong draws = new AtomicLong();
  private List<Wave> waiting = new ArrayList<>();
  private long batches;
  private long startedNanos;

  WaveBatcher(Loop loop, AskNetwork network) {
    this.loop = loop;
    this.network = network;
    this.startedNanos = loop.nanos();
  }

  void startAlone(Wave wave) {
    wave.start(nextDraw());
  }

  void startSoon(Wave wave, int writes, double asksPerSecond) {
    if (asksPerSecond <= QUIET_RATE) {
      startAlone(wave);
    } else {
      double opening = Math.min(1, (asksPerSecond - QUIET_RATE) / (BUSY_RATE - QUIET_RATE));
      add(wave, (long) (opening * Math.min(writes * GAP_PER_WRITE_NANOS, LONGEST_GAP_NANOS)));
    }
  }

  private synchronized void add(Wave wave, long gapNanos) {
    waiting.add(wave);
    long batch = batches;
    if (waiting.size() == 1 || waiting.size() == FULL_BATCH) {
      long delayNanos = waiting.size() == 1 ? startedNanos + gapNanos - loop.nanos() : 0;
      // On the network's own thread, which then writes only once all have been started.
      network.schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> start(batch));
    }
  }

  private void start(long batch) {
    List<Wave> waves = take(batch);
    if (!waves.isEmpty()) {
      double draw = nextDraw();
      waves.forEach(wave -> wave.start(draw));
    }
  }

  private synchronized List<Wave> take(long batch) {
    if (batch != batches) {
      return List.of();
    }
    batches++;
    startedNanos = loop.nanos();
    List<Wave> taken = waiting;
    waiting = new ArrayList<>();
    return taken;
  }

  private double nextDraw() {
    return (draws.addAndGet(GOLDEN_RATIO) >>> 11) * 0x1p-53;
  }
}
