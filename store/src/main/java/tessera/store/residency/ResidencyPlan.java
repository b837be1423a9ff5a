package tessera.store.residency;

import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import tessera.index.io.Paging.OnDisk;
import tessera.store.memory.MemoryBudget;
import tessera.store.part.PartId;

/**
 * Chooses what stays on the disk, as a pure function. Stored listings go first, and then searched
 * parts, a segment at a time and the largest first.
 *
 * <p>What goes to the disk still needs a cache for its hottest part, so it frees only some of its
 * memory. Hence everything of a kind has gone well before its memory has, and the cache that is
 * left makes better use of that than a few whole segments would.
 */
record ResidencyPlan(Set<PartId> listingsOnDisk, Set<PartId> unloaded, MemoryBudget.Shares shares) {
  /** With so much of them cached, few of the listings that are asked for are missed. */
  private static final double CACHED_SHARE_OF_LISTINGS = 0.25;

  private static final double CACHED_SHARE_OF_SEARCHED = 2.0 / 3;

  /** Listings come back from the disk only with this much to spare, or they might go to and fro. */
  private static final double SLACK_SHARE = 1.0 / 32;

  /** Where a segment's searched part is, the readiest to be left on the disk first. */
  enum Copy {
    GONE_FOR_GOOD,
    ABSENT,
    LOADED,
    /** It is loaded, or will be, whatever the others need. */
    ALWAYS
  }

  /**
   * One segment.
   *
   * @param isPaged whether its stored listings can be left on the disk
   */
  record Need(
      PartId id, long searchedBytes, long storedBytes, Copy copy, boolean isPaged, OnDisk onDisk) {}

  /** Takes the memory that there is for the segments' two parts and their caches. */
  static ResidencyPlan of(List<Need> needs, long roomBytes) {
    long lackingBytes = needs.stream().mapToLong(Need::searchedBytes).sum() - roomBytes;
    Set<PartId> unloaded = chooseUnloaded(needs, lackingBytes);
    Set<PartId> listingsOnDisk = chooseListings(needs, unloaded, -lackingBytes, roomBytes);
    long mappedBytes = 0;
    long listingsOnDiskBytes = 0;
    long unloadedBytes = 0;
    for (Need need : needs) {
      boolean onDisk = listingsOnDisk.contains(need.id);
      mappedBytes += onDisk ? 0 : need.storedBytes;
      listingsOnDiskBytes += onDisk ? need.storedBytes : 0;
      unloadedBytes += unloaded.contains(need.id) ? need.searchedBytes : 0;
    }
    long blockCacheBytes = (long) (CACHED_SHARE_OF_SEARCHED * (double) unloadedBytes);
    return new ResidencyPlan(
        listingsOnDisk,
        unloaded,
        new MemoryBudget.Shares(mappedBytes, listingsOnDiskBytes, unloadedBytes, blockCacheBytes));
  }

  OnDisk onDisk(PartId segment) {
    if (!listingsOnDisk.contains(segment)) {
      return OnDisk.NOTHING;
    }
    return unloaded.contains(segment) ? OnDisk.EVERYTHING : OnDisk.LISTINGS;
  }

  private static Set<PartId> chooseUnloaded(List<Need> needs, long lackingBytes) {
    Set<PartId> unloaded = new HashSet<>();
    double freedBytes = 0;
    for (Need need : largestFirst(needs, Comparator.comparing(Need::copy))) {
      if (need.copy == Copy.GONE_FOR_GOOD
          || (need.copy != Copy.ALWAYS && freedBytes < (double) lackingBytes)) {
        unloaded.add(need.id);
        freedBytes += (1 - CACHED_SHARE_OF_SEARCHED) * (double) need.searchedBytes;
      }
    }
    return unloaded;
  }

  private static Set<PartId> chooseListings(
      List<Need> needs, Set<PartId> unloaded, long spareBytes, long roomBytes) {
    Set<PartId> onDisk = new HashSet<>();
    double lackingBytes =
        (double) needs.stream().mapToLong(Need::storedBytes).sum() - (double) spareBytes;
    for (Need need : largestFirst(needs, Comparator.comparing(Need::onDisk).reversed())) {
      double slackBytes = need.onDisk == OnDisk.NOTHING ? 0 : SLACK_SHARE * (double) roomBytes;
      if (need.isPaged && (unloaded.contains(need.id) || lackingBytes + slackBytes > 0)) {
        onDisk.add(need.id);
        lackingBytes -= (1 - CACHED_SHARE_OF_LISTINGS) * (double) need.storedBytes;
      }
    }
    return onDisk;
  }

  private static List<Need> largestFirst(List<Need> needs, Comparator<Need> before) {
    return needs.stream()
        .sorted(before.thenComparing(Need::searchedBytes, Comparator.reverseOrder()))
        .toList();
  }
}
