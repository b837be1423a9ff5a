package tessera.store.read;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentCache;
import tessera.store.manifest.Manifest;
import tessera.store.segment.StoredSegment;

/**
 * A published manifest and its readers. A reader counts itself in and then looks at the flag; the
 * loop sets the flag and then looks at the count. So one of them always sees the other.
 */
public final class SnapshotState {
  /** What reads on any node have shown of the need for a state, from the least to the most. */
  enum Demand {
    NONE,
    /** It was read as the newest, and may have given a cursor. */
    FIRST_PAGE,
    /** It was read later, by an export or from a cursor. */
    FURTHER_PAGE
  }

  /** News of a read of the newest state may take so long to come. */
  private static final Duration NEWS_DELAY = Duration.ofSeconds(1);

  private final Manifest manifest;
  private final IndexView index;
  private final AtomicInteger readers = new AtomicInteger();
  private long publishedNanos;
  private volatile long usedNanos;
  private volatile boolean revoked;
  private Demand demand = Demand.NONE;
  private long readNanos;
  private final long madeNanos;

  SnapshotState(Manifest manifest, long publishedNanos, SegmentCache cache) {
    this.manifest = manifest;
    this.publishedNanos = publishedNanos;
    this.usedNanos = publishedNanos;
    this.madeNanos = publishedNanos;
    this.index =
        new IndexView(
            manifest.schema(),
            manifest.segments().stream().map(StoredSegment::live).toList(),
            manifest.synonyms(),
            manifest.ranking(),
            cache,
            manifest.config().isFromFirstRelease() && !manifest.schema().analysis().isExtended());
  }

  public Manifest manifest() {
    return manifest;
  }

  /** When the kept state before it stopped being the newest. On the loop. */
  public long publishedNanos() {
    return publishedNanos;
  }

  /** Takes the place of the state before it, which is being evicted. */
  void succeed(SnapshotState evicted) {
    publishedNanos = evicted.publishedNanos;
  }

  /** When it was last the newest, or was read. */
  long usedNanos() {
    return usedNanos;
  }

  void markUsed(long nowNanos) {
    usedNanos = nowNanos;
  }

  /** Hears that some node has read it. On the loop. */
  void markRead(long nowNanos) {
    demand = nowNanos - madeNanos > NEWS_DELAY.toNanos() ? Demand.FURTHER_PAGE : Demand.FIRST_PAGE;
    readNanos = nowNanos;
    usedNanos = nowNanos;
  }

  /** Takes over from an earlier state of the same snapshot. */
  void inheritDemand(SnapshotState earlier) {
    demand = earlier.demand;
    readNanos = earlier.readNanos;
  }

  Demand demand(long nowNanos, Duration lease) {
    return nowNanos - readNanos > lease.toNanos() ? Demand.NONE : demand;
  }

  IndexView index() {
    return index;
  }

  boolean tryPin() {
    readers.incrementAndGet();
    if (revoked) {
      unpin();
      return false;
    }
    return true;
  }

  void unpin() {
    readers.decrementAndGet();
  }

  int readers() {
    return readers.get();
  }

  boolean isPinned() {
    return readers() > 0;
  }

  /** Returns whether a reader is still in. */
  boolean revoke() {
    revoked = true;
    return isPinned();
  }

  boolean isRevoked() {
    return revoked;
  }
}
