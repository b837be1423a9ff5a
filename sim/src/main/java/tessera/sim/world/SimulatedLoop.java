package tessera.sim.world;

import java.lang.foreign.Arena;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.store.env.CpuTimes;
import tessera.store.env.Loop;

/**
 * One process: its loop, workers, clocks and native memory. A job runs whole at some moment after
 * it was handed over, and its callback at a later one, so jobs finish in any order and the loop
 * goes on in between.
 */
public final class SimulatedLoop implements Loop {
  private static final Instant WALL_CLOCK_START = Instant.parse("2030-01-01T00:00:00Z");

  private static final long HEAP_BYTES = 1 << 30;
  private static final long TASK_NANOS = 10_000;
  private static final List<Long> INDEX_MEMORY_BYTES =
      List.of(0L, 32L << 10, Long.MAX_VALUE, Long.MAX_VALUE);

  private final World world;
  private final Dice dice;
  private final String name;
  private final Queue<Runnable> ready = new ArrayDeque<>();
  private final List<Runnable> waiting = new ArrayList<>();
  private final Set<Lane> stalled = EnumSet.noneOf(Lane.class);
  private final List<Arena> arenas = new ArrayList<>();
  private final HeapPool heap = new HeapPool(new HeapBudget(HEAP_BYTES), Duration.ZERO);
  private Runnable afterEachTask = () -> {};
  private Runnable onPowerCut = this::end;
  private Runnable onFailedSync = this::end;
  private long jobNanos = 500_000;
  private LongSupplier diskOperations = () -> 0;
  private long syncDelayNanos;
  private final Set<Lane> steady = EnumSet.noneOf(Lane.class);
  private int jobs;
  private long turnNanos;
  private boolean isOverloaded;
  private boolean isFlushHung;
  private long hungFlushes;
  private boolean stepping;
  private boolean paused;
  private long pausedAtNanos;
  private boolean ended;

  /** Each clock is true time plus an offset of its own, since nodes share no origin. */
  private long monotonicOffsetNanos;

  private long elapsedOffsetNanos;
  private int readingsBeforeJump;
  private Duration plannedJump = Duration.ZERO;

  public SimulatedLoop(World world, String name) {
    this.world = world;
    this.dice = world.dice().fork();
    this.name = name;
    monotonicOffsetNanos = dice.nextLong(-(1L << 50), 1L << 50);
    elapsedOffsetNanos = dice.nextLong(-(1L << 50), 1L << 50);
    world.atClose(this::freeMemory);
  }

  @Override
  public HeapPool heap() {
    return heap;
  }

  @Override
  public long nanos() {
    return world.nanos() + monotonicOffsetNanos;
  }

  @Override
  public long elapsedNanos() {
    if (readingsBeforeJump > 0 && --readingsBeforeJump == 0) {
      jumpWallClock(plannedJump);
    }
    return world.nanos() + elapsedOffsetNanos;
  }

  @Override
  public long wallMillis() {
    return WALL_CLOCK_START.plusNanos(elapsedNanos()).toEpochMilli();
  }

  @Override
  public void execute(Runnable task) {
    if (!ended) {
      ready.add(task);
      planStep(drawTurnNanos());
    }
  }

  @Override
  public void schedule(Duration delay, Runnable task) {
    fireAt(nanos() + delay.toNanos(), task);
  }

  @Override
  public <T> void offload(
      Lane lane, Callable<T> job, Consumer<T> done, Consumer<Exception> failed) {
    jobs++;
    Runnable work =
        () -> {
          long before = diskOperations.getAsLong();
          Runnable callback = Loop.callbackAfter(job, done, failed);
          boolean hasSynced = lane == Lane.SYNC && diskOperations.getAsLong() > before;
          world.afterNanos(
              drawNanos(lane) + (hasSynced ? syncDelayNanos : 0),
              () -> execute(() -> finish(callback)));
        };
    world.afterNanos(drawNanos(lane) + drawTurnNanos(), () -> work(lane, work));
  }

  /** It has had its cores to itself while it is overloaded, and otherwise next to none of them. */
  @Override
  public CpuTimes cpuTimes() {
    boolean hangs = isFlushHung && hungFlushes > 0;
    return new CpuTimes(
        isOverloaded ? world.nanos() : 0, 0, hangs ? OptionalLong.of(0) : OptionalLong.empty());
  }

  /** Some processes load every segment, some a few, and some none. */
  @Override
  public long indexMemoryBytes() {
    return INDEX_MEMORY_BYTES.get(Math.floorMod(elapsedOffsetNanos, INDEX_MEMORY_BYTES.size()));
  }

  /** Confined, since closing a shared arena would stop every other world's thread too. */
  @Override
  public Arena newArena() {
    arenas.removeIf(arena -> !arena.scope().isAlive());
    arenas.add(Arena.ofConfined());
    return arenas.getLast();
  }

  /** Runs code as this process, at once, as one of its other threads would. */
  public void runNow(Runnable code) {
    String before = world.actAs(name);
    try {
      code.run();
    } catch (PowerCut _) {
      onPowerCut.run();
    } catch (RuntimeException e) {
      if (!FailedSync.caused(e)) {
        throw new Violation(e, name + " ended by itself: " + e);
      }
      onFailedSync.run();
    } finally {
      world.actAs(before);
    }
    if (!ended) {
      int planned = readingsBeforeJump;
      readingsBeforeJump = 0; // The observer's do not count.
      afterEachTask.run();
      readingsBeforeJump = planned;
    }
  }

