package tessera.store.space;

/**
 * What a store takes on its disk and could still take, measured at one moment.
 *
 * @param logBytes what its log files take. Each node ends them at records of its own, and keeps a
 *     whole file for one small part, so the same state takes more room on one than on another.
 * @param droppedBytes the part of that which holds dropped records, and which no other store needs
 */
public record DiskCapacity(long totalBytes, long logBytes, long droppedBytes) {
  /** How much another store may take in all, if this one is to hold the same. */
  public long forLikeOf(DiskCapacity other) {
    return totalBytes
        + other.droppedBytes
        - Math.max(0, logBytes - (other.logBytes - other.droppedBytes));
  }
}
