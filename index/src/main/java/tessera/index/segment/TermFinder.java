package tessera.index.segment;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BlockBatch;
import tessera.index.io.PrefetchBatch;
import tessera.index.postings.Postings;
import tessera.index.terms.Term;
import tessera.index.terms.TermDictionary;
import tessera.index.terms.TermIndex;
import tessera.index.terms.TermLocation;

/**
 * Looks up several terms in several segments. One thread uses it, briefly.
 *
 * <p>What the {@link TermCache} lacks is a chain of cache misses, each of which gives the address
 * of the next: bucket, block start, block. It takes one link of every chain at a time, and fetches
 * those lines together as {@link PrefetchBatch} would.
 */
public final class TermFinder {
  private static final int[] NO_COLUMNS = {};

  /** Most blocks end within this, and a term is halfway through its own on average. */
  private static final int BLOCK_BYTES = 96;

  /** About that of a bucket, whose first eight bytes settle most look-ups. */
  private static final int BUCKET_BYTES = 20;

  private static final int KEPT_CHAINS = 1024;

  /** No chain outlasts the call that starts it, so a thread's finders share their arrays. */
  private static final ThreadLocal<Room> ROOMS =
      ThreadLocal.withInitial(() -> new Room(KEPT_CHAINS));

  private record Room(int[] segmentOf, int[] termOf, long[] held, long[] offsets) {
    Room(int chains) {
      this(new int[chains], new int[chains], new long[chains], new long[chains]);
    }
  }

  private static final Room NO_ROOM = new Room(0);

  private final Term[] terms;
  private final TermDictionary[] dictionaries;
  private final MemorySegment[] memories;

  /** By segment and term. */
  private final long[] locations;

  /** For each segment, 1 if it is known to lack one of the terms. */
  private final int[] lacks;

  private boolean hasCachedSegment;
  private @Nullable TermCache cache;
  private int[] columns = NO_COLUMNS;

  // For each chain that is followed: its segment, its term, what its last link held, and where its
  // next link is.
  private int[] segmentOf = NO_ROOM.segmentOf;
  private int[] termOf = NO_ROOM.termOf;
  private long[] held = NO_ROOM.held;
  private long[] offsets = NO_ROOM.offsets;
  private int chainCount;

  private TermFinder(List<LiveSegment> segments, List<Term> terms) {
    this.terms = terms.toArray(new Term[terms.size()]);
    dictionaries = new TermDictionary[segments.size()];
    memories = new MemorySegment[segments.size()];
    locations = new long[segments.size() * terms.size()];
    lacks = new int[segments.size()];
    for (int segment = 0; segment < segments.size(); segment++) {
      dictionaries[segment] = segments.get(segment).segment().dictionary();
      memories[segment] = segments.get(segment).segment().bytes().memory();
      hasCachedSegment |= segments.get(segment).segment().bytes().isCached();
    }
  }

  /** Starts with what the cache knows, for a caller that goes on to {@link #findAll}. */
  public static TermFinder of(IndexView view, List<Term> terms) {
    TermFinder finder = new TermFinder(view.segments(), terms);
    if (!terms.isEmpty()) {
      finder.readCache(view);
    }
    return finder;
  }

  /** Finds each term in each of the view's segments, whichever others a segment lacks. */
  public static TermFinder ofEach(IndexView view, List<Term> terms) {
    return of(view, terms).findEach();
  }

  /** The same, in just some of the view's segments, which are given in its order. */
  @SuppressWarnings("ReferenceEquality") // They are the view's own.
  public static TermFinder ofEach(IndexView view, List<LiveSegment> some, List<Term> terms) {
    TermFinder finder = of(view, terms);
    int[] all = finder.allTerms();
    finder.makeRoom(some.size() * all.length);
    int sum = 0;
    for (int segment = 0, next = 0; next < some.size(); segment++) {
      if (view.segments().get(segment) == some.get(next)) {
        sum += finder.startChainsIn(segment, all, 0, all.length);
        next++;
      }
    }
    PrefetchBatch.keep(sum);
    finder.follow(0);
    return finder;
  }

  /** The same for any segments, without the cache. */
  public static TermFinder ofEach(List<LiveSegment> segments, List<Term> terms) {
    return new TermFinder(segments, terms).findEach();
  }

