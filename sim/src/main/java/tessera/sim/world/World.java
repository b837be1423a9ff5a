package tessera.sim.world;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Simulated time: a queue of events, the dice that decide them, and an account of what happened.
 */
public final class World implements AutoCloseable {
  /** Far more than any run needs; code that spins without time passing ends here. */
  private static final long MAX_EVENTS = 20_000_000;

  private static final ThreadLocal<@Nullable World> CURRENT = new ThreadLocal<>();

  private record Event(long dueNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(dueNanos, other.dueNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final List<Runnable> cleanups = new ArrayList<>();
  private final Coverage coverage = new Coverage();
  private final Dice dice;
  private @Nullable Consumer<String> trace;
  private long nowNanos;
  private long scheduled;
  private long fingerprint;
  private String actor = "";

  /** A world that keeps no trace. */
  public World(long seed) {
    this(seed, null);
  }

  /** Tracing changes nothing in a run, so a failed seed can be run again to see what it did. */
  public World(long seed, @Nullable Consumer<String> trace) {
    this.dice = new Dice(seed);
    this.trace = trace;
    CURRENT.set(this);
  }

  /** The open world of this thread, to which log lines go. */
  static @Nullable World current() {
    return CURRENT.get();
  }

  public Dice dice() {
    return dice;
  }

  public Coverage coverage() {
    return coverage;
  }

  /** True time, which no node can read. */
  public long nanos() {
    return nowNanos;
  }

  public void after(Duration delay, Runnable action) {
    afterNanos(delay.toNanos(), action);
  }

  public void afterNanos(long delayNanos, Runnable action) {
    if (++scheduled > MAX_EVENTS) {
      throw new Violation("the run took more than %d events: something spins", MAX_EVENTS);
    }
    events.add(new Event(nowNanos + Math.max(0, delayNanos), scheduled, action));
  }

  public void runFor(Duration time) {
    runUntil(() -> false, time);
  }

  /** Runs until the condition holds, which it tests after every event, or until patience ends. */
  public boolean runUntil(BooleanSupplier condition, Duration patience) {
    long deadlineNanos = nowNanos + patience.toNanos();
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.dueNanos() > deadlineNanos) {
        nowNanos = deadlineNanos;
        return false;
      }
      events.remove();
      nowNanos = next.dueNanos();
      witness(nowNanos);
      next.action().run();
    }
    return true;
  }

  /** A hash of the time of every event, and of all that was {@linkplain #witness witnessed}. */
  public long fingerprint() {
    return fingerprint;
  }

  public void witness(long value) {
    fingerprint = Long.rotateLeft((fingerprint ^ value) * 0x9E3779B97F4A7C15L, 29);
  }

  boolean isTracing() {
    return trace != null;
  }

  /** Gives the rest of the trace to a further reader. */
  public void traceTo(Consumer<String> reader) {
    trace = trace == null ? reader : trace.andThen(reader);
  }

  /** Adds a line to the trace, under the name of the process that is running, if one is. */
  public void note(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%11.6f %-6s %s", nowNanos / 1e9, actor, line.get()));
    }
  }

  /** Names the process that runs from now on, and returns the one that ran before. */
  String actAs(String name) {
    String before = actor;
    actor = name;
    return before;
  }

  void atClose(Runnable cleanup) {
    cleanups.add(cleanup);
  }

  /** Frees the native memory of every process. */
  @Override
  public void close() {
    cleanups.forEach(Runnable::run);
    CURRENT.remove();
  }
}
