package tessera.index.search.plan;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.IntsRefBuilder;
import tessera.index.io.PrefetchBatch;

/**
 * Lists the docs of a segment that may be in enough of some unions. It leaves none out, and lets
 * through those that would cost more to rule out here than to test one by one. One search uses it.
 *
 * <p>A doc that lacks at most {@code m} unions is in {@code n} of the {@code m + n} rarest. So it
 * reads only as many as pay, and takes on another when too many docs get through. Plane {@code j}
 * is a bitmap of the docs that are in {@code j} of those read so far. A thin union tests and sets
 * the bits of its own members alone, so its cost does not follow the segment's size. See
 * journal/page-executor.md.
 */
public final class Sieve {
  /** Its planes then stay in the processor's first cache. */
  static final int MAX_WORDS = 1 << 10;

  static final int MAX_PLANES = 6;

  private static final int MAX_DOCS = MAX_WORDS * Long.SIZE;
  private static final int MIN_DOCS = 1 << 10;

  /** Testing a doc against one union costs about as much as reading so many members. */
  private static final int READS_PER_TEST = 6;

  /** A union with a member in so many docs is quicker as a bitmap. */
  private static final int DOCS_PER_THICK_MEMBER = 48;

  /** Docs that lie further apart than this are quicker to sort than to find in a bitmap. */
  private static final int DOCS_PER_SORTED = 1_500;

  /** Their lists' lines are then still in the processor's cache when they are tested. */
  private static final int ENOUGH = 768;

  /** Fewer docs are a poor guide to how many get through. */
  private static final int MIN_SAMPLE = 24;

  /** So a read takes no more than about a tenth of a millisecond. */
  private static final int MAX_STEPS = 16;

  private static final int MEMBERS_LOADED = 8_000;
  private static final double HEADLINE_SHARE = 0.35;

  /** Rarest first. */
  private final UnionPostings[] unions;

  private final List<UnionPostings> sufficient;
  private final int spared;
  private final boolean inHeadline;
  private final int segmentSize;

  /** How many of the unions it reads. */
  private int used;

  /** A guess at the share of the docs that get through. */
  private double share;

  // Since it last took on a union.
  private long passed;
  private long sifted;

  // The docs whose members it has brought into the processor's cache.
  private int loadedFrom;
  private int loadedTo;

  /**
   * @param enough at least 1
   * @param inHeadline whether a union counts only if the doc has its word in a headline field
   * @param sufficient every member of these gets through as well
   */
  public Sieve(
      List<UnionPostings> unions,
      int enough,
      boolean inHeadline,
      List<UnionPostings> sufficient,
      int segmentSize) {
    this.unions = rarestFirst(unions);
    this.sufficient = sufficient;
    this.inHeadline = inHeadline;
    this.segmentSize = segmentSize;
    spared = unions.size() - enough;
    used = Math.max(0, spared + 1);
    share = shareByChance();
    while (isNextWorthReading()) {
      used++;
      share = shareByChance();
    }
  }

  /** Whether it reads a union, so that a test of that will drop few docs. */
  public boolean reads(UnionPostings union) {
    for (int i = 0; i < used; i++) {
      if (unions[i].equals(union)) {
        return true;
      }
    }
    return false;
  }

  /** About what all the segment takes, with the tests of what gets through, in members read. */
  public long cost() {
    long cost = (long) (share * segmentSize * READS_PER_TEST * Math.max(1, unions.length));
    for (int i = 0; i < used; i++) {
      cost += unions[i].readCost();
    }
    return cost;
  }

  /** About how many docs of all the segment get through. */
  public int likelySize() {
    return (int) Math.min(segmentSize, share * segmentSize);
  }

  /** As {@link Clause#read}. */
  public int read(int from, int to, int want, DocBatch batch) {
    if (used == 1 && spared == 0 && sufficient.isEmpty() && unions[0].isOneList()) {
      return unions[0].asClause(inHeadline).read(from, to, want, batch);
    }
    batch.count = 0;
    int next = from;
    for (int step = 0;
        step < MAX_STEPS && next < to && batch.count < Math.min(want, ENOUGH);
        step++) {
      int before = batch.count;
      int start = next;
      long span = (long) (Math.min(want, DocBatch.CAPACITY / 2) / Math.max(share, 1e-9));
      if (used <= Math.max(0, spared + 1) && share * DOCS_PER_SORTED < 1) {
        int end = (int) Math.min(to, start + span);
        load(start, end, end);
        next = readThin(start, end, batch);
      }
      if (next == start) {
        // Steps end at round numbers, where a list is quickest to find its place.
        int docs = Integer.highestOneBit(Math.clamp(2 * span, MIN_DOCS, MAX_DOCS));
        int end = (int) Math.min(to, ((long) start + docs) & -docs);
        load(start, end, (int) Math.min(to, start + span));
        next = readPlanes(start, end, batch);
      }
      learn(batch.count - before, next - start);
    }
    return next;
  }