  /** Finds the terms with some indexes, but only in segments that may have all the terms. */
  public void findAll(int[] indexes, int from, int to) {
    startChains(indexes, from, to, 1);
    follow(1);
    expectLists(indexes, from, to, 1);
  }

  /** Finds each term wherever it has not been looked for yet. Returns this. */
  public TermFinder findEach() {
    int[] all = allTerms();
    startChains(all, 0, terms.length, 0);
    follow(0);
    expectLists(all, 0, terms.length, 0);
    return this;
  }

  /** Finds each term in just one segment. */
  public void findEachIn(int segment) {
    makeRoom(terms.length);
    PrefetchBatch.keep(startChainsIn(segment, allTerms(), 0, terms.length));
    follow(0);
  }

  /** Whether a segment is known to lack one of the terms, or has been ruled out. */
  public boolean lacksAny(int segment) {
    return lacks[segment] != 0;
  }

  /** Leaves a segment out of any later {@link #findAll}. */
  public void ruleOut(int segment) {
    lacks[segment] = 1;
  }

  /** As {@link Segment#postings}, for a term that has been looked for in that segment. */
  public @Nullable Postings postings(int segment, int term) {
    long location = locations[segment * terms.length + term];
    return TermLocation.open(location, dictionaries[segment].listContext());
  }

  /** A bit for each of the first 64 segments in which a term has been found. */
  public long segmentsWith(int term) {
    long found = 0;
    for (int segment = 0; segment < Math.min(Long.SIZE, dictionaries.length); segment++) {
      found |=
          (TermLocation.isPresent(locations[segment * terms.length + term]) ? 1L : 0) << segment;
    }
    return found;
  }

  /** About what share of the listings have a term. It is 0 if that is not known: most are rare. */
  public float likelyShare(int term) {
    for (int segment = 0; segment < columns.length; segment++) {
      long location = locations[segment * terms.length + term];
      if (location != TermLocation.UNKNOWN) {
        return (float) TermLocation.likelySize(location)
            / dictionaries[segment].listContext().segmentSize();
      }
    }
    return 0;
  }

  private void readCache(IndexView view) {
    int[] found = new int[Math.min(TermCache.COLUMNS, dictionaries.length)];
    TermCache rows = TermCache.of(view, found);
    if (rows == null) {
      return;
    }
    cache = rows;
    columns = found;
    int sum = 0;
    for (Term term : terms) {
      sum += rows.load(term);
    }
    PrefetchBatch.keep(sum);
    for (int term = 0; term < terms.length; term++) {
      rows.read(terms[term], columns, locations, term, terms.length);
      for (int segment = 0; segment < columns.length; segment++) {
        lacks[segment] |= locations[segment * terms.length + term] == TermLocation.ABSENT ? 1 : 0;
      }
    }
  }

  /** The lists that were found are opened next, and any that are on the disk come together. */
  private void expectLists(int[] indexes, int from, int to, int needsAll) {
    if (!hasCachedSegment) {
      return;
    }
    BlockBatch blocks = new BlockBatch();
    for (int segment = 0; segment < dictionaries.length; segment++) {
      for (int i = from; i < to && (lacks[segment] & needsAll) == 0; i++) {
        long location = locations[segment * terms.length + indexes[i]];
        TermLocation.expect(location, dictionaries[segment].listContext(), blocks);
      }
    }
    blocks.fetch();
  }

  private int[] allTerms() {
    int[] all = new int[terms.length];
    for (int term = 0; term < all.length; term++) {
      all[term] = term;
    }
    return all;
  }

  /** Passes over the segments that lack a term if {@code needsAll} is 1, and none if it is 0. */
  private void follow(int needsAll) {
    long news = termsWithNews();
    findBlocks(needsAll);
    findEntries();
    for (int i = 0; i < chainCount; i++) {
      long location = dictionaries[segmentOf[i]].locate(terms[termOf[i]], (int) held[i]);
      locations[segmentOf[i] * terms.length + termOf[i]] = location;
      lacks[segmentOf[i]] |= location == TermLocation.ABSENT ? 1 : 0;
    }
    for (; cache != null && news != 0; news &= news - 1) {
      int term = Long.numberOfTrailingZeros(news);
      cache.write(terms[term], columns, locations, term, terms.length);
    }
  }

