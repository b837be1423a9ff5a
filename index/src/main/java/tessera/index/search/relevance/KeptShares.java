package tessera.index.search.relevance;

import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.search.collect.Window;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.MatchCache;
import tessera.index.search.plan.MatchKey;
import tessera.index.search.request.Query;
import tessera.index.search.request.Signal;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * The shares that earlier searches for one text have found in headlines, from the {@link
 * MatchCache}. No patch changes a headline, so they hold under any filter and in any snapshot. One
 * entry has those of all segments, and goes with the largest. See journal/one-graded-list.md.
 *
 * <pre>
 * entry  for each segment: its serial, in two ints; the number of its rows; those rows
 * row    a doc, in ascending order; three shares; the fourth
 * </pre>
 */
final class KeptShares {
  private static final int[] NONE = {};
  private static final int HEADER_INTS = 3;
  private static final int ROW_INTS = 3;
  private static final int SHARE_BITS = 10;
  private static final int SHARE_MASK = (1 << SHARE_BITS) - 1;

  /** Scoring fewer costs less than writing the entry again. */
  private static final int MIN_NEWS = 12;

  /** A longer entry starts again from the newest window. */
  private static final int MAX_ROWS = 640;

  private final IndexView view;
  private final MatchCache.@Nullable Shelf shelf;
  private final int[] entry;
  private final Window window;
  private final int[] wholeWord;
  private final int[] exactForm;
  private final int[] adjacent;
  private final int[] titleShare;

  /** The rows of lasting segments that the entry lacks. */
  private int news;

  KeptShares(IndexView view, Query query, Window window, Scores scores) {
    this.view = view;
    this.window = window;
    Segment largest = view.segments().getFirst().segment();
    MatchKey key = MatchCache.serves(largest) && window.size() <= MAX_ROWS ? keyOf(query) : null;
    shelf = key == null ? null : MatchCache.ofQueries(view).shelf(key, List.of());
    int[] kept = shelf == null ? null : shelf.get(largest);
    entry = kept == null ? NONE : kept;
    wholeWord = scores.shares(Signal.WHOLE_WORD);
    exactForm = scores.shares(Signal.EXACT_FORM);
    adjacent = scores.shares(Signal.ADJACENT);
    titleShare = scores.shares(Signal.TITLE_SHARE);
  }

  /** Sets the shares that it has, and returns the other rows. */
  IntsRefBuilder recall() {
    IntsRefBuilder lacking = new IntsRefBuilder();
    lacking.grow(window.size());
    window.bySegment(
        (live, rows, docs, count) -> {
          int before = lacking.length();
          recall(live.segment(), rows, docs, count, lacking);
          news += MatchCache.serves(live.segment()) ? lacking.length() - before : 0;
        });
    return lacking;
  }

  /** Has the window's shares kept once the search has ended. They have all been set. */
  void keep(DocBatch batch) {
    MatchCache.Shelf own = shelf;
    if (own == null || news < MIN_NEWS) {
      return;
    }
    boolean keepsOld = entry.length / ROW_INTS + news <= MAX_ROWS;
    IntsRefBuilder next = new IntsRefBuilder();
    next.grow((keepsOld ? entry.length : 0) + (HEADER_INTS + ROW_INTS) * window.size());
    window.bySegment(
        (live, rows, docs, count) -> {
          if (MatchCache.serves(live.segment())) {
            append(live, rows, docs, count, keepsOld ? find(live.segment()) : -1, next);
          }
        });
    batch.keepLater(
        () -> own.put(view.segments().getFirst().segment(), next.ints(), next.length()));
  }

  /** The analysis follows from the fields and the schema, which a segment's serial stands for. */
  private static @Nullable MatchKey keyOf(Query query) {
    MatchKey.Builder spelling =
        MatchKey.of(MatchKey.Kind.SHARES).add(query.text()).add(query.matchOptions().prefix());
    query.searched().fields.forEach(field -> spelling.add(field.ordinal()));
    return spelling.build();
  }

  private void recall(Segment segment, int[] rows, int[] docs, int count, IntsRefBuilder lacking) {
    int header = find(segment);
    int at = header + HEADER_INTS;
    int end = header < 0 ? at : at + ROW_INTS * entry[header + 2];
    for (int i = 0; i < count; i++) {
      while (at < end && entry[at] < docs[i]) {
        at += ROW_INTS;
      }
      int row = rows[i];
      if (at < end && entry[at] == docs[i]) {
        wholeWord[row] = entry[at + 1] & SHARE_MASK;
        exactForm[row] = (entry[at + 1] >>> SHARE_BITS) & SHARE_MASK;
        adjacent[row] = entry[at + 1] >>> (2 * SHARE_BITS);
        titleShare[row] = entry[at + 2];
        at += ROW_INTS;
      } else {
        lacking.append(row);
      }
    }
  }

  /**
   * Merges some rows of the window with the entry's, whose header is at an index unless that is -1.
   */
  private void append(
      LiveSegment live, int[] rows, int[] docs, int count, int header, IntsRefBuilder out) {
    int[] ints = out.ints();
    int first = out.length();
    int next = first + HEADER_INTS;
    int at = header + HEADER_INTS;
    int end = header < 0 ? at : at + ROW_INTS * entry[header + 2];
    for (int i = 0; i < count; i++) {
      for (; at < end && entry[at] <= docs[i]; at += ROW_INTS) {
        System.arraycopy(entry, at, ints, next, ROW_INTS);
        next += entry[at] < docs[i] ? ROW_INTS : 0;
      }
      int row = rows[i];
      ints[next++] = docs[i];
      ints[next++] =
          wholeWord[row] | (exactForm[row] << SHARE_BITS) | (adjacent[row] << (2 * SHARE_BITS));
      ints[next++] = titleShare[row];
    }
    if (at < end) {
      System.arraycopy(entry, at, ints, next, end - at);
      next += end - at;
    }
    ints[first] = (int) live.segment().serial();
    ints[first + 1] = (int) (live.segment().serial() >>> Integer.SIZE);
    ints[first + 2] = (next - first) / ROW_INTS - 1;
    out.setLength(next);
  }

  /** The index of a segment's header, or -1. */
  private int find(Segment segment) {
    for (int at = 0; at < entry.length; at += HEADER_INTS + ROW_INTS * entry[at + 2]) {
      long serial = Integer.toUnsignedLong(entry[at]) | ((long) entry[at + 1] << Integer.SIZE);
      if (serial == segment.serial()) {
        return at;
      }
    }
    return -1;
  }
}
