package tessera.index.columns;

import org.jspecify.annotations.Nullable;
import tessera.index.SearchContext;
import tessera.index.updates.PatchIndex;

/**
 * The docs of a segment in order of one numeric field, as a snapshot sees it. A doc is either where
 * its written value put it in the {@link ValueOrder}, or in the {@link PatchIndex} under its
 * present one. So nothing is assumed of how far patches move a value.
 *
 * <p>It lists candidates only. A doc may come under a value that it no longer has, or twice.
 */
public final class ValueIndex {
  /** Filing a patch takes about as long as testing this many docs. */
  private static final int FILING_COST = 8;

  private final ValueOrder written;
  private final @Nullable PatchIndex patched;
  private final int seen;

  ValueIndex(ValueOrder written, @Nullable PatchIndex patched, int seen) {
    this.written = written;
    this.patched = patched;
    this.seen = seen;
  }

  /**
   * Says whether it may be used. If it lacks some of the snapshot's patches it first files them,
   * for about as long as it would take to test so many docs instead.
   */
  public boolean catchUp(long docsToTest, SearchContext context) {
    return patched == null || patched.catchUp(seen, 1 + docsToTest / FILING_COST, context);
  }

  /** No fewer than the candidates for the values from one to another. */
  public long count(long low, long high) {
    return written.end(high)
        - written.start(low)
        + (patched == null ? 0 : patched.count(low, high));
  }

  /** Starts at a value, and goes up or down from it through every doc that has one. */
  public ValueWalk walk(long from, boolean descending) {
    return new Walk(from, descending);
  }

  private final class Walk implements ValueWalk {
    private final long flip;
    private final long firstKey;
    private final PatchIndex.@Nullable Cursor leaves;

    /** The border between the entries of the written order that have been read and the rest. */
    private int at;

    private long writtenKey;

    private Walk(long from, boolean descending) {
      flip = descending ? -1 : 0;
      firstKey = from ^ flip;
      writtenKey = firstKey;
      at = descending ? written.end(from) : written.start(from);
      leaves = patched == null ? null : patched.new Cursor(from, descending);
    }

    @Override
    public boolean isDone() {
      return writtenLeft() == 0 && (leaves == null || leaves.isDone());
    }

    @Override
    public long reachedKey() {
      return Math.max(
          firstKey, Math.min(writtenLeft() == 0 ? Long.MAX_VALUE : writtenKey, patchedKey()));
    }

    @Override
    public int read(long lastKey, int want, int[] docs) {
      int count = 0;
      for (int read = 0; read < want && !isDone() && reachedKey() <= lastKey; ) {
        if (leaves != null
            && !leaves.isDone()
            && (writtenLeft() == 0 || patchedKey() < writtenKey)) {
          long from = firstKey ^ flip;
          long to = lastKey ^ flip;
          count += leaves.read(flip == 0 ? from : to, flip == 0 ? to : from, docs, count);
          read += PatchIndex.LEAF_SIZE;
        } else {
          int step = Math.min(writtenLeft(), Math.min(want - read, PatchIndex.LEAF_SIZE));
          readWritten(step, docs, count);
          count += step;
          read += step;
        }
      }
      return count;
    }

    private void readWritten(int count, int[] docs, int into) {
      written.read(flip == 0 ? at : at - count, docs, into, count);
      at += flip == 0 ? count : -count;
      if (writtenLeft() > 0) {
        writtenKey = flip == 0 ? written.leastFrom(at) : ~written.mostUpTo(at - 1);
      }
    }

    private int writtenLeft() {
      return flip == 0 ? written.size() - at : at;
    }

    private long patchedKey() {
      return leaves == null || leaves.isDone() ? Long.MAX_VALUE : leaves.nextValue() ^ flip;
    }
  }
}
