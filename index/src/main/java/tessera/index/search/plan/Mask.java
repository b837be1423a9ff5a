package tessera.index.search.plan;

import org.jspecify.annotations.Nullable;
import tessera.index.columns.NumericColumn;
import tessera.index.postings.Postings;
import tessera.index.search.plan.FrequentRanges.Range;
import tessera.index.segment.LiveSegment;
import tessera.index.updates.StampedBits;

/** A filter that can also test 64 docs at a time. */
sealed interface Mask extends DocFilter {
  /** As {@link Postings#andWords}. */
  void andWords(int firstWord, long[] words, int count);

  /** The docs that are not deleted. */
  record Undeleted(LiveSegment live) implements Mask {
    @Override
    public int keep(int[] docs, int count) {
      return live.keepLive(docs, count);
    }

    @Override
    public void andWords(int firstWord, long[] words, int count) {
      live.deletes().removeFromWords(firstWord, words, count, live.deleted());
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return link == 0 ? live.deletes().load(docs, count) : 0;
    }
  }

  /** The docs that have any of some keyword values, which are common between them. */
  record Inside(AnyOf values) implements Mask {
    @Override
    public int keep(int[] docs, int count) {
      return values.keep(docs, count);
    }

    @Override
    public void andWords(int firstWord, long[] words, int count) {
      values.andWords(firstWord, words, count);
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return values.load(docs, count, link);
    }
  }

  /** The docs that are not in a dense list. */
  record Outside(Postings list) implements Mask {
    @Override
    public int keep(int[] docs, int count) {
      return list.remove(docs, count);
    }

    @Override
    public void andWords(int firstWord, long[] words, int count) {
      list.andNotWords(firstWord, words, count);
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return list.load(docs, count, link, false);
    }
  }

  /** The docs that are not deleted and have a value in a frequent range. */
  final class InRange implements Mask {
    private final LiveSegment live;
    private final RangeBitmap bitmap;
    private final StampedBits.Exact fromColumn;

    /** A search advances the bitmap once, and then by no more than it tests itself. */
    private int credit = RangeBitmap.STEP_DOCS;

    private InRange(LiveSegment live, NumericColumn column, Range range, RangeBitmap bitmap) {
      this.live = live;
      this.bitmap = bitmap;
      fromColumn =
          (docs, count) ->
              column.keepInRange(docs, live.keepLive(docs, count), range.min(), range.max());
    }

    /** Null if the segment can have no bitmap. */
    static @Nullable InRange of(LiveSegment live, NumericColumn column, Range range) {
      RangeBitmap bitmap = RangeBitmap.of(live, range);
      return bitmap == null ? null : new InRange(live, column, range, bitmap);
    }

    @Override
    public int keep(int[] docs, int count) {
      return isCovered(live.segment().size(), count)
          ? bitmap.bits.keep(docs, count, 1, live.stamp(), fromColumn)
          : fromColumn.keep(docs, count);
    }

    @Override
    public void andWords(int firstWord, long[] words, int count) {
      if (isCovered(
          (int) Math.min(live.segment().size(), (long) (firstWord + count) << 6), count << 6)) {
        bitmap.bits.and(firstWord, words, count, 1, live.stamp(), fromColumn);
        return;
      }
      int[] batch = new int[Long.SIZE];
      for (int i = 0; i < count; i++) {
        words[i] = StampedBits.filterWord(firstWord + i, words[i], fromColumn, batch);
      }
    }

    @Override
    public int load(int[] docs, int count, int link) {
      return link == 0 ? bitmap.bits.load(docs, count) : 0;
    }

    private boolean isCovered(int end, int docCount) {
      if (bitmap.covers(live, end)) {
        return true;
      }
      credit += docCount;
      if (credit >= RangeBitmap.STEP_DOCS) {
        credit = 0;
        bitmap.advance(live, fromColumn);
      }
      return bitmap.covers(live, end);
    }
  }
}
