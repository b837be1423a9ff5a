package tessera.index.io;

/**
 * Where a store keeps a segment, and what the store's segments share.
 *
 * @param offset at which the segment starts in its file
 * @param visits those of the readers of loaded segments
 * @param tables gives the memory for what is derived from the segment while it is not loaded
 */
public record SegmentStorage(
    DiskRead.File file,
    long offset,
    GracePeriods visits,
    ListingCache listings,
    CheckedBytes.Memory tables) {}
