package tessera.store.id;

/** A record's place in the log, from 1. It also names the state after that record. */
public record LogPosition(long value) implements Comparable<LogPosition> {
  /** Before the first record. */
  public static final LogPosition START = new LogPosition(0);

  public LogPosition next() {
    return new LogPosition(value + 1);
  }

  public boolean isAfter(LogPosition other) {
    return value > other.value;
  }

  public LogPosition min(LogPosition other) {
    return isAfter(other) ? other : this;
  }

  public LogPosition max(LogPosition other) {
    return isAfter(other) ? this : other;
  }

  @Override
  public int compareTo(LogPosition other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
