package tessera.cluster.replication;

import java.util.Comparator;
import tessera.store.id.LogPosition;

/** A point in a stream of records: so many bytes into the record that follows a position. */
record StreamOffset(LogPosition after, int offset) implements Comparable<StreamOffset> {
  private static final Comparator<StreamOffset> ORDER =
      Comparator.comparing(StreamOffset::after).thenComparingInt(StreamOffset::offset);

  @Override
  public int compareTo(StreamOffset other) {
    return ORDER.compare(this, other);
  }
}
