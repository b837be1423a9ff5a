package tessera.index.segment;

import org.jspecify.annotations.Nullable;
import tessera.index.schema.Field;

/** The positions in one segment that have a term, deleted or not. Never empty. Immutable. */
public abstract class Postings {
  Postings() {}

  public abstract int size();

  /** Whether this is a bitmap, which {@link #andWords} reads 64 positions at a time. */
  public abstract boolean isDense();

  /**
   * Writes the first members of [from, to), ascending, to the start of the batch. If it returns
   * {@code limit} there may be more, after the last one written.
   *
   * @param limit at least 1, and at most the batch's length
   */
  public abstract int decode(int from, int to, int[] batch, int limit);

  /** Keeps the members. */
  public abstract int keep(int[] batch, int count);

  /** Removes the members. */
  public abstract int remove(int[] batch, int count);

  /** Whether any member has the word in a headline field. Never so for a keyword. */
  public abstract boolean hasHeadline();

  /** Keeps the members that have the word in a headline field. */
  public abstract int keepHeadline(int[] batch, int count);

  /**
   * Clears in {@code words[0, count)} the bits of non-members. Bit b of {@code words[i]} stands for
   * position {@code 64 * (firstWord + i) + b}, and each word must start inside the segment. Only if
   * {@link #isDense()}.
   */
  public abstract void andWords(int firstWord, long[] words, int count);

  /** The first members in order of a numeric field, or null if a scan would be as cheap. */
  public abstract @Nullable SortedPrefix best(Field field, boolean descending);
}
