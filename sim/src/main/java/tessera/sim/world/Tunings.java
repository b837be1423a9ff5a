package tessera.sim.world;

import java.time.Duration;
import java.util.List;
import tessera.store.config.Tuning;

/** Tunings so small that a few dozen writes cause merges, checkpoints and new log files. */
public final class Tunings {
  /** Not the usual share of the JVM's heap, since a run must be the same in any JVM. */
  private static final long AMPLE_HEAP_BYTES = 512 << 20;

  public static final Tuning SMALL =
      new Tuning(
          Duration.ofMillis(10), 32 << 10, 8 << 10, 4, 32 << 10, AMPLE_HEAP_BYTES, 32, 64 << 10);

  private Tunings() {}

  public static Tuning draw(Dice dice, List<Integer> mergeWidths) {
    return new Tuning(
        dice.millis(2, 40),
        dice.spread(8 << 10, 128 << 10),
        dice.spread(1 << 10, 32 << 10),
        dice.pick(mergeWidths),
        dice.spread(8 << 10, 128 << 10),
        AMPLE_HEAP_BYTES,
        dice.pick(List.of(1, 1, 2, 8)),
        dice.spread(32, 4 << 10));
  }
}
