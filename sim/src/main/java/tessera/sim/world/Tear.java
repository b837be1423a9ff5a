package tessera.sim.world;

import java.util.ArrayList;
import java.util.List;

/** Which unsynced changes outlive a power cut. */
public enum Tear {
  NOTHING_KEPT,
  ALL_KEPT,
  /** Changes landed in order, up to some point that may be inside a write. */
  PREFIX_KEPT,
  /** Each change, and each piece of a write, landed or not by itself. */
  SCATTERED,
  /** Every creation, rename and deletion landed, and no content. */
  NAMES_ONLY,
  /** All content landed, and no creation, rename or deletion. */
  CONTENT_ONLY;

  public static Tear any(Dice dice) {
    return dice.pick(List.of(values()));
  }

  <T> List<T> ofNames(List<T> changes, Dice dice) {
    return this == CONTENT_ONLY ? List.of() : survivors(changes, dice);
  }

  <T> List<T> ofContent(List<T> changes, Dice dice) {
    return this == NAMES_ONLY ? List.of() : survivors(changes, dice);
  }

  private <T> List<T> survivors(List<T> changes, Dice dice) {
    return switch (this) {
      case NOTHING_KEPT -> List.of();
      case ALL_KEPT, NAMES_ONLY, CONTENT_ONLY -> changes;
      case PREFIX_KEPT -> changes.subList(0, dice.between(0, changes.size()));
      case SCATTERED -> {
        double kept = dice.nextDouble(0.3, 1);
        List<T> survivors = new ArrayList<>(changes);
        survivors.removeIf(_ -> !dice.chance(kept));
        yield survivors;
      }
    };
  }
}
