package tessera.cluster.ship;

import java.util.Comparator;
import tessera.store.log.Position;

/** A point in a stream of records: so many bytes into the record that follows a position. */
record Place(Position after, int offset) implements Comparable<Place> {
  private static final Comparator<Place> ORDER =
      Comparator.comparing(Place::after).thenComparingInt(Place::offset);

  @Override
  public int compareTo(Place other) {
    return ORDER.compare(this, other);
  }
}
