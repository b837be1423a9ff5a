package tessera.index.segment;

/**
 * The first positions of a list in order of one numeric field: by value, those without one last,
 * ties by position. Every position of the list that is not here comes after all of these.
 */
public final class SortedPrefix {
  private SortedPrefix() {}

  public int size() {
    throw new UnsupportedOperationException();
  }

  /** Writes entries [from, from + count), which must exist, to the start of the batch. */
  public void read(int from, int[] batch, int count) {
    throw new UnsupportedOperationException();
  }
}
