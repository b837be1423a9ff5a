package tessera.index.search.plan;

import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.util.ArrayUtil;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.Postings;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Segment;

/**
 * How one segment's matches are found: the lead lists candidates, and each filter thins them.
 *
 * @param start no match lies before this doc
 * @param end no match lies at or after this one
 * @param words the lists of the query's words
 * @param unions its words that have more than one list, which are also the lead or filters
 * @param holders the smallest list, or few lists, that hold every match; none if there are no such
 * @param likelyShare a guess at how many of the lead's docs are matches
 */
public record Plan(
    LiveSegment live,
    int start,
    int end,
    Clause lead,
    List<DocFilter> filters,
    List<Postings> words,
    List<WordClause> unions,
    List<Postings> holders,
    double likelyShare) {

  /** A guess at how often a listing that has a word has it in a headline field. */
  private static final double HEADLINE_SHARE = 0.3;

  /** So a read takes no more than about a tenth of a millisecond. */
  private static final int MAX_STEPS = 16;

  public Segment segment() {
    return live.segment();
  }

  /** As {@link Clause#read}, leaving only matches in the batch. */
  public int read(int from, int to, int want, DocBatch batch) {
    return read(from, to, want, DocFilter.ALL, batch);
  }

  /** As {@link #read}, for those that also pass a filter, which is put early. */
  public int read(int from, int to, int want, DocFilter first, DocBatch batch) {
    int early = earlyFilterCount();
    int next = readCandidates(from, to, want, early, batch);
    List<DocFilter> later = filters.subList(early, filters.size());
    batch.count = DocFilter.keepAll(later, batch.docs, first.keep(batch.docs, batch.count));
    return next;
  }

  /**
   * How many filters a long lead's docs pass on their way into a batch. Those are the other lists,
   * up to the first union, which costs a visit to each of its own lists for every batch.
   */
  int earlyFilterCount() {
    int count = 0;
    while (count < filters.size() && filters.get(count) instanceof Clause.Listed) {
      count++;
    }
    return count == 0 || lead.size() <= DocBatch.CAPACITY ? 0 : count;
  }

  /**
   * As {@link Clause#read}, for the docs that pass so many of the filters. If few do, it reads on,
   * so that the other filters get one batch in place of many small ones.
   */
  int readCandidates(int from, int to, int want, int early, DocBatch batch) {
    int[] before = {};
    int count = 0;
    for (int next = from, step = 1; ; step++) {
      next = lead.read(next, to, want, batch);
      for (int i = 0; i < early && batch.count > 0; i++) {
        batch.count = filters.get(i).keep(batch.docs, batch.count);
      }
      if (next >= to
          || early == filters.size()
          || step == MAX_STEPS
          || count + batch.count >= want / 4) {
        return batch.prepend(before, count, next);
      }
      before = ArrayUtil.grow(before, count + batch.count);
      System.arraycopy(batch.docs, 0, before, count, batch.count);
      count += batch.count;
    }
  }

  public boolean matchesAllLive() {
    return filters.isEmpty() && listsAllLive(lead);
  }

  /** Its one filter, if that is a range and nothing else narrows the live docs. */
  @Nullable RangeFilter soleRange() {
    return filters.size() == 1
            && filters.getFirst() instanceof RangeFilter range
            && listsAllLive(plainLead())
        ? range
        : null;
  }

  private boolean listsAllLive(Clause clause) {
    return clause instanceof Bitmaps bitmaps
        && bitmaps.lists().isEmpty()
        && bitmaps.masks().size() <= 1
        && (bitmaps.masks().isEmpty() || bitmaps.masks().getFirst() instanceof Mask.Undeleted)
        && end - start == segment().size();
  }

  /** Whether reading even one candidate may take a walk through the segment's dictionary. */
  public boolean hasListsToFind() {
    for (int i = 0; i < unions.size(); i++) {
      if (!unions.get(i).isGauged()) {
        return true;
      }
    }
    return false;
  }

  /**
   * False if no match has every word in its headline. Like what follows, it is for a plan without
   * unions.
   */
  boolean mayHaveHeadline() {
    for (Postings word : words) {
      if (!word.hasHeadline()) {
        return false;
      }
    }

    return true;
  }

  /** The tests that a match has every word in its headline. */
  List<DocFilter> headlineFilters() {
    List<DocFilter> tests = new ArrayList<>(words.size());
    for (int i = 0; i < words.size(); i++) {
      tests.add(new Clause.InHeadline(words.get(i)));
    }

    return tests;
  }

  /** A guess at how many of the matches pass those. */
  double headlineShare() {
    double share = 1;
    for (int i = 0; i < words.size(); i++) {
      share *= HEADLINE_SHARE;
    }
    return share;
  }

  /** A quicker plan, which passes over many of the docs that lack a word in their headline. */
  Plan towardsHeadline() {
    Clause narrowed =
        switch (lead) {
          case Bitmaps all -> new Bitmaps(all.lists(), words, all.masks(), all.segmentSize());
          case Clause.Listed(Postings list) when words.contains(list) ->
              new Clause.InHeadline(list);
          case Intersection some -> some.towardsHeadline(words);

          default -> lead;
        };
    List<DocFilter> tests = new ArrayList<>(filters.size() + words.size());
    for (DocFilter filter : filters) {
      Postings word =
          filter instanceof Clause.Listed(Postings list) && words.contains(list) ? list : null;
      // In a sorted list, finding a headline bit takes longer than ruling out a non-member.
      if (word == null || !word.isDense()) {
        tests.add(filter);
      }
      if (word != null) {
        tests.add(new Clause.InHeadline(word));
      }
    }
    return of(start, narrowed, tests, likelyShare);
  }

  /** A plan for some of these matches, none of which lies before a doc. */
  Plan of(int from, Clause otherLead, List<DocFilter> otherFilters, double share) {
    int first = Math.clamp(from, start, end);
    return new Plan(live, first, end, otherLead, otherFilters, words, unions, holders, share);
  }

  /** As {@link Clause#loadStart}, for the two lists that most docs go through. */
  int loadStart(int from, int link) {
    return lead.loadStart(from, link)
        + (!filters.isEmpty() && filters.getFirst() instanceof Clause second
            ? second.loadStart(from, link)
            : 0);
  }

  /** Whether its lead may come to pass over most of its docs. */
  public boolean hasShortcuts() {
    return lead instanceof AdaptiveLead;
  }

  /** The lead without its shortcuts. */
  public Clause plainLead() {
    return lead instanceof AdaptiveLead adaptive ? adaptive.lead : lead;
  }

  /** Keeps, of any docs, the matches that pass a filter. */
  public int keepMatches(int[] docs, int count, DocFilter also) {
    return DocFilter.keepAll(filters, docs, also.keep(docs, lead.keep(docs, count)));
  }
}
