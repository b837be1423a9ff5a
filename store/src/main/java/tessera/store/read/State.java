package tessera.store.read;

import java.util.concurrent.atomic.AtomicInteger;
import tessera.index.segment.Derived;
import tessera.index.segment.IndexView;
import tessera.store.manifest.Manifest;
import tessera.store.part.StoredSegment;

/**
 * A published manifest and its readers. A reader counts itself in and then looks at the flag; the
 * loop sets the flag and then looks at the count. So one of them always sees the other.
 */
public final class State {
  private final Manifest manifest;
  private final IndexView index;
  private final AtomicInteger readers = new AtomicInteger();
  private long publishedNanos;
  private volatile long usedNanos;
  private volatile boolean revoked;

  State(Manifest manifest, long publishedNanos, Derived derived) {
    this.manifest = manifest;
    this.publishedNanos = publishedNanos;
    this.usedNanos = publishedNanos;
    this.index =
        new IndexView(
            manifest.schema(),
            manifest.segments().stream().map(StoredSegment::live).toList(),
            manifest.synonyms(),
            derived);
  }

  public Manifest manifest() {
    return manifest;
  }

  /** When the kept state before it stopped being the newest. On the loop. */
  public long publishedNanos() {
    return publishedNanos;
  }

  /** Takes the place of the state before it, which is being evicted. */
  void succeed(State evicted) {
    publishedNanos = evicted.publishedNanos;
  }

  /** When it was last the newest, or was read. */
  long usedNanos() {
    return usedNanos;
  }

  void markUsed(long nowNanos) {
    usedNanos = nowNanos;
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
