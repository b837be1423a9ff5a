package tessera.index.search;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Postings;
import tessera.index.segment.Segment;
import tessera.index.segment.SortedPrefix;

/**
 * How one segment's matches are found: the lead lists candidates, and each sieve thins them.
 *
 * @param start no match lies before this position
 * @param end no match lies at or after this one
 * @param words the lists of the query's words
 * @param unions its words that have more than one list, which are also the lead or sieves
 * @param rarest the smallest list that every match is in, if there is one
 */
record Plan(
    LiveSegment live,
    int start,
    int end,
    Clause lead,
    List<Sieve> sieves,
    List<Postings> words,
    List<Holders> unions,
    @Nullable Postings rarest) {

  private static final int MAX_COVER = 64;

  Segment segment() {
    return live.segment();
  }

  /** As {@link Clause#read}, leaving only matches in the batch. */
  int read(int from, int to, int want, Batch batch) {
    int next = lead.read(from, to, want, batch);
    batch.count = sift(batch.positions, batch.count);
    return next;
  }

  /** As {@link #read}, for those that also pass a sieve, which is put first. */
  int read(int from, int to, int want, Sieve first, Batch batch) {
    int next = lead.read(from, to, want, batch);
    batch.count = sift(batch.positions, first.keep(batch.positions, batch.count));
    return next;
  }

  boolean matchesAllLive() {
    return lead instanceof Clause.Everything && sieves.isEmpty();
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
   * Bitmaps pass over words that are common, but seldom in headlines, 64 positions at a time.
   */
  @Nullable Plan inHeadline() {
    if (lead instanceof Bitmaps bitmaps && unions.isEmpty()) {
      Clause narrowed = new Bitmaps(bitmaps.lists(), words, segment().size());
      return new Plan(live, start, end, narrowed, sieves, words, unions, rarest);
    }
    return null;
  }

  int keepHeadline(int[] positions, int count) {
    int kept = count;
    for (int i = 0; i < words.size() && kept > 0; i++) {
      kept = words.get(i).keepHeadline(positions, kept);
    }
    for (int i = 0; i < unions.size() && kept > 0; i++) {
      kept = unions.get(i).keepHeadline(positions, kept);
    }
    return kept;
  }

  /** The first, in this order, of a superset of the matches; null if a scan would be as cheap. */
  @Nullable SortedPrefix best(Order.ByValue order) {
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
  @Nullable List<Postings> cover() {
    if (lead instanceof Impatient impatient) {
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

  /** Keeps, of any positions, the matches that pass a sieve. */
  int keepMatches(int[] positions, int count, Sieve also) {
    return sift(positions, also.keep(positions, lead.keep(positions, count)));
  }

  /** As {@link #keepMatches}, for positions of {@link #best}. */
  int keepPrefixMatches(int[] positions, int count, Sieve also) {
    // A lead that is one list is the rarest, which is where these positions came from.
    return lead instanceof Clause.Listed
        ? sift(positions, also.keep(positions, count))
        : keepMatches(positions, count, also);
  }

  private int sift(int[] positions, int count) {
    int kept = Sieve.keepAll(sieves, positions, count);
    return kept == 0 || live.deleted() == 0 ? kept : live.keepLive(positions, kept);
  }
}
