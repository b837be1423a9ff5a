package tessera.store.round;

import tessera.store.id.Epoch;

/**
 * Names one try at a round. Every pass, and every try after a timeout, has a later one.
 *
 * @param epoch of the primary that made it
 */
public record Attempt(Epoch epoch, long number) implements Comparable<Attempt> {
  public boolean isAfter(Attempt other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Attempt other) {
    int byEpoch = epoch.compareTo(other.epoch);
    return byEpoch != 0 ? byEpoch : Long.compare(number, other.number);
  }

  @Override
  public String toString() {
    return epoch + "." + number;
  }
}
