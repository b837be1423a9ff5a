package tessera.index.search.plan;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.postings.SortedPrefix;
import tessera.index.search.request.Order;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * How one segment's matches are found: the lead lists candidates, and each filter thins them.
 *
 * @param start no match lies before this doc
 * @param end no match lies at or after this one
 * @param words the lists of the query's words
 * @param unions its words that have more than one list, which are also the lead or filters
 * @param rarest the smallest list that every match is in, if there is one
 */
public record Plan(
    LiveSegment live,
    int start,
    int end,
    Clause lead,
    List<DocFilter> filters,
    List<Postings> words,
    List<UnionPostings> unions,
    @Nullable Postings rarest) {

  private static final int MAX_COVER = 64;

  public Segment segment() {
    return live.segment();
  }

  /** As {@link Clause#read}, leaving only matches in the batch. */
  public int read(int from, int to, int want, DocBatch batch) {
    int next = lead.read(from, to, want, batch);
    batch.count = sift(batch.docs, batch.count);
    return next;
  }

  /** As {@link #read}, for those that also pass a filter, which is put first. */
  public int read(int from, int to, int want, DocFilter first, DocBatch batch) {
    int next = lead.read(from, to, want, batch);
    batch.count = sift(batch.docs, first.keep(batch.docs, batch.count));
    return next;
  }

  public boolean matchesAllLive() {
    return lead instanceof Clause.Everything && filters.isEmpty();
  }

  /** False if no match has every word in its headline. */
  boolean mayHaveHeadline() {
    for (Postings word : words) {
      if (!word.hasHeadline()) {
        return false;
      }
    }
    for (int i = 0; i < unions.size(); i++) {
      if (!unions.get(i).mayHaveHeadline()) {
        return false;
      }
    }
    return true;
  }

  /**
   * A quicker plan for just the matches that have every word in their headline, if there is one.
   * Bitmaps pass over words that are common, but seldom in headlines, 64 docs at a time.
   */
  @Nullable Plan inHeadline() {
    if (lead instanceof Bitmaps bitmaps && unions.isEmpty()) {
      Clause narrowed = new Bitmaps(bitmaps.lists(), words, segment().size());
      return new Plan(live, start, end, narrowed, filters, words, unions, rarest);
    }
    return null;
  }

  int keepHeadline(int[] docs, int count) {
    int kept = count;
    for (int i = 0; i < words.size() && kept > 0; i++) {
      kept = words.get(i).keepHeadline(docs, kept);
    }
    for (int i = 0; i < unions.size() && kept > 0; i++) {
      kept = unions.get(i).keepHeadline(docs, kept);
    }
    return kept;
  }

  /** The first, in this order, of a superset of the matches; null if a scan would be as cheap. */
  public @Nullable SortedPrefix best(Order.ByValue order) {
    SortedPrefix best =
        rarest == null
            ? segment().best(order.field(), order.descending())
            : rarest.best(order.field(), order.descending());
    return best != null && best.size() < lead.size() ? best : null;
  }

  /**
   * A few lists that hold every match between them, if they are shorter than the rarest list. So a
   * choice of aisles is sorted through the prefixes of each.
   */
  public @Nullable List<Postings> cover() {
    if (lead instanceof AdaptiveLead impatient) {
      for (Shortcut shortcut : impatient.shortcuts) {
        if (shortcut instanceof Shortcut.Lists lists
            && lists.valueCount() <= MAX_COVER
            && lists.surveyCost() < lead.size()
            && lists.size() < lead.size() / 2) {
          return lists.lists();
        }
      }
    }
    return null;
  }

  /** Keeps, of any docs, the matches that pass a filter. */
  public int keepMatches(int[] docs, int count, DocFilter also) {
    return sift(docs, also.keep(docs, lead.keep(docs, count)));
  }

  /** As {@link #keepMatches}, for docs of {@link #best}. */
  public int keepPrefixMatches(int[] docs, int count, DocFilter also) {
    // A lead that is one list is the rarest, which is where these docs came from.
    return lead instanceof Clause.Listed
        ? sift(docs, also.keep(docs, count))
        : keepMatches(docs, count, also);
  }

  private int sift(int[] docs, int count) {
    int kept = DocFilter.keepAll(filters, docs, count);
    return kept == 0 || live.deleted() == 0 ? kept : live.keepLive(docs, kept);
  }
}
