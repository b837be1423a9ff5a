package tessera.index.search.fuzzy;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import tessera.index.postings.MergedPostings;
import tessera.index.postings.PostingList;
import tessera.index.postings.Postings;
import tessera.index.search.plan.DocBatch;
import tessera.index.search.plan.UnionPostings;
import tessera.index.search.plan.UnionScratch;
import tessera.index.segment.SearchCaches;
import tessera.index.segment.Segment;
import tessera.index.segment.SegmentCache;

/**
 * One segment's lists of the listings that have all the words of a phrase, such as the "bed" and
 * "room" of "bedroom". Those words are often common, and seldom together. Any thread may use it.
 *
 * <p>A search makes a list by chance, so those of frequent words come first. Nothing is evicted:
 * the cache fills its allowance, and goes with its segment.
 */
final class PhraseCache {
  private static final SegmentCache.Key<PhraseCache> KEY = new SegmentCache.Key<>();

  private static final int BYTES_PER_LISTING = 4;
  private static final int BYTES_PER_ENTRY = 512;

  /** This bounds the heap that the entries take. */
  private static final int MAX_ENTRIES = 1 << 13;

  // Of the rarest word's list. A shorter one is as quick without, and a longer would hold up a
  // search.
  private static final int MIN_LEAD_SIZE = 256;
  private static final int MAX_LEAD_SIZE = 1 << 21;

  private static final double CHANCE = 0.25;

  private record Phrase(List<String> words, boolean inHeadline) {}

  private final Segment segment;

  /** Empty if no listing has the phrase. */
  private final Map<Phrase, Optional<Postings>> entries = new ConcurrentHashMap<>();

  /** Held to make an entry. Nobody waits for it. */
  private final ReentrantLock making = new ReentrantLock();

  private volatile long freeBytes;

  private PhraseCache(Segment segment) {
    this.segment = segment;
    freeBytes = (long) BYTES_PER_LISTING * segment.size();
  }

  /** Adds the docs that are in all the lists of some words, as one list if there is one. */
  static void add(
      Segment segment,
      List<String> words,
      List<Postings> lists,
      boolean inHeadline,
      UnionPostings holders,
      UnionScratch scratch) {
    lists.sort(Comparator.comparingInt(Postings::size));
    int leadSize = lists.getFirst().size();
    if (leadSize >= MIN_LEAD_SIZE
        && leadSize <= MAX_LEAD_SIZE
        && SearchCaches.ARE_ON
        && segment.bytes().isLasting()) {
      PhraseCache cache = segment.cache().get(KEY, () -> new PhraseCache(segment));
      Phrase phrase = new Phrase(words, inHeadline);
      if (!cache.entries.containsKey(phrase) && cache.freeBytes > 0 && scratch.draw() < CHANCE) {
        cache.make(phrase, lists);
      }
      Optional<Postings> kept = cache.entries.get(phrase);
      if (kept != null) {
        kept.ifPresent(holders::add);
        return;
      }
    }
    holders.addIntersection(lists, inHeadline);
  }

  private void make(Phrase phrase, List<Postings> lists) {
    if (!making.tryLock()) {
      return;
    }
    try {
      MergedPostings merged =
          new MergedPostings(segment.dictionary().listContext(), 2L * lists.getFirst().size());
      int size = addMembers(lists, true, merged);
      size = phrase.inHeadline ? size : addMembers(lists, false, merged);
      Postings list = size == 0 ? null : merged.finish();
      if (size > 0 && list == null) {
        freeBytes = 0;
        return;
      }
      entries.put(phrase, Optional.ofNullable(list));
      long bytes = BYTES_PER_ENTRY + MergedPostings.bytesFor(size, segment.size());
      freeBytes = entries.size() >= MAX_ENTRIES ? 0 : freeBytes - bytes;
    } finally {
      making.unlock();
    }
  }

  /** Returns how many there are. */
  private int addMembers(List<Postings> lists, boolean inHeadline, MergedPostings merged) {
    Postings lead = lists.getFirst();
    int[] docs = new int[DocBatch.CAPACITY];
    int total = 0;
    for (int from = 0, end = segment.size(); from < end; ) {
      int count =
          inHeadline
              ? lead.decodeHeadline(from, end, docs, docs.length)
              : lead.decode(from, end, docs, docs.length);
      from = count < docs.length ? end : docs[count - 1] + 1;
      for (Postings other : lists.subList(1, lists.size())) {
        count = inHeadline ? other.keepHeadline(docs, count) : other.keep(docs, count);
      }
      for (int i = 0; i < count; i++) {
        docs[i] = PostingList.posting(docs[i], inHeadline ? 1 : 0);
      }
      merged.add(docs, count);
      total += count;
    }
    return total;
  }
}
