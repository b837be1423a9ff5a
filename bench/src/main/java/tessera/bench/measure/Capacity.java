package tessera.bench.measure;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import tessera.bench.engine.Engine;

/**
 * Finds how many searches a replica can take beside a stream of updates. One cluster is loaded,
 * aged and warmed, and then goes through the phases in turn.
 */
public final class Capacity {
  private static final double FLAT_OUT = Double.POSITIVE_INFINITY;
  private static final double P99_LIMIT_MILLIS = 20;

  /** A rate of searches is not held if it makes the updates fall behind. */
  private static final double ACK_P99_LIMIT_MILLIS = 1_000;

  /** Searches flat out would starve a cold JVM's compiler, so a few run while the index ages. */
  private static final double LIGHT_RATE_PER_CORE = 200;

  private static final double LIGHT_PAGES_PER_CORE = 30;

  /** Of the flat-out rate. */
  private static final double BUSY_SHARE = 0.7;

  /** A merge is large if its output has this share of the listings. */
  private static final double LARGE_MERGE_SHARE = 0.2;

  private static final int MOST_BUSY_STEPS = 3;
  private static final Duration SAMPLE_FOR_ORACLE = Duration.ofSeconds(5);

  /** Each spell of traffic runs this long before it is measured. */
  private static final Duration LEAD_IN = Duration.ofSeconds(3);

  /** In the order that they run. */
  public enum Phase {
    /** Searches flat out, beside the updates. */
    FLAT,
    /** An open loop at 70% of that rate, in steps until one has met a large merge. */
    BUSY,
    /** The highest open-loop rate at which p99 is within 20 ms, found by bisection. */
    HELD,
    /** Latency at half that rate. */
    HALF,
    /** Searches flat out, with no updates. */
    IDLE,
    /** Updates flat out, with no searches. */
    TOP
  }

  /**
   * What to measure, and for how long.
   *
   * @param age how long the updates run with few searches, for the segments to reach their steady
   *     state
   * @param warm how long searches then run flat out, for the compiler
   * @param tries how many rates the bisection tries
   * @param stay how long the cluster is kept busy for a profiler, after the phases with both kinds
   * @param rate searches a second for that, and for {@link Phase#HALF} if no held rate is found
   */
  public record Plan(
      Set<Phase> phases, Duration age, Duration warm, int tries, Duration stay, double rate) {}

  private final Engine engine;
  private final Run run;
  private final Load load;
  private final Plan plan;
  private final int cores;
  private final Consumer<String> progress;
  private final Map<String, Double> figures = new LinkedHashMap<>();
  private final List<Spell> besideUpdates = new ArrayList<>();

  /**
   * Of the load, each phase takes the duration, the rate of updates and what runs besides.
   *
   * @param cores of all the replicas together
   */
  public Capacity(
      Engine engine, Load load, Plan plan, int cores, long seed, Consumer<String> progress) {
    this.engine = engine;
    this.run = new Run(engine, load, seed, progress);
    this.load = load;
    this.plan = plan;
    this.cores = cores;
    this.progress = progress;
  }

  public Result run() throws InterruptedException {
    run.enableAudit();
    double loadedPerSecond = run.load();
    double updates = load.updatesPerSecond();
    Duration lastThird = Duration.ofSeconds(Math.ceilDiv(plan.age.toSeconds(), 3));
    double light = load.catalogue().mix().hasPages() ? LIGHT_PAGES_PER_CORE : LIGHT_RATE_PER_CORE;
    Spell aged = spell("ageing", updates, light * cores, plan.age.minus(lastThird), lastThird);
    Spell warmed = spell("warming", updates, FLAT_OUT, Duration.ZERO, plan.warm);
    Spell flat = plan.phases.contains(Phase.FLAT) ? flatOut() : warmed;
    if (plan.phases.contains(Phase.BUSY)) {
      busy(BUSY_SHARE * flat.figure("searches/s"));
    }
    double held = plan.phases.contains(Phase.HELD) ? held(flat.figure("searches/s")) : 0;
    if (plan.phases.contains(Phase.HALF)) {
      half(held > 0 ? held / 2 : plan.rate);
    }
    if (plan.stay.isPositive()) {
      spell("staying busy", updates, plan.rate, Duration.ZERO, plan.stay);
    }
    run.sampleForOracle(
        load.at(updates, BUSY_SHARE * flat.figure("searches/s"), LEAD_IN, SAMPLE_FOR_ORACLE));
    if (plan.phases.contains(Phase.IDLE)) {
      idle(flat);
    }
    if (plan.phases.contains(Phase.TOP)) {
      Spell top = spell("top", FLAT_OUT, 0, load.duration().dividedBy(2), load.duration());
      copy(top, "top: ", "updates/s", "primary cores", "driver cores", "shipped B/update");
    }
    copy(aged, "light: ", "ack p99 ms", "searchable p99 ms", "primary cores", "replica cores");
    put(
        "shipped B/update",
        shippedPerUpdate(besideUpdates.isEmpty() ? List.of(aged) : besideUpdates));
    put("replica index MiB", worst(besideUpdates, "replica index MiB"));
    put("replica MiB", worst(besideUpdates, "replica MiB"));
    put("first load/s", loadedPerSecond);
    return run.finish(figures, flat.timeline());
  }

