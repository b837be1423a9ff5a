package tessera.cluster.health;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Pace;
import tessera.store.DiskHealth;
import tessera.store.env.CpuTimes;

/** Times this node's {@link Pace}. Each figure is a median, so that one bad moment moves none. */
final class WorkMeter {
  private static final int SAMPLES = 9;

  /** A sync and a round trip each wait for about so many turns, which must not count twice. */
  private static final int TURNS_WITHIN = 2;

  /** Older syncs say nothing of the disk. */
  private static final Duration MEMORY = Duration.ofSeconds(5);

  // With this share of its cores, or of one for its loop, a process is held up by its own work.
  private static final double BUSY_PROCESS = 0.5;
  private static final double BUSY_LOOP = 0.125;

  private record Turns(long waitNanos, boolean wasBusy) {}

  private record Sync(long tookNanos, long at) {}

  private final LocalNode self;
  private final DiskHealth disk;
  private final LinkMeter links;
  private final Duration tick;
  private final Deque<Turns> turns = new ArrayDeque<>();
  private final Deque<Sync> syncs = new ArrayDeque<>();
  private CpuTimes cpu;
  private long sampledNanos;
  private int ticks;
  private long comparedAt = -MEMORY.toNanos();
  private long flushMovedAt;
  private Pace pace = new Pace(0, null, 0);

  WorkMeter(LocalNode self, LinkMeter links, Duration tick) {
    this.self = self;
    this.disk = self.store().disk();
    this.links = links;
    this.tick = tick;
    this.cpu = self.loop().cpuTimes();
    this.sampledNanos = self.loop().nanos();
  }

  /** Call it once in each tick. Returns whether that has ended a sample. */
  boolean tick() {
    ticks++;
    // On the clock that counts the time for which the process stands still.
    long elapsedNanos = self.loop().nanos() - sampledNanos;
    if (elapsedNanos < HealthPolicy.SAMPLE.toNanos()) {
      return false;
    }
    sampleTurns(elapsedNanos);
    sampleSyncs();
    sampledNanos += elapsedNanos;
    ticks = 0;
    long turnNanos = medianOf(turns, Turns::waitNanos);
    long withinNanos = TURNS_WITHIN * turnNanos;
    pace =
        new Pace(
            turnNanos,
            syncs.size() > SAMPLES / 2
                ? Math.max(0, medianOf(syncs, Sync::tookNanos) - withinNanos)
                : null,
            Math.max(0, links.nearestNanos() - withinNanos));
    return true;
  }

  Pace pace() {
    return pace;
  }

  /** Whether its own work is what makes its turns late, as it would any other node's. */
  boolean isBusy() {
    return turns.stream().filter(Turns::wasBusy).count() > SAMPLES / 3;
  }

  /** Whether one sync has taken so long that it fills most of the samples by itself. */
  boolean mayRestOnOneSync() {
    long longestNanos = syncs.stream().mapToLong(Sync::tookNanos).max().orElse(0);
    return longestNanos >= SAMPLES / 2 * HealthPolicy.SAMPLE.toNanos();
  }

  /** Whether a flush has been under way for so long without any work being done on it. */
  boolean hasFlushHungFor(Duration time) {
    return self.passed(time, flushMovedAt);
  }

  /** A peer compares itself with this node, which must then time syncs even if it needs none. */
  void onCompared() {
    comparedAt = self.now();
  }

  private void sampleTurns(long elapsedNanos) {
    CpuTimes before = cpu;
    cpu = self.loop().cpuTimes();
    boolean wasBusy =
        (double) (cpu.perCoreNanos() - before.perCoreNanos())
                >= BUSY_PROCESS * (double) elapsedNanos
            || (double) (cpu.loopNanos() - before.loopNanos()) >= BUSY_LOOP * (double) elapsedNanos;
    add(turns, new Turns(Math.max(0, elapsedNanos / ticks - tick.toNanos()), wasBusy));
    if (cpu.flushNanos().isEmpty() || !cpu.flushNanos().equals(before.flushNanos())) {
      flushMovedAt = self.now();
    }
  }

  private void sampleSyncs() {
    syncs.removeIf(sync -> self.passed(MEMORY, sync.at()));
    OptionalLong longest = disk.takeLongestSyncNanos();
    longest.ifPresent(nanos -> add(syncs, new Sync(nanos, self.now())));
    boolean isSuspect = !syncs.isEmpty() && syncs.getLast().tookNanos() >= HealthPolicy.SLOW_NANOS;
    if (isSuspect || !self.passed(MEMORY, comparedAt)) {
      disk.probe();
    }
  }

  private static <T> void add(Deque<T> samples, T sample) {
    samples.addLast(sample);
    if (samples.size() > SAMPLES) {
      samples.removeFirst();
    }
  }

  private static <T> long medianOf(Deque<T> samples, ToLongFunction<T> nanos) {
    return samples.stream().mapToLong(nanos).sorted().toArray()[(samples.size() - 1) / 2];
  }
}
