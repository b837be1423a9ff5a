package tessera.store.log;

import tessera.store.id.Epoch;
import tessera.store.id.LogId;

/**
 * How far a log is known to go, whether or not all of it can be read. An id has {@link Epoch#NONE}
 * where no sound record shows its epoch.
 *
 * @param last any record up to this one may have been acknowledged
 * @param committed a record that is known to have been
 */
public record LogReach(LogId last, LogId committed) {
  /** Whether a log that ends there is as good as this one. */
  public boolean isCoveredBy(LogId end) {
    return last.epoch().equals(Epoch.NONE)
        ? !last.position().isAfter(end.position())
        : end.compareTo(last) >= 0;
  }
}