  private Spell flatOut() throws InterruptedException {
    Spell flat = measure("flat out", FLAT_OUT);
    put("flat: searches/s/core", flat.figure("searches/s") / cores);
    copy(flat, "flat: ", "searches/s", "search missed %", "updates/s", "ack p99 ms");
    copy(flat, "flat: ", "searchable p99 ms", "segments", "dead %");
    copy(flat, "flat: ", "primary cores", "replica cores", "replica JIT cores", "driver cores");
    return flat;
  }

  /** Each figure is that of the worst step. */
  private void busy(double rate) throws InterruptedException {
    List<Spell> steps = new ArrayList<>();
    double merged = 0;
    while (merged < LARGE_MERGE_SHARE && steps.size() < MOST_BUSY_STEPS) {
      Set<String> before = engine.segmentShares(engine.readers().getFirst()).keySet();
      steps.add(measure("busy at %,.0f/s".formatted(rate), rate));
      for (var segment : engine.segmentShares(engine.readers().getFirst()).entrySet()) {
        merged = before.contains(segment.getKey()) ? merged : Math.max(merged, segment.getValue());
      }
    }
    put("busy: searches/s/core", rate / cores);
    for (String name :
        List.of(
            "search p50 ms",
            "search p99 ms",
            "search served p99 ms",
            "ack p99 ms",
            "ack missed %")) {
      put("busy: " + name, worst(steps, name));
    }
    double missed = worst(steps, "search missed %");
    put("busy: search missed %", Double.isNaN(missed) ? 0 : missed);
    put("busy: largest merge %", 100 * merged);
    put("busy: steps", steps.size());
    put("busy: replica cores", worst(steps, "replica cores"));
    put("busy: driver late p99 ms", worst(steps, "driver late p99 ms"));
  }

  /** NaN if none has the figure. */
  private static double worst(List<Spell> spells, String name) {
    return spells.stream()
        .mapToDouble(spell -> spell.figure(name))
        .filter(value -> !Double.isNaN(value))
        .max()
        .orElse(Double.NaN);
  }

  /** Returns 0 if no rate that was tried is held. */
  private double held(double flatOut) throws InterruptedException {
    double low = 0;
    double high = flatOut;
    double rate = BUSY_SHARE * flatOut;
    Spell best = null;
    for (int i = 0; i < plan.tries; i++) {
      Spell spell = measure("trying %,.0f/s".formatted(rate), rate);
      boolean updatesHeld =
          load.updatesPerSecond() == 0 || spell.figure("ack p99 ms") <= ACK_P99_LIMIT_MILLIS;
      if (spell.figure("search p99 ms") <= P99_LIMIT_MILLIS && updatesHeld) {
        low = rate;
        best = spell;
      } else {
        high = rate;
      }
      rate = (low + high) / 2;
    }
    put("held: searches/s/core", low / cores);
    put("held: searches/s", low);
    if (best != null) {
      copy(best, "held: ", "search p99 ms", "ack p99 ms", "searchable p99 ms", "segments");
      copy(best, "held: ", "replica cores", "replica JIT cores", "driver late p99 ms");
    }
    return low;
  }

  private void half(double rate) throws InterruptedException {
    if (Double.isFinite(rate)) {
      Spell half = measure("half", rate);
      copy(half, "half: ", "searches/s", "search p50 ms", "search p99 ms", "search p99.9 ms");
      copy(half, "half: ", "ack p99 ms", "searchable p99 ms", "replica cores");
    }
  }

  private void idle(Spell flat) throws InterruptedException {
    Spell idle = spell("no updates", 0, FLAT_OUT, load.duration().dividedBy(2), load.duration());
    put("idle: searches/s/core", idle.figure("searches/s") / cores);
    copy(idle, "idle: ", "searches/s", "segments", "replica cores", "driver cores");
    put("flat / idle %", 100 * flat.figure("searches/s") / idle.figure("searches/s"));
  }

  private Spell measure(String name, double searches) throws InterruptedException {
    Spell spell = spell(name, load.updatesPerSecond(), searches, LEAD_IN, load.duration());
    besideUpdates.add(spell);
    return spell;
  }

  private Spell spell(String name, double updates, double searches, Duration leadIn, Duration time)
      throws InterruptedException {
    progress.accept(name + " ...");
    Spell spell = run.spell(load.at(updates, searches, leadIn, time));
    progress.accept(
        "  %,.0f searches/s, p99 %.1f ms; %,.0f updates/s, ack p99 %.0f ms; %.0f segments"
            .formatted(
                spell.figure("searches/s"),
                spell.figure("search p99 ms"),
                spell.figure("updates/s"),
                spell.figure("ack p99 ms"),
                spell.figure("segments")));
    return spell;
  }

  /** A large merge falls in one spell and not in the next, so all are taken together. */
  private static double shippedPerUpdate(List<Spell> spells) {
    return spells.stream()
            .mapToDouble(spell -> spell.figure("shipped B/update") * spell.figure("updates/s"))
            .sum()
        / spells.stream().mapToDouble(spell -> spell.figure("updates/s")).sum();
  }

  private void copy(Spell spell, String prefix, String... names) {
    for (String name : names) {
      put(prefix + name, spell.figure(name));
    }
  }

  private void put(String name, double value) {
    if (!Double.isNaN(value)) {
      figures.put(name, value);
    }
  }
}
