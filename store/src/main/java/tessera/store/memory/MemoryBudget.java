package tessera.store.memory;

import java.lang.foreign.Arena;
import java.util.function.LongConsumer;
import tessera.index.io.BlockCache;
import tessera.index.io.GracePeriods;
import tessera.index.io.ListingCache;

/**
 * The one limit on a store's memory outside the heap. Any thread.
 *
 * <p>Copies of segments and their tables ask first. So do merges, which spill or wait. The journals
 * of the newest snapshot take what they need, and those of old ones leave for the disk. All of
 * those are <i>held</i>. What they leave goes to stored listings in the page cache, and to the two
 * caches of what is on the disk, which shrink as soon as anything else grows.
 */
public final class MemoryBudget {
  /** A segment is small if it takes no more than one part in this many. */
  private static final int SMALL_SHARE = 256;

  /** Each cache gets at least one part in this many. */
  private static final int CACHE_SHARE = 64;

  /** Old snapshots' segments may keep so much, since most second pages are read from them. */
  private static final int RETIRED_SHARE = 32;

  /** Up to here, tables are worth more than the coldest bytes of segments. */
  private static final int TABLES_SHARE = 16;

  /** Beside a cache of blocks, that of listings gets one part in this many of what is spare. */
  private static final int LISTINGS_SHARE = 8;

  /** What one merge may take that it cannot spill. Segments give way to more than half of that. */
  private static final int MERGE_SHARE = 8;

  private static final long LEAST_MERGE_BYTES = 384 << 20;

  private static final long MAX_LISTING_CACHE_BYTES = 64L << 30;

  /**
   * What has been decided for the segments of the newest snapshot.
   *
   * @param mappedBytes the stored listings that are read through the page cache
   * @param listingsOnDiskBytes the others
   * @param unloadedBytes the searched parts that are left to the block cache
   * @param blockCacheBytes the room that is kept for that
   */
  public record Shares(
      long mappedBytes, long listingsOnDiskBytes, long unloadedBytes, long blockCacheBytes) {}

  public final MemoryAccount held = new MemoryAccount(null);
  final MemoryAccount tables = new MemoryAccount(held);
  public final MemoryAccount sharedTables = new MemoryAccount(tables);
  private final MemoryAccount codebooks = new MemoryAccount(sharedTables);
  public final MemoryAccount merges = new MemoryAccount(held);
  final GracePeriods visits = new GracePeriods();
  public final BlockCache blocks = new BlockCache(this::blockCacheLimit);
  public final ListingCache listings;

  private final long limitBytes;
  private volatile Shares shares = new Shares(0, 0, 0, 0);

  public MemoryBudget(long limitBytes) {
    this.limitBytes = limitBytes;
    listings =
        new ListingCache(
            Math.min(limitBytes / 3, MAX_LISTING_CACHE_BYTES), this::listingCacheLimit);
  }

  public long limitBytes() {
    return limitBytes;
  }

  /** What the newest snapshot's segments may take, with their journals, tables and listings. */
  public long roomBytes() {
    long mergingBytes = Math.max(0, merges.bytes() - mergeBytes() / 2);
    return limitBytes
        - cacheFloorBytes() * 2
        - retiredBytes()
        - sharedTables.bytes()
        - mergingBytes;
  }

  /** The most that a merge should need of memory that it cannot do without. */
  public long mergeBytes() {
    return Math.max(limitBytes / MERGE_SHARE, LEAST_MERGE_BYTES);
  }

  /** What could be taken without any stored listing having to leave for the disk. */
  public long unusedBytes() {
    return freeBytes() - shares.mappedBytes;
  }

  /** What old snapshots' segments keep however short memory is. */
  public long retiredBytes() {
    return limitBytes / RETIRED_SHARE;
  }

  /** Every search visits every segment, so those up to this size give most for their memory. */
  public long smallBytes() {
    return limitBytes / SMALL_SHARE;
  }

  public Shares shares() {
    return shares;
  }

  public void share(Shares next) {
    shares = next;
  }

  /** What large segments could still be given, which may be less than nothing. */
  public long freeBytes() {
    return limitBytes - cacheFloorBytes() * 2 - shares.blockCacheBytes - held.bytes();
  }

  /** Whether a segment of this size may be loaded now. */
  public boolean allows(long bytes) {
    return bytes
        <= (bytes <= smallBytes() ? limitBytes - held.bytes() + merges.bytes() : freeBytes());
  }

  /** Whether a cache holds more than it now may. */
  public boolean needsTrimming() {
    return blocks.usedBytes() > blockCacheLimit() || listings.needsTrimming();
  }

  /** Shrinks the caches to what is left for them. It can take a while. */
  public void trim() {
    blocks.trim();
    listings.trim();
  }

  /** Those of the readers of loaded segments. */
  public GracePeriods visits() {
    return visits;
  }

  /** For a table about the whole index. The collector frees it. */
  public Arena newSharedArena() {
    return sharedTables.count(Arena.ofAuto());
  }

  /** Takes the size of all that are held now, which count as tables. On the loop. */
  public void countCodebooks(long bytes) {
    codebooks.set(bytes);
  }

  /** Whether memory may soon be wanted back before its file is closed. */
  boolean isTight() {
    return held.bytes() + shares.unloadedBytes > limitBytes / 2;
  }

  /** Has a segment's copy counted, or returns false. */
  synchronized boolean admit(long bytes, LongConsumer count) {
    boolean allowed = allows(bytes);
    if (allowed) {
      count.accept(bytes);
    }
    return allowed;
  }

  /** Tables go only with their segments, so further ones leave room for journals and listings. */
  boolean allowsTable(long bytes) {
    long shareBytes = limitBytes / TABLES_SHARE;
    return tables.bytes() + bytes <= shareBytes || bytes <= freeBytes() - shareBytes;
  }

  /** Whether the whole index is in memory, and leaves a quarter of it unused. */
  boolean isPlentiful() {
    Shares now = shares;
    return now.listingsOnDiskBytes + now.unloadedBytes == 0 && spareBytes() > limitBytes / 4;
  }

  private long cacheFloorBytes() {
    return limitBytes / CACHE_SHARE;
  }

  private long spareBytes() {
    return limitBytes - held.bytes() - shares.mappedBytes;
  }

  private long listingCacheLimit() {
    Shares now = shares;
    long spare = spareBytes();
    long share = Math.max(spare / LISTINGS_SHARE, spare - now.unloadedBytes - cacheFloorBytes());
    return Math.max(cacheFloorBytes(), Math.min(share, now.listingsOnDiskBytes));
  }

  private long blockCacheLimit() {
    return Math.max(cacheFloorBytes(), spareBytes() - listingCacheLimit());
  }
}
