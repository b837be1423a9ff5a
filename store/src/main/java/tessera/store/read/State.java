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
  private final long publishedNanos;
  private final AtomicInteger readers = new AtomicInteger();
  private volatile boolean revoked;

  State(Manifest manifest, long publishedNanos, Derived derived) {
    this.manifest = manifest;
    this.publishedNanos = publishedNanos;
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

  /** When the state before it stopped being the newest. */
  public long publishedNanos() {
    return publishedNanos;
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