  private void startChains(int[] indexes, int from, int to, int needsAll) {
    makeRoom(dictionaries.length * (to - from));
    int sum = 0;
    for (int segment = 0; segment < dictionaries.length; segment++) {
      if ((lacks[segment] & needsAll) == 0) {
        sum += startChainsIn(segment, indexes, from, to);
      }
    }
    PrefetchBatch.keep(sum);
  }

  /** Drops all chains, and makes room for so many. */
  private void makeRoom(int most) {
    Room room = most <= KEPT_CHAINS ? ROOMS.get() : new Room(most);
    segmentOf = room.segmentOf;
    termOf = room.termOf;
    held = room.held;
    offsets = room.offsets;
    chainCount = 0;
  }

  /** Also loads the entries whose places are known, and returns a sum to keep. */
  private int startChainsIn(int segment, int[] indexes, int from, int to) {
    int count = chainCount;
    int sum = 0;
    for (int i = from; i < to; i++) {
      long location = locations[segment * terms.length + indexes[i]];
      segmentOf[count] = segment;
      termOf[count] = indexes[i];
      count += location == TermLocation.UNKNOWN ? 1 : 0;
      if (TermLocation.entryOffset(location) != 0) {
        sum += memories[segment].get(ValueLayout.JAVA_BYTE, TermLocation.entryOffset(location));
      }
    }
    chainCount = count;
    return sum;
  }

  /** A bit for each of the first terms that is to be looked up in a segment with a column. */
  private long termsWithNews() {
    long news = 0;
    for (int i = 0; i < chainCount && segmentOf[i] < columns.length; i++) {
      if (columns[segmentOf[i]] != TermCache.NO_COLUMN && termOf[i] < Long.SIZE) {
        news |= 1L << termOf[i];
      }
    }
    return news;
  }

  private void findBlocks(int needsAll) {
    for (int i = 0; i < chainCount; i++) {
      offsets[i] = indexOf(i).homeOffset(terms[termOf[i]].hash());
    }
    fetch(BUCKET_BYTES);
    for (int i = 0; i < chainCount; i++) {
      int block = indexOf(i).likelyBlock(terms[termOf[i]].hash());
      int isAbsent = block >>> (Integer.SIZE - 1);
      held[i] = block;
      locations[segmentOf[i] * terms.length + termOf[i]] = isAbsent * TermLocation.ABSENT;
      lacks[segmentOf[i]] |= isAbsent;
    }
    int kept = 0;
    for (int i = 0; i < chainCount; i++) {
      int ends = (int) (held[i] >>> (Long.SIZE - 1)) | (lacks[segmentOf[i]] & needsAll);
      segmentOf[kept] = segmentOf[i];
      termOf[kept] = termOf[i];
      held[kept] = held[i];
      kept += 1 - ends;
    }
    chainCount = kept;
  }

  private void findEntries() {
    for (int i = 0; i < chainCount; i++) {
      offsets[i] = dictionaries[segmentOf[i]].blockStartOffset((int) held[i]);
    }
    fetch(Long.BYTES);
    for (int i = 0; i < chainCount; i++) {
      offsets[i] = dictionaries[segmentOf[i]].blockOffset((int) held[i]);
    }
    fetch(BLOCK_BYTES);
  }

  /** Brings in so many bytes at each offset: two lines' worth at most. */
  private void fetch(int length) {
    int sum = 0;
    for (int i = 0; i < chainCount; i++) {
      MemorySegment memory = memories[segmentOf[i]];
      sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i]);
      if (length > PrefetchBatch.LINE_BYTES) {
        sum += memory.get(ValueLayout.JAVA_BYTE, offsets[i] + length / 2);
      }
      sum +=
          memory.get(ValueLayout.JAVA_BYTE, Math.min(memory.byteSize(), offsets[i] + length) - 1);
    }
    PrefetchBatch.keep(sum);
  }

  private TermIndex indexOf(int chain) {
    return dictionaries[segmentOf[chain]].index();
  }
}
