package tessera.store.memory;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What takes a store's memory outside the heap, in bytes.
 *
 * @param segments the loaded copies of what is searched
 * @param tables what searches have derived from segments, the words for typos, and codebooks
 * @param journals deletes and patches
 * @param merges their scratch space
 * @param oldSnapshots the first three, for the files that the newest snapshot does not use
 * @param listings the stored listings that are read through the page cache
 */
public record MemoryUse(
    long limit,
    long segments,
    long tables,
    long journals,
    long merges,
    long oldSnapshots,
    long listings,
    long listingCache,
    long blockCache) {
  public static final MemoryUse NONE = new MemoryUse(0, 0, 0, 0, 0, 0, 0, 0, 0);

  /** All of the process's own, which the page cache is not. */
  public long privateBytes() {
    return segments + tables + journals + merges + oldSnapshots + listingCache + blockCache;
  }

  /** Each use, by the name that operators know it by. */
  public Map<String, Long> byName() {
    Map<String, Long> uses = new LinkedHashMap<>();
    uses.put("segments", segments);
    uses.put("tables", tables);
    uses.put("journals", journals);
    uses.put("merges", merges);
    uses.put("old_snapshots", oldSnapshots);
    uses.put("listings", listings);
    uses.put("listing_cache", listingCache);
    uses.put("block_cache", blockCache);
    return uses;
  }
}
