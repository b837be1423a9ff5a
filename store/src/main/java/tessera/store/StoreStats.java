package tessera.store;

/**
 * A store's figures.
 *
 * @param merges installed since this process started
 * @param pinnedBytes files that only older snapshots need, or that wait for a checkpoint
 * @param shortOfDisk whether it would take only deletes, as a primary
 * @param mergeDebt the parts that merges are behind by, if it leads its group
 */
public record StoreStats(
    long snapshot,
    long oldestSnapshot,
    long listings,
    int segments,
    long merges,
    long diskBytes,
    long pinnedBytes,
    long freeBytes,
    boolean shortOfDisk,
    long versionBytes,
    long versionFloor,
    int mergeDebt) {}
