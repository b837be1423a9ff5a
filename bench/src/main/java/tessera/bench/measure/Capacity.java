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

  /** Of the flat-out rate. */
  private static final double FIRST_TRY = 0.7;

  /** Each spell of traffic runs this long before it is measured. */
  private static final Duration LEAD_IN = Duration.ofSeconds(3);

  /** In the order that they run. */
  public enum Phase {
    /** Searches flat out, beside the updates. */
    FLAT,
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
    this.run = new Run(engine, load, seed, progress);
    this.load = load;
    this.plan = plan;
    this.cores = cores;
    this.progress = progress;
  }

  public Result run() throws InterruptedException {
    double loadedPerSecond = run.load();
    double updates = load.updatesPerSecond();
    Duration lastThird = Duration.ofSeconds(Math.ceilDiv(plan.age.toSeconds(), 3));
    Spell aged =
        spell("ageing", updates, LIGHT_RATE_PER_CORE * cores, plan.age.minus(lastThird), lastThird);
    Spell warmed = spell("warming", updates, FLAT_OUT, Duration.ZERO, plan.warm);
    Spell flat = plan.phases.contains(Phase.FLAT) ? flatOut() : warmed;
    double held = plan.phases.contains(Phase.HELD) ? held(flat.figure("searches/s")) : 0;
    if (plan.phases.contains(Phase.HALF)) {
      half(held > 0 ? held / 2 : plan.rate);
    }
    if (plan.stay.isPositive()) {
      spell("staying busy", updates, plan.rate, Duration.ZERO, plan.stay);
    }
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

  /** Returns 0 if no rate that was tried is held. */
  private double held(double flatOut) throws InterruptedException {
    double low = 0;
    double high = flatOut;
    double rate = FIRST_TRY * flatOut;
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