  public void afterEachTask(Runnable observer) {
    afterEachTask = observer;
  }

  /** Says what to do when a disk operation meets a power cut. It must {@link #end} this process. */
  public void onPowerCut(Runnable handler) {
    onPowerCut = handler;
  }

  /** As {@link #onPowerCut}, for when a task lets an injected failure of a sync end the process. */
  public void onFailedSync(Runnable handler) {
    onFailedSync = handler;
  }

  /** Sets the usual time of a job. Merges and maintenance take twenty times as long. */
  public void setJobTime(Duration usual) {
    jobNanos = usual.toNanos();
  }

  /** Makes each later job that syncs this disk take so much longer. */
  public void delaySyncs(SimulatedDisk disk, Duration delay) {
    diskOperations = disk::operations;
    syncDelayNanos = delay.toNanos();
  }

  /** Makes each thread that wakes wait about so long for a core, which other processes hold. */
  public void starve(Duration turn) {
    turnNanos = turn.toNanos();
    isOverloaded = false;
  }

  /** The same, when its own work holds the cores. */
  public void overload(Duration turn) {
    starve(turn);
    isOverloaded = true;
  }

  /** Unlike a {@link #stall}, which may stand for long work, this shows in the CPU's times. */
  public void hangFlushes() {
    isFlushHung = true;
    stall(Lane.FLUSH);
  }

  private long drawTurnNanos() {
    return turnNanos == 0 ? 0 : dice.nextLong(turnNanos / 2, turnNanos * 3 / 2);
  }

  /** The jobs of these lanes keep their usual times, but no odd one takes far longer. */
  public void steady(Lane... lanes) {
    steady.addAll(List.of(lanes));
  }

  private long drawNanos(Lane lane) {
    long usualNanos = lane == Lane.MERGE || lane == Lane.MAINTENANCE ? 20 * jobNanos : jobNanos;
    long nanos = dice.latencyNanos(usualNanos);
    return steady.contains(lane) ? Math.min(nanos, 2 * usualNanos) : nanos;
  }

  /** Keeps one lane's jobs from starting, as a hung disk would. */
  public void stall(Lane lane) {
    stalled.add(lane);
  }

  public void unstall(Lane lane) {
    stalled.remove(lane);
    if (lane == Lane.FLUSH) {
      isFlushHung = false;
      hungFlushes = 0;
    }
    wake();
  }

  /** Stops every thread, while the clocks go on. */
  public void pause() {
    if (!paused) {
      pausedAtNanos = world.nanos();
    }
    paused = true;
  }

  boolean hasBeenPausedFor(Duration time) {
    return paused && world.nanos() - pausedAtNanos >= time.toNanos();
  }

  public void resume() {
    paused = false;
    wake();
  }

  /** Resumes a machine that slept for so long: its monotonic clock has missed that time. */
  public void resumeAfterSleep(Duration slept) {
    monotonicOffsetNanos -= slept.toNanos();
    resume();
  }

  /** Sets the wall clock forward. Setting it back would show in neither of the loop's clocks. */
  public void jumpWallClock(Duration forward) {
    elapsedOffsetNanos += forward.toNanos();
  }

  /** The same at a later reading of it, and so within a task, where no clock otherwise moves. */
  public void jumpWallClockAtReading(int reading, Duration forward) {
    readingsBeforeJump = reading;
    plannedJump = forward;
  }

  /** Nothing of this process runs any more. */
  public void end() {
    ended = true;
    ready.clear();
    waiting.clear();
  }

  public boolean isRunning() {
    return !ended && !paused;
  }

  public boolean hasEnded() {
    return ended;
  }

  /** Whether no job is under way. Timers may be. */
  public boolean isIdle() {
    return jobs == 0 && ready.isEmpty();
  }

  public long openArenas() {
    return arenas.stream().filter(arena -> arena.scope().isAlive()).count();
  }

  /** Does what the operating system does for a process that has ended. */
  public void freeMemory() {
    arenas.stream().filter(arena -> arena.scope().isAlive()).forEach(Arena::close);
    arenas.clear();
  }

  /** A loop that has been asleep first waits for a core. */
  private void planStep(long waitNanos) {
    if (!stepping && isRunning() && !ready.isEmpty()) {
      stepping = true;
      world.afterNanos(waitNanos + dice.latencyNanos(TASK_NANOS), this::step);
    }
  }

  private void step() {
    if (isRunning()) {
      runNow(ready.remove());
    }
    stepping = false;
    planStep(0);
  }

  private void fireAt(long dueNanos, Runnable task) {
    world.afterNanos(dueNanos - nanos(), () -> fire(dueNanos, task));
  }

  private void fire(long dueNanos, Runnable task) {
    if (ended) {
      return;
    }
    if (paused) {
      waiting.add(() -> fire(dueNanos, task));
    } else if (nanos() < dueNanos) {
      fireAt(dueNanos, task);
    } else {
      execute(task);
    }
  }

  private void work(Lane lane, Runnable work) {
    if (ended) {
      return;
    }
    if (paused || stalled.contains(lane)) {
      hungFlushes += lane == Lane.FLUSH ? 1 : 0;
      waiting.add(() -> work(lane, work));
    } else {
      runNow(work);
    }
  }

  private void finish(Runnable callback) {
    jobs--;
    callback.run();
  }

  /** Overdue timers, jobs and the messages that piled up all race. */
  private void wake() {
    waiting.forEach(retry -> world.afterNanos(dice.latencyNanos(TASK_NANOS), retry));
    waiting.clear();
    planStep(0);
  }
}
