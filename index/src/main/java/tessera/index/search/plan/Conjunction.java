package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import tessera.index.postings.DocMarks;
import tessera.index.postings.Postings;

/**
 * The docs that are in all of some unions, such as those of a synonym's words. One counts as in the
 * headline if it is there in each.
 *
 * @param parts the first leads, and is the rarest that puts off no lists
 * @param needsHeadline whether only those that are in the headline are members
 */
record Conjunction(List<UnionPostings> parts, boolean needsHeadline) {
  private static final int MEMBER = 2 * Postings.IN_HEADLINE;
  private static final int SIGN_SHIFT = Integer.SIZE - 1;

  /** A doc that a cover has in vain costs about as much as reading so many members. */
  private static final int READS_PER_STRAY = 4;

  UnionPostings lead() {
    return parts.getFirst();
  }

  /**
   * As {@link UnionPostings#mark}. Each part sees only the docs that those before it have, and
   * whose marks it could still add to.
   */
  void mark(DocMarks outer, int mark, UnionScratch.Frame frame) {
    int[] docs = frame.docs;
    int[] places = frame.places;
    // The lead borrows the outer marks, whose table of docs is made already.
    int[] saved = frame.marks.marks;
    System.arraycopy(outer.marks, 0, saved, 0, outer.count());
    outer.clear();
    lead().mark(outer, MEMBER, frame.inner());
    int count = listUnsettled(outer.marks, outer.count(), saved, mark, places);
    System.arraycopy(saved, 0, outer.marks, 0, outer.count());
    for (int i = 0; i < count; i++) {
      docs[i] = outer.doc(places[i] >>> 1);
    }
    for (int part = 1; part < parts.size() && count > 0; part++) {
      frame.marks.start(docs, count);
      parts.get(part).mark(frame.marks, MEMBER, frame.inner());
      count = keepMarked(docs, places, frame.marks.marks, count);
    }
    for (int i = 0; i < count; i++) {
      outer.marks[places[i] >>> 1] |= mark | (places[i] & Postings.IN_HEADLINE);
    }
  }

  /** As {@link UnionPostings#cover}. */
  void cover(int firstWord, int count, long[] words, boolean inHeadline, UnionScratch.Frame frame) {
    boolean isConfined = inHeadline || needsHeadline;
    if (!coversSecond()) {
      lead().cover(firstWord, count, words, isConfined, frame);
      return;
    }
    long[] first = frame.first;
    long[] second = frame.second;
    Arrays.fill(first, 0, count, 0);
    Arrays.fill(second, 0, count, 0);
    lead().cover(firstWord, count, first, isConfined, frame.inner());
    parts.get(1).cover(firstWord, count, second, isConfined, frame.inner());
    Sieve.addBoth(words, first, second, count);
  }

  /** As {@link UnionPostings#loadRange}. */
  int loadRange(int from, int to) {
    return lead().loadRange(from, to) + (coversSecond() ? parts.get(1).loadRange(from, to) : 0);
  }

  /** Drops some of the lead's docs that are no members, as far as that takes no scratch. */
  int thin(int[] docs, int count) {
    int kept = count;
    for (int part = 1; part < parts.size() && kept > 0; part++) {
      kept = parts.get(part).isOneList() ? parts.get(part).keep(docs, kept) : kept;
    }
    return kept;
  }

  /** As {@link UnionPostings#coversExactly}. */
  boolean coversExactly() {
    return parts.size() == (coversSecond() ? 2 : 1)
        && parts.stream().allMatch(part -> part.isGauged() && part.coversExactly());
  }

  private boolean coversSecond() {
    return parts.size() > 1 && parts.get(1).readCost() <= (long) READS_PER_STRAY * lead().size();
  }

  private int listUnsettled(int[] ofLead, int count, int[] earlier, int mark, int[] places) {
    int shift = shiftOfMember();
    int listed = 0;
    for (int i = 0; i < count; i++) {
      int inHeadline = ofLead[i] & Postings.IN_HEADLINE;
      places[listed] = (i << 1) | inHeadline;
      listed += (ofLead[i] >>> shift) & (-((mark | inHeadline) & ~earlier[i]) >>> SIGN_SHIFT);
    }
    return listed;
  }

  private int keepMarked(int[] docs, int[] places, int[] marks, int count) {
    int shift = shiftOfMember();
    int kept = 0;
    for (int i = 0; i < count; i++) {
      docs[kept] = docs[i];
      places[kept] = places[i] & (marks[i] | ~Postings.IN_HEADLINE);
      kept += (marks[i] >>> shift) & 1;
    }
    return kept;
  }

  private int shiftOfMember() {
    return Integer.numberOfTrailingZeros(needsHeadline ? Postings.IN_HEADLINE : MEMBER);
  }
}
