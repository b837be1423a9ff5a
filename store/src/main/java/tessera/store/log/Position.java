package tessera.store.log;

/** A record's place in the log, from 1. It also names the state after that record. */
public record Position(long value) implements Comparable<Position> {
  /** Before the first record. */
  public static final Position START = new Position(0);

  public Position next() {
    return new Position(value + 1);
  }

  public boolean isAfter(Position other) {
    return value > other.value;
  }

  public Position min(Position other) {
    return isAfter(other) ? other : this;
  }

  public Position max(Position other) {
    return isAfter(other) ? this : other;
  }

  @Override
  public int compareTo(Position other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
