package tessera.index.search.fuzzy;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import org.apache.lucene.util.IntsRef;
import org.jspecify.annotations.Nullable;
import tessera.index.postings.MergedPostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;
import tessera.index.terms.Term;

/**
 * One segment's merged lists for the starts that are typed most. Any thread may use it.
 *
 * <p>A search that had to visit a start's words one by one merges their lists with a chance that is
 * its own loss over the cost of merging. So a start is merged once doing without has cost about as
 * much, and nothing needs counting. Nothing is evicted: the cache fills its allowance, and goes
 * with its segment.
 */
final class PrefixCache {
  private static final SegmentCache.Key<PrefixCache> KEY = new SegmentCache.Key<>();

  private static final IntsRef NO_POOL = new IntsRef();

  private static final int BYTES_PER_LISTING = 48;

  /** What it may take beyond that while the node has plenty. */
  private static final int SPARE_BYTES_PER_LISTING = 112;

  // A small segment has nearly as many words as a large one, and there are few such segments.
  private static final int EXTRA_BYTES_PER_LISTING = 200;
  private static final int MAX_EXTRA_BYTES = 16 << 20;

  private static final int BYTES_PER_ENTRY = 512;

  /** This bounds the heap that the entries take. */
  private static final int MAX_ENTRIES = 1 << 14;

  /** A start of fewer words is as quick without. */
  private static final int MIN_WORDS = 6;

  // Rough costs in nanoseconds: what a search loses, and what merging takes.
  private static final int LOSS_PER_WORD = 100;
  private static final int LOSS_PER_LIST = 1_000;
  private static final int COST_PER_MERGE = 15_000;

  /** Less what each later use saves, which also goes by the postings. */
  private static final int COST_PER_POSTING = 2;

  /** One search merges no more than about half a millisecond's worth. */
  private static final int POSTINGS_PER_STEP = 1 << 17;

  private static final int POSTINGS_PER_VISIT = 64;

  /** In a large segment, a list with this share of a start's postings is not worth copying. */
  private static final int LONG_LIST_SHARE = 8;

  private static final int LARGE_SEGMENT_SIZE = 1 << 16;

  private final Segment segment;
  private final Map<Term, WordLists> entries = new ConcurrentHashMap<>();

  /** Held to change what follows. Nobody waits for it. */
  private final ReentrantLock merging = new ReentrantLock();

  private volatile long freeBytes;
  private volatile @Nullable Merge unfinished;

  private PrefixCache(Segment segment) {
    this.segment = segment;
    long size = segment.size();
    freeBytes =
        (BYTES_PER_LISTING + SPARE_BYTES_PER_LISTING) * size
            + Math.min(MAX_EXTRA_BYTES, EXTRA_BYTES_PER_LISTING * size);
  }

  /** Null unless the segment's reader lasts: what is read in place may prove to be damaged. */
  static @Nullable PrefixCache of(Segment segment) {
    return SearchCaches.ARE_ON && segment.bytes().isLasting()
        ? segment.cache().get(KEY, () -> new PrefixCache(segment))
        : null;
  }

  @Nullable WordLists get(Term start) {
    WordLists kept = entries.get(start);
    if (kept != null) {
      kept.lists().forEach(Postings::requireAgain);
    }
    return kept;
  }

  /**
   * Hears that a search had to do without an entry.
   *
   * @param draw spread evenly from 0 to 1
   */
  void missed(Term start, WordLists found, double draw) {
    boolean due = found.wordCount() >= MIN_WORDS && hasRoom() && draw < chanceFor(found);
    if ((due || unfinished != null) && merging.tryLock()) {
      try {
        Merge merge = unfinished;
        unfinished = null;
        if (merge == null && due && !entries.containsKey(start)) {
          merge = new Merge(start, found);
        }
        if (merge != null && !merge.step()) {
          unfinished = merge;
        }
      } finally {
        merging.unlock();
      }
    }
  }

  private boolean hasRoom() {
    return freeBytes > (long) SPARE_BYTES_PER_LISTING * segment.size()
        || (freeBytes > 0 && segment.bytes().hasPlentyOfMemory());
  }

  private double chanceFor(WordLists found) {
    double loss = LOSS_PER_WORD * (double) found.wordCount() + LOSS_PER_LIST * found.lists().size();
    long cost = COST_PER_MERGE + COST_PER_POSTING * found.postingCount();
    return loss / (loss + (double) cost);
  }

  /** An entry in the making. */
  private final class Merge {
    private final Term start;
    private final int wordCount;
    private final List<Postings> longLists = new ArrayList<>();
    private final Deque<Postings> unmerged = new ArrayDeque<>();
    private final MergedPostings rest;
    private final int[] batch = new int[Math.min(DocBatch.CAPACITY, segment.size() + 1)];
    private long restSize;

    /** In the first of the unmerged lists. */
    private int nextDoc;

    Merge(Term start, WordLists found) {
      this.start = start;
      wordCount = found.wordCount();
      long total = found.postingCount();
      restSize = total;
      for (Postings list : found.lists()) {
        boolean isLong =
            segment.size() >= LARGE_SEGMENT_SIZE && (long) list.size() * LONG_LIST_SHARE > total;
        (isLong ? longLists : unmerged).add(list);
        restSize -= isLong ? list.size() : 0;
      }
      // A bitmap takes the long lists in for nothing.
      if (restSize == 0 || MergedPostings.isDense(restSize, segment.size())) {
        unmerged.addAll(longLists);
        longLists.clear();
        restSize = total;
      }
      rest = new MergedPostings(segment.dictionary().listContext(), restSize);
      rest.add(found.pool().ints, found.pool().length);
    }

    /** Returns whether it is done. */
    boolean step() {
      int merged = 0;
      while (merged < POSTINGS_PER_STEP && !unmerged.isEmpty()) {
        unmerged.getFirst().requireAgain();
        int count = unmerged.getFirst().decodePostings(nextDoc, batch);
        rest.add(batch, count);
        merged += count + POSTINGS_PER_VISIT;
        nextDoc = count < batch.length ? 0 : PostingList.docOf(batch[count - 1]) + 1;
        if (nextDoc == 0) {
          unmerged.removeFirst();
        }
      }
      if (merged >= POSTINGS_PER_STEP / 2) {
        return false;
      }
      publish(rest.finish());
      return true;
    }

    private void publish(@Nullable Postings merged) {
      if (merged != null) {
        longLists.add(merged);
        entries.put(start, new WordLists(wordCount, List.copyOf(longLists), NO_POOL));
      }
      long bytes = BYTES_PER_ENTRY + MergedPostings.bytesFor(restSize, segment.size());
      freeBytes = merged == null || entries.size() == MAX_ENTRIES ? 0 : freeBytes - bytes;
    }
  }
}
