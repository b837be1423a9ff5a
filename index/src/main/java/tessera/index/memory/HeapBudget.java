package tessera.index.memory;

import tessera.index.listing.OperationReader;

/**
 * Every limit that follows the size of the heap. They stand together because they share one heap,
 * and so must be checked against each other.
 */
public record HeapBudget(long heapBytes) {
  public static final HeapBudget OF_THIS_JVM = new HeapBudget(Runtime.getRuntime().maxMemory());

  /** The most that a connection and its request hold of the heap outside the other budgets. */
  public static final long BYTES_PER_CONNECTION = 48 << 10;

  /** What a search may allocate without being counted. A shopper's takes a tenth of it. */
  public static final long UNCOUNTED_SEARCH_BYTES = 256 << 10;

  /** The largest answer of a search, and the listing that takes it past that. */
  public static final int LARGEST_ANSWER_BYTES = 68 << 20;

  /** How often a listing's bytes stand on the heap at once, on their way into a log record. */
  public static final int BUILD_COPIES = 5;

  public int connections() {
    return Math.clamp(heapBytes >> 18, 1000, 10_000);
  }

  /** So many need no room in the {@link HeapPool}. */
  public int assuredConnections() {
    return connections() / 4;
  }

  /** The size of the {@link HeapPool}. The largest answer always fits. */
  public long poolBytes() {
    return Math.max(heapBytes / 2, 192 << 20);
  }

  /** The rest is kept for small requests. */
  public long poolBytesForLarge() {
    return poolBytes() / 16 * 15;
  }

  /**
   * The most that one batch is charged beside its body: its indexing, and its lines and filters.
   */
  public long batchBytes() {
    return heapBytes / 8 * 3;
  }

  /** All large request bodies that are not yet answered. The largest batch always fits. */
  public int bodyBytes() {
    return Math.clamp(heapBytes / 8, OperationReader.MAX_BATCH_BYTES, 1 << 30);
  }

  /** The most threads that parse batches. Analysing one listing can take 80 MiB. */
  public int parserThreads() {
    return Math.clamp(heapBytes >> 29, 2, Integer.MAX_VALUE);
  }

  /** What indexing one batch may take. */
  public long indexingBytes() {
    return heapBytes / 3;
  }

  /** The most bytes of listings that one batch may change, since short patches can rewrite them. */
  public long changedListingBytes() {
    return Math.min(128 << 20, indexingBytes() / BUILD_COPIES);
  }

  /**
   * The most listings that the filters of one batch may select. Past the cap, applying its record
   * would hold up every node's loop for too long.
   */
  public int selectedListings() {
    return (int) Math.min(4_000_000, heapBytes / 512);
  }

  /** What building one run may take while a segment is indexed anew: some 8 MiB of prose. */
  public long reindexingRunBytes() {
    return Math.min(128 << 20, heapBytes / 32);
  }

  /** The most threads of a pool of searches. A facet of many values takes 150 MiB. */
  public int searchThreads() {
    return Math.clamp(heapBytes >> 30, 2, Integer.MAX_VALUE);
  }

  /** The most threads that wait for the disk. */
  public int diskThreads() {
    return Math.clamp(heapBytes >> 24, 16, 128);
  }

  /** What running searches and exports are sure of. They may borrow more while it is free. */
  public long searchBytes() {
    return heapBytes / 16;
  }

  /** The table of where recent terms are. It lies off the heap, but is sized with it. */
  public long termCacheBytes() {
    return Math.min(32 << 20, heapBytes / 32);
  }

  /** The typed words whose typos are kept, in under 1 KiB each. It is a power of two. */
  public int cachedTypoWords() {
    return Integer.highestOneBit(Math.clamp(heapBytes >> 17, 1, 1 << 17));
  }

  /** The matches of recent queries. They lie off the heap, with half as much for words. */
  public long matchCacheBytes() {
    return Math.min(4L << 30, 2 * cacheBytes());
  }

  /** The distinct values in a facets' table. A node shares one, and a search may need its own. */
  public long facetValues() {
    return Math.min(2_000_000, heapBytes / 1024);
  }

  /** The bytes of those values. */
  public long facetBytes() {
    return Math.min(64 << 20, heapBytes / 32);
  }

  /** The exact counts that are kept for later searches. */
  public long keptCountsBytes() {
    return Math.min(64 << 20, cacheBytes());
  }

  /** What only old snapshots hold. Past the cap, choosing which to give up would stall the loop. */
  public long snapshotBytes() {
    return Math.min(512 << 20, heapBytes / 8);
  }

  /**
   * The recipes by which recent merges are shipped: some fifteen bytes for each of their listings.
   */
  public long recipeBytes() {
    return cacheBytes();
  }

  /**
   * The words that typos are looked for in. They lie off the heap, and a large index allows more.
   */
  public long knownWordsBytes() {
    return heapBytes / 32;
  }

  /** What does not follow the heap takes more of a small one. */
  private long cacheBytes() {
    return heapBytes < 1 << 30 ? heapBytes / 64 : heapBytes / 32;
  }

  /** For what stored listings were found to say of phrases and of words by field. */
  public long textVerdictBytes() {
    return Math.min(32 << 20, heapBytes / 128);
  }
}
