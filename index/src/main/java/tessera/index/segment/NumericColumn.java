package tessera.index.segment;

/** One numeric field's {@linkplain tessera.index.schema.Field#sortable sortable} values. */
public final class NumericColumn {
  private NumericColumn() {}

  /** How many positions have a value. */
  public int presentCount() {
    throw new UnsupportedOperationException();
  }

  /** The least value; {@code Long.MAX_VALUE} if there is none. */
  public long min() {
    throw new UnsupportedOperationException();
  }

  /** The greatest value; {@code Long.MIN_VALUE} if there is none. */
  public long max() {
    throw new UnsupportedOperationException();
  }

  public boolean has(int position) {
    throw new UnsupportedOperationException();
  }

  /** The value, which is meaningless unless the position {@link #has} one. */
  public long get(int position) {
    throw new UnsupportedOperationException();
  }

  /** Sets {@code values[i]} to the value of {@code batch[i]}, or to {@code absent}. */
  public void gather(int[] batch, int count, long[] values, long absent) {
    throw new UnsupportedOperationException();
  }

  /** Keeps the positions that have a value in [min, max], which may be empty. */
  public int keepInRange(int[] batch, int count, long min, long max) {
    throw new UnsupportedOperationException();
  }

  /** Removes the positions that have a value in [min, max], which may be empty. */
  public int removeInRange(int[] batch, int count, long min, long max) {
    throw new UnsupportedOperationException();
  }
}