  /** They mostly come in order. */
  private static UnionPostings[] rarestFirst(List<UnionPostings> unions) {
    UnionPostings[] sorted = new UnionPostings[unions.size()];
    for (int i = 0; i < sorted.length; i++) {
      UnionPostings union = unions.get(i);
      int at = i;
      for (; at > 0 && sorted[at - 1].size() > union.size(); at--) {
        sorted[at] = sorted[at - 1];
      }
      sorted[at] = union;
    }
    return sorted;
  }

  private void learn(int found, int docs) {
    passed += found;
    sifted += docs;
    if (passed >= MIN_SAMPLE || passed < share * sifted / 2) {
      share = (passed + 1.0) / (double) sifted;
    }
    if (passed >= MIN_SAMPLE && isNextWorthReading()) {
      used++;
      share = shareByChance();
      passed = 0;
      sifted = 0;
      loadedTo = 0;
    }
  }

  private boolean isNextWorthReading() {
    return spared >= 0
        && used < unions.length
        && used - spared < MAX_PLANES
        && (share - shareOfSufficient()) * segmentSize * READS_PER_TEST * (spared + 1.5)
            > (double) unions[used].readCost() + UnionPostings.costOfBitmap(segmentSize) / 2.0;
  }

  /** As if the unions had nothing to do with each other. */
  private double shareByChance() {
    if (spared < 0) {
      return shareOfSufficient();
    }
    double[] atLeast = new double[used - spared + 1];
    atLeast[0] = 1;
    for (int i = 0; i < used; i++) {
      double own = (inHeadline ? HEADLINE_SHARE : 1) * unions[i].size() / segmentSize;
      for (int j = atLeast.length - 1; j > 0; j--) {
        atLeast[j] += (atLeast[j - 1] - atLeast[j]) * own;
      }
    }
    return atLeast[used - spared] + shareOfSufficient();
  }

  private double shareOfSufficient() {
    double members = 0;
    for (int i = 0; i < sufficient.size(); i++) {
      members += sufficient.get(i).size();
    }
    return members / segmentSize;
  }

  /** Adds every member of a range, or returns its start if they are too many. */
  private int readThin(int from, int to, DocBatch batch) {
    UnionScratch scratch = batch.aside();
    IntsRefBuilder found = scratch.passing;
    found.clear();
    boolean fit = true;
    for (int i = 0; i < used && fit; i++) {
      fit = unions[i].collect(from, to, inHeadline, found);
    }
    for (int i = 0; i < sufficient.size() && fit; i++) {
      fit = sufficient.get(i).collect(from, to, false, found);
    }
    if (!fit || found.length() > DocBatch.CAPACITY - batch.count) {
      return from;
    }
    addSorted(found, batch);
    return to;
  }

  private int readPlanes(int from, int to, DocBatch batch) {
    UnionScratch scratch = batch.aside();
    int firstWord = from >>> 6;
    int words = ((to - 1) >>> 6) - firstWord + 1;
    int needed = used - spared;
    long[] top = scratch.top;
    IntsRefBuilder found = scratch.passing;
    found.clear();
    boolean isTopSet = false;
    // The commonest is first, since it has no plane to test, and the last has none to set.
    for (int left = used - 1; left >= 0; left--) {
      int highest = Math.min(used - left, needed);
      int lowest = Math.max(1, needed - left);
      if (used - left < needed) {
        Arrays.fill(scratch.planes[highest], 0, words, 0);
      }
      if (highest > 1 || needed == 1) {
        scratch.members.clear();
        if (isThin(unions[left]) && unions[left].collect(from, to, inHeadline, scratch.members)) {
          addMembers(firstWord, highest, lowest, scratch);
          continue;
        }
      }
      if (highest == needed && !isTopSet) {
        Arrays.fill(top, 0, words, 0);
        isTopSet = true;
      }
      addBitmap(unions[left], firstWord, words, highest, lowest, scratch);
    }
    boolean fit = true;
    for (int i = 0; i < sufficient.size() && fit; i++) {
      fit = sufficient.get(i).collect(from, to, false, found);
    }
    if (!isTopSet && fit && found.length() * DOCS_PER_SORTED <= to - from) {
      addSorted(found, batch);
      return to;
    }
    if (!isTopSet) {
      Arrays.fill(top, 0, words, 0);
    }
    for (int i = 0; i < sufficient.size() && !fit; i++) {
      sufficient.get(i).cover(firstWord, words, top, false);
    }
    set(found.ints(), found.length(), firstWord, top);
    top[0] &= -1L << from;
    top[words - 1] &= -1L >>> -to;
    int listed = batch.addBits(top, firstWord, words);
    return listed == words ? to : (firstWord + listed) << 6;
  }

