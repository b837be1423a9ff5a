package tessera.sim.world;

import java.time.Duration;
import java.util.List;
import tessera.store.Tuning;

/** Tunings so small that a few dozen writes cause merges, checkpoints and new log files. */
public final class Tunings {
  public static final Tuning SMALL =
      new Tuning(Duration.ofMillis(10), 32 << 10, 8 << 10, 4, 32 << 10);

  private Tunings() {}

  public static Tuning draw(Dice dice, List<Integer> mergeWidths) {
    return new Tuning(
        dice.millis(2, 40),
        dice.spread(8 << 10, 128 << 10),
        dice.spread(1 << 10, 32 << 10),
        dice.pick(mergeWidths),
        dice.spread(8 << 10, 128 << 10));
  }
}
