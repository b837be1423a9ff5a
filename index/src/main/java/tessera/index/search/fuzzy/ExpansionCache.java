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
import tessera.index.memory.HeapBudget;
import tessera.index.postings.MergedPostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * One segment's merged lists for the {@link WordExpansion}s that are asked for most: either starts,
 * or words' typos. Any thread may use it.
 *
 * <p>A search that had to visit the words one by one merges their lists with a chance that is its
 * own loss over the cost of merging. So they are merged once doing without has cost about as much,
 * and nothing needs counting. Nothing is evicted: the cache fills its allowance, and goes with its
 * segment.
 */
final class ExpansionCache {
  private static final SegmentCache.Key<ExpansionCache> STARTS = new SegmentCache.Key<>();
  private static final SegmentCache.Key<ExpansionCache> TYPOS = new SegmentCache.Key<>();
  private static final IntsRef NO_POOL = new IntsRef();

  private static final int BYTES_PER_LISTING = 48;

  /** What each cache may take beyond that, or typos' at all, while the node has plenty. */
  private static final int SPARE_BYTES_PER_LISTING = 112;

  /** A smaller segment is merged away before most words come again. */
  static final int MIN_SIZE_FOR_TYPOS = 1 << 18;

  // A small segment has nearly as many words as a large one, and there are few such segments.
  private static final int EXTRA_BYTES_PER_LISTING = 200;
  private static final int MAX_EXTRA_BYTES = 16 << 20;

  private static final int BYTES_PER_ENTRY = 512;

  /** This bounds the heap that the entries take. */
  private static final int MAX_ENTRIES =
      Math.clamp(HeapBudget.OF_THIS_JVM.heapBytes() >> 17, 1 << 13, 1 << 15);

  /** Fewer words are as quick without. */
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

  /** In a large segment, a list with this share of the postings is not worth copying. */
  private static final int LONG_LIST_SHARE = 8;

  private static final int LARGE_SEGMENT_SIZE = 1 << 16;

  private final Segment segment;
  private final Map<Object, WordLists> entries = new ConcurrentHashMap<>();

  /** Held to change what follows. Nobody waits for it. */
  private final ReentrantLock merging = new ReentrantLock();

  private volatile long freeBytes;
  private volatile @Nullable Merge unfinished;

  private ExpansionCache(Segment segment, long assuredBytes) {
    this.segment = segment;
    freeBytes = assuredBytes + spareBytes();
  }

  static @Nullable ExpansionCache ofStarts(Segment segment) {
    long size = segment.size();
    long extraBytes = Math.min(MAX_EXTRA_BYTES, EXTRA_BYTES_PER_LISTING * size);
    return of(segment, STARTS, BYTES_PER_LISTING * size + extraBytes);
  }

  static @Nullable ExpansionCache ofTypos(Segment segment) {
    return segment.size() < MIN_SIZE_FOR_TYPOS ? null : of(segment, TYPOS, 0);
  }

  /** Null unless the segment's reader lasts: what is read in place may prove to be damaged. */
  private static @Nullable ExpansionCache of(
      Segment segment, SegmentCache.Key<ExpansionCache> kind, long assuredBytes) {
    return SearchCaches.ARE_ON && segment.bytes().isLasting()
        ? segment.cache().get(kind, () -> new ExpansionCache(segment, assuredBytes))
        : null;
  }

  @Nullable WordLists get(Object key) {
    WordLists kept = entries.get(key);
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
  void missed(Object key, WordLists found, double draw) {
    boolean due = found.wordCount() >= MIN_WORDS && draw < chanceFor(found) && hasRoom();
    if ((due || unfinished != null) && merging.tryLock()) {
      try {
        Merge merge = unfinished;
        unfinished = null;
        if (merge == null && due && !entries.containsKey(key)) {
          merge = new Merge(key, found);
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
    return freeBytes > (segment.bytes().hasPlentyOfMemory() ? 0 : spareBytes());
  }

  private long spareBytes() {
    return (long) SPARE_BYTES_PER_LISTING * segment.size();
  }

  private double chanceFor(WordLists found) {
    double loss = LOSS_PER_WORD * (double) found.wordCount() + LOSS_PER_LIST * found.lists().size();
    long cost = COST_PER_MERGE + COST_PER_POSTING * found.postingCount();
    return loss / (loss + (double) cost);
  }

  /** An entry in the making. */
  private final class Merge {
    private final Object key;
    private final int wordCount;
    private final List<Postings> longLists = new ArrayList<>();
    private final Deque<Postings> unmerged = new ArrayDeque<>();
    private final MergedPostings rest;
    private final int[] batch = new int[Math.min(DocBatch.CAPACITY, segment.size() + 1)];
    private long restSize;

    /** In the first of the unmerged lists. */
    private int nextDoc;

    Merge(Object key, WordLists found) {
      this.key = key;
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
        entries.put(key, new WordLists(wordCount, List.copyOf(longLists), NO_POOL));
      }
      long bytes = BYTES_PER_ENTRY + MergedPostings.bytesFor(restSize, segment.size());
      freeBytes = merged == null || entries.size() == MAX_ENTRIES ? 0 : freeBytes - bytes;
    }
  }
}