  /**
   * A step reads a few lines of each list, and would wait for each list's in turn. So those of
   * several steps are brought in together, up to a doc that the read is likely to reach.
   */
  private void load(int from, int to, int likelyEnd) {
    if (loadedFrom <= from && to <= loadedTo) {
      return;
    }
    long longest = 1;
    for (int i = 0; i < used; i++) {
      longest = Math.max(longest, unions[i].readCost());
    }
    long most = from + (long) MEMBERS_LOADED * segmentSize / longest;
    loadedFrom = from;
    loadedTo = Math.max(to, (int) Math.min(likelyEnd, most));
    int sum = 0;
    for (int i = 0; i < used; i++) {
      sum += unions[i].loadEnds(from, loadedTo - 1, 0);
    }
    for (int i = 0; i < used; i++) {
      sum += unions[i].loadRange(from, loadedTo);
    }
    PrefetchBatch.keep(sum);
  }

  private boolean isThin(UnionPostings union) {
    union.gauge();
    return (long) union.size() * DOCS_PER_THICK_MEMBER < segmentSize;
  }

  /** Higher planes go first, so a doc that is in several of the union's lists counts once. */
  private void addMembers(int firstWord, int highest, int lowest, UnionScratch scratch) {
    int[] docs = scratch.members.ints();
    int count = scratch.members.length();
    for (int j = highest; j >= lowest; j--) {
      if (j == used - spared) {
        IntsRefBuilder found = scratch.passing;
        int before = found.length();
        found.grow(before + count + 1);
        if (j == 1) {
          System.arraycopy(docs, 0, found.ints(), before, count);
          found.setLength(before + count);
        } else {
          found.setLength(
              keepSet(docs, count, firstWord, scratch.planes[j - 1], found.ints(), before));
        }
      } else if (j == 1) {
        set(docs, count, firstWord, scratch.planes[j]);
      } else {
        copy(docs, count, firstWord, scratch.planes[j - 1], scratch.planes[j]);
      }
    }
  }

  private void addBitmap(
      UnionPostings union,
      int firstWord,
      int words,
      int highest,
      int lowest,
      UnionScratch scratch) {
    int needed = used - spared;
    if (highest == 1) {
      union.cover(firstWord, words, needed == 1 ? scratch.top : scratch.planes[1], inHeadline);
      return;
    }
    // No doc is in none of them, so that plane is free.
    long[] own = scratch.planes[0];
    Arrays.fill(own, 0, words, 0);
    union.cover(firstWord, words, own, inHeadline);
    for (int j = highest; j >= lowest; j--) {
      long[] plane = j == needed ? scratch.top : scratch.planes[j];
      addBoth(plane, own, j == 1 ? own : scratch.planes[j - 1], words);
    }
  }

  /** Sets the bits that two bitmaps have in common. */
  static void addBoth(long[] into, long[] first, long[] second, int count) {
    for (int i = 0; i < count; i++) {
      into[i] |= first[i] & second[i];
    }
  }

  private static void set(int[] docs, int count, int firstWord, long[] words) {
    for (int i = 0; i < count; i++) {
      words[(docs[i] >>> 6) - firstWord] |= 1L << docs[i];
    }
  }

  private static void copy(int[] docs, int count, int firstWord, long[] from, long[] into) {
    for (int i = 0; i < count; i++) {
      int word = (docs[i] >>> 6) - firstWord;
      into[word] |= from[word] & (1L << docs[i]);
    }
  }

  private static int keepSet(
      int[] docs, int count, int firstWord, long[] words, int[] into, int start) {
    int next = start;
    for (int i = 0; i < count; i++) {
      int doc = docs[i];
      into[next] = doc;
      next += (int) (words[(doc >>> 6) - firstWord] >>> doc) & 1;
    }
    return next;
  }

  private static void addSorted(IntsRefBuilder found, DocBatch batch) {
    int[] docs = found.ints();
    Arrays.sort(docs, 0, found.length());
    int next = batch.count;
    for (int i = 0, last = -1; i < found.length(); last = docs[i++]) {
      batch.docs[next] = docs[i];
      next += (last - docs[i]) >>> (Integer.SIZE - 1);
    }
    batch.count = next;
  }
}
