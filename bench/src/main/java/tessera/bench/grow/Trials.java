package tessera.bench.grow;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.bench.measure.Scenario;

/** Puts the subject through everything whose cost might grow with the catalogue. */
public final class Trials {
  private static final String MIX = "mix";
  private static final int SEARCHES_AT_ONCE = 16;
  private static final double MIB = 1 << 20;

  private record Spell(double cores, double servedPerSecond) {}

  private final Engine engine;
  private final Subject subject;
  private final Scenario scenario;
  private final List<String> kinds;
  private final Duration classTime;
  private final Consumer<String> progress;
  private final Map<String, Double> figures = new LinkedHashMap<>();

  /** Starts far beyond the queries of the run itself, so that none is a replay. */
  private final AtomicLong nextQuery = new AtomicLong(1L << 59);

  public Trials(
      Engine engine,
      Subject subject,
      Scenario scenario,
      Duration classTime,
      Consumer<String> progress) {
    this.engine = engine;
    this.subject = subject;
    this.scenario = scenario;
    kinds = Stream.concat(scenario.classes().stream(), Stream.of(MIX)).toList();
    this.classTime = classTime;
    this.progress = progress;
  }

  /**
   * Call it while the write stream runs. It leaves the subject serving.
   *
   * @param cap a command that runs a node in less memory, or nothing
   */
  public Map<String, Double> perform(Consumer<Update> save, List<String> cap)
      throws InterruptedException {
    try {
      put("largest segment MiB", (double) subject.largestFileBytes() / MIB);
      search("");
      put("private MiB", subject.memoryBytes() / MIB);
      put("heap MiB", (double) subject.liveHeapBytes() / MIB);
      restart("", List.of());
      if (!engine.replicas().isEmpty()) {
        copy();
        failOver(save);
      }
      if (!cap.isEmpty()) {
        restart("capped ", cap);
        search("capped ");
      }
      return figures;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A search's cost is the whole process's, HTTP included, less what the writes take anyway. */
  private void search(String prefix) {
    searchFor(classTime.multipliedBy(3), MIX);
    List<Spell> spells =
        kinds.stream().map(kind -> time(() -> searchFor(classTime, kind))).toList();
    // Last, when the compiler has finished with the searches.
    double restingCores = time(this::rest).cores();
    put(prefix + "cores without searches", restingCores);
    for (int i = 0; i < kinds.size(); i++) {
      Spell spell = spells.get(i);
      String name = prefix + kinds.get(i);
      put(name + " CPU µs", 1e6 * (spell.cores() - restingCores) / spell.servedPerSecond());
      put(name + " served/s", spell.servedPerSecond());
    }
  }

  private Spell time(LongSupplier served) {
    double cpuSeconds = subject.cpuSeconds();
    long startNanos = System.nanoTime();
    long count = served.getAsLong();
    double seconds = secondsSince(startNanos);
    return new Spell((subject.cpuSeconds() - cpuSeconds) / seconds, (double) count / seconds);
  }

  private long rest() {
    return new CompletableFuture<Long>()
        .completeOnTimeout(0L, 2 * classTime.toNanos(), NANOSECONDS)
        .join();
  }

  private long searchFor(Duration time, String kind) {
    long endNanos = System.nanoTime() + time.toNanos();
    return LongStream.range(0, SEARCHES_AT_ONCE)
        .boxed()
        .gather(Gatherers.mapConcurrent(SEARCHES_AT_ONCE, _ -> searchUntil(endNanos, kind)))
        .reduce(0L, Long::sum);
  }

  private long searchUntil(long endNanos, String kind) {
    long served = 0;
    while (System.nanoTime() - endNanos < 0) {
      long n = nextQuery.getAndIncrement();
      Query query = kind.equals(MIX) ? scenario.query(n) : scenario.query(n, kind);
      if (engine.read(subject.server(), query).join().served()) {
        served++;
      }
    }
    return served;
  }

  private void restart(String prefix, List<String> wrapper)
      throws IOException, InterruptedException {
    subject.kill();
    long startNanos = System.nanoTime();
    subject.start(wrapper);
    subject.awaitListening();
    put(prefix + "start-up s", secondsSince(startNanos));
    subject.awaitServing();
    put(prefix + "start to serving s", secondsSince(startNanos));
    subject.awaitReady();
    put(prefix + "start to ready s", secondsSince(startNanos));
  }

  private void copy() throws IOException, InterruptedException {
    subject.kill();
    subject.wipe();
    long startNanos = System.nanoTime();
    subject.start();
    subject.awaitServing();
    put("copy s", secondsSince(startNanos));
    subject.awaitReady();
    put("copy to ready s", secondsSince(startNanos));
  }

  /** From the kill of a primary that has been at work until a new write is acknowledged. */
  private void failOver(Consumer<Update> save) throws IOException, InterruptedException {
    subject.awaitRole("standby");
    subject.takeOver();
    Thread.sleep(classTime.multipliedBy(2));
    put("primary heap MiB", (double) subject.liveHeapBytes() / MIB);
    Thread.sleep(classTime);
    subject.takeOver();
    subject.awaitSpare();
    long startNanos = System.nanoTime();
    subject.kill();
    save.accept(Update.put("{\"id\":\"failover\"}"));
    put("failover s", secondsSince(startNanos));
    subject.start();
    subject.awaitServing();
  }

  private void put(String name, double value) {
    figures.put(name, value);
    progress.accept("%s: %.2f".formatted(name, value));
  }

  private static double secondsSince(long nanos) {
    return (double) (System.nanoTime() - nanos) / 1e9;
  }
}
