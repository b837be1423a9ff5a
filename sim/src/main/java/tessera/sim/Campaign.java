package tessera.sim;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import tessera.sim.Simulation.Outcome;
import tessera.sim.world.Coverage;

/** A range of seeds, run on several threads. */
public final class Campaign {
  /** Fewer seeds than this may miss a required event by chance. */
  public static final int MIN_SEEDS_FOR_COVERAGE = 500;

  /** Simulated disks are on the heap. Seeds with large listings are slow, and so run together. */
  private static final long HEAP_BYTES_PER_THREAD = 500 << 20;

  private static final int MAX_FAILURES = 50;
  private static final int TRACE_TAIL_LINES = 150;

  private final Simulation simulation;
  private final Coverage coverage = new Coverage();
  private final List<Outcome> failures = new ArrayList<>();
  private long seedsRun;

  private Campaign(Simulation simulation) {
    this.simulation = simulation;
  }

  /** One for each core, as far as the heap allows. */
  public static int usualThreads() {
    Runtime jvm = Runtime.getRuntime();
    return Math.clamp(jvm.maxMemory() / HEAP_BYTES_PER_THREAD, 1, jvm.availableProcessors());
  }

  /** Stops early once many seeds have failed. {@code onFailure} hears of each at once. */
  public static Campaign run(
      Simulation simulation, long firstSeed, long count, int threads, Consumer<Outcome> onFailure) {
    Campaign campaign = new Campaign(simulation);
    AtomicLong taken = new AtomicLong();
    Runnable worker =
        () -> {
          for (long i; (i = taken.getAndIncrement()) < count && campaign.goesOn(); ) {
            campaign.add(simulation.run(firstSeed + i, null), onFailure);
          }
        };
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      Stream.generate(() -> CompletableFuture.runAsync(worker, pool))
          .limit(threads)
          .toList()
          .forEach(CompletableFuture::join);
    }
    campaign.failures.sort(Comparator.comparingLong(Outcome::seed));
    return campaign;
  }

  public long seedsRun() {
    return seedsRun;
  }

  public Coverage coverage() {
    return coverage;
  }

  /** The failed seeds, and the required events that never happened. Empty if all is well. */
  public List<String> problems() {
    Stream<String> missed =
        simulation.requiredCoverage().stream()
            .filter(event -> seedsRun >= MIN_SEEDS_FOR_COVERAGE && coverage.of(event) == 0)
            .map(event -> "no seed had any " + event);
    Stream<String> failed =
        failures.stream().map(each -> simulation.command(each.seed()) + "\n  " + each.failure());
    return Stream.concat(failed, missed).toList();
  }

  /** Runs the first failed seed again, and gives the end of its trace. */
  public String firstFailureTrace() {
    if (failures.isEmpty()) {
      return "";
    }
    Deque<String> tail = new ArrayDeque<>();
    simulation.run(
        failures.getFirst().seed(),
        line -> {
          tail.add(line);
          if (tail.size() > TRACE_TAIL_LINES) {
            tail.remove();
          }
        });
    return String.join("\n", tail);
  }

  private synchronized boolean goesOn() {
    return failures.size() < MAX_FAILURES;
  }

  private synchronized void add(Outcome outcome, Consumer<Outcome> onFailure) {
    seedsRun++;
    coverage.addAll(outcome.coverage());
    if (outcome.failure() != null) {
      failures.add(outcome);
      onFailure.accept(outcome);
    }
  }
}
