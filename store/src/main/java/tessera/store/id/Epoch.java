package tessera.store.id;

/** The term of one primary, or of one claim to be primary. */
public record Epoch(long value) implements Comparable<Epoch> {
  /** Before the first claim. */
  public static final Epoch NONE = new Epoch(0);

  /**
   * More claims than a record that has gone back could hide, and fewer than any {@link
   * tessera.store.log.SeqJump}.
   */
  private static final long LEAP = 1_000;

  private static final long NEW_CLUSTER_EPOCHS = 1_000_000_000;

  /**
   * The first epoch of a new cluster whose nodes know of none after this one. It {@linkplain
   * #leapsFrom leaps}, and by a random amount, because files are named after their epoch and
   * related clusters may share a directory of backups.
   */
  public Epoch ofNewCluster(long clusterId) {
    return new Epoch(value + 2 * LEAP + Math.floorMod(clusterId, NEW_CLUSTER_EPOCHS));
  }

  /** What an epoch needs added, to leap from this one. */
  public long leapLackedBy(Epoch other) {
    return Math.max(0, value + 2 * LEAP - other.value);
  }

  public Epoch next() {
    return new Epoch(value + 1);
  }

  public boolean isAfter(Epoch other) {
    return value > other.value;
  }

  /** Whether it is so far after another that a restore or a forced recovery lies between them. */
  public boolean leapsFrom(Epoch earlier) {
    return value - earlier.value > LEAP;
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
