package tessera.index.postings;

import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;

/** The docs in one segment that have a term, deleted or not. Never empty. Immutable. */
public abstract sealed class Postings permits InlinePostings, ListedPostings {
  public static final long NO_ADDRESS = -1;

  /** See {@link #mark}. */
  public static final int IN_HEADLINE = 1;

  Postings() {}

  public abstract int size();

  /** Call it before reading a list that an earlier search opened. */
  public void requireAgain() {}

  /** What tells it from the other lists in these bytes; {@link #NO_ADDRESS} if it is not one. */
  public long addressIn(CheckedBytes segment) {
    return NO_ADDRESS;
  }

  /** Whether this is a bitmap, which {@link #andWords} reads 64 docs at a time. */
  public boolean isDense() {
    return false;
  }

  /**
   * Writes the first members of [from, to), ascending, to the start of the batch. If it returns
   * {@code limit} there may be more, after the last one written. What the batch holds past those is
   * lost.
   *
   * @param limit at least 1, and at most the batch's length
   */
  public abstract int decode(int from, int to, int[] batch, int limit);

  /** Keeps the members. */
  public final int keep(int[] batch, int count) {
    return filter(batch, count, 0);
  }

  /** Removes the members. */
  public final int remove(int[] batch, int count) {
    return filter(batch, count, 1);
  }

  /**
   * Sets some bits of {@code marks[i]} if {@code batch[i]} is a member, and also {@link
   * #IN_HEADLINE} if it has the word in a headline field.
   */
  public abstract void mark(int[] batch, int count, int[] marks, int mark);

  /** As {@link #mark}, by reading the members of the range that the docs lie in. */
  void markByReading(int from, int to, DocMarks marks, int mark) {
    int[] postings = marks.members;
    for (int next = from; next < to; ) {
      int count = decodePostings(next, postings);
      marks.add(postings, 0, count, mark);
      next = count < postings.length ? to : PostingList.docOf(postings[count - 1]) + 1;
    }
  }

  /** Whether any member has the word in a headline field. Never so for a keyword. */
  public abstract boolean hasHeadline();

  /** True only if every member has the word in a headline field, as a stem's members do. */
  public boolean isAllInHeadline() {
    return false;
  }

  /** Keeps the members that have the word in a headline field. */
  public abstract int keepHeadline(int[] batch, int count);

  /**
   * Clears in {@code words[0, count)} the bits of non-members. Bit b of {@code words[i]} stands for
   * doc {@code 64 * (firstWord + i) + b}, and each word must start inside the segment. Only if
   * {@link #isDense()}.
   */
  public void andWords(int firstWord, long[] words, int count) {
    throw new IllegalStateException("the list is not dense");
  }

  /** As {@link #andWords}, but clears the bits of members. */
  public void andNotWords(int firstWord, long[] words, int count) {
    throw new IllegalStateException("the list is not dense");
  }

  /** As {@link #andWords}, but keeps only the members that have the word in a headline field. */
  public void andHeadlineWords(int firstWord, long[] words, int count) {
    throw new IllegalStateException("the list is not dense");
  }

  /**
   * Sets the bits of members, in words laid out as for {@link #andWords}. Any list can.
   *
   * @param inHeadline gets those of the members that have the word in a headline field
   */
  public abstract void orWords(
      int firstWord, int count, long @Nullable [] words, long @Nullable [] inHeadline);

  /**
   * Loads the cache lines that its first use will read, and returns a sum to {@link
   * tessera.index.io.PrefetchBatch#keep}.
   */
  public int loadHead() {
    return 0;
  }

  /**
   * As {@link #loadHead}, for a test of some docs. Link 0 is what a doc leads to directly, and link
   * 1 what is found through that.
   */
  public int load(int[] batch, int count, int link, boolean inHeadline) {
    return 0;
  }

  /** As {@link #loadHead}, but loads it all, if so many probes would read most of it anyway. */
  public int loadFor(int probes) {
    return 0;
  }

  /** As {@link #loadHead}, for at most so many lines of a {@link #decode} of a non-empty range. */
  public int loadRange(int from, int to, int maxLines) {
    return loadFrom(from, 0);
  }

  /** As {@link #load}, for a {@link #decode} from a doc of the segment on. */
  public int loadFrom(int doc, int link) {
    return 0;
  }

  /** As {@link #decode}, for the members that have the word in a headline field. */
  public abstract int decodeHeadline(int from, int to, int[] batch, int limit);

  /** Keeps the members if {@code invert} is 0, and the others if it is 1. */
  abstract int filter(int[] batch, int count, int invert);

  /** As {@link #decode} to the segment's end, but writes {@linkplain PostingList postings}. */
  public abstract int decodePostings(int from, int[] batch);
}
