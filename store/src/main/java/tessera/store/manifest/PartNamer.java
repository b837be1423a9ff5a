package tessera.store.manifest;

import java.util.random.RandomGenerator;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.part.PartId;
import tessera.store.part.StoredPart;

/**
 * Names the parts that one leader makes.
 *
 * <p>An epoch has one leader only within its own cluster. Another that shares the history counts
 * its epochs by itself, and a restore forgets how many there were. So only a history's first owner
 * counts parts from 0. Any other leader draws a range in which its manifest has no part.
 */
final class PartNamer {
  /** More parts than one leader makes in a decade. */
  private static final long RANGE = 100_000_000_000L;

  private final Epoch epoch;
  private final RandomGenerator random;
  private long timeline;
  private boolean follows;
  private long lastNumber;

  PartNamer(Epoch epoch, RandomGenerator random) {
    this.epoch = epoch;
    this.random = random;
  }

  PartId next(PartId.Kind kind, Manifest staged) {
    Lineage lineage = staged.lineage();
    if (lineage.timeline() != timeline || lineage.follows() != follows) {
      timeline = lineage.timeline();
      follows = lineage.follows();
      do {
        lastNumber = random.nextLong(PartId.FIRST_DRAWN, PartId.FIRST_RENAMED - RANGE);
      } while (staged.parts().stream().map(StoredPart::id).anyMatch(this::isInRange));
    }
    return new PartId(kind, epoch, ++lastNumber);
  }

  private boolean isInRange(PartId id) {
    long ahead = id.withOrigin(0).number() - lastNumber;
    return id.epoch().equals(epoch) && ahead > 0 && ahead <= RANGE;
  }
}
