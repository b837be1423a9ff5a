package tessera.store.log;

/** The term of one primary, or of one claim to be primary. */
public record Epoch(long value) implements Comparable<Epoch> {
  /** Before the first claim. */
  public static final Epoch NONE = new Epoch(0);

  public Epoch next() {
    return new Epoch(value + 1);
  }

  public boolean isAfter(Epoch other) {
    return value > other.value;
  }

  @Override
  public int compareTo(Epoch other) {
    return Long.compare(value, other.value);
  }

  @Override
  public String toString() {
    return Long.toString(value);
  }
}
