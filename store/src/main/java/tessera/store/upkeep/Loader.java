package tessera.store.upkeep;

import java.util.List;
import tessera.index.io.CheckedBytes;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Host;
import tessera.store.manifest.Manifest;
import tessera.store.part.StoredSegment;

/**
 * Loads the segments that were not loaded as they arrived: those that the node started with, and
 * those for which there was no memory at the time. Until then they are read through the block
 * cache.
 */
final class Loader {
  private final Host host;
  private boolean loading;
  private boolean stopped;
  private volatile boolean caughtUp;

  Loader(Host host) {
    this.host = host;
  }

  /** Starts on those of a manifest that there is room for, unless it is still at work. */
  void consider(Manifest manifest) {
    List<StoredSegment> all = manifest.allSegments();
    host.directory()
        .copyBudget()
        .expect(all.stream().mapToLong(segment -> bytesOf(segment).loadedBytes()).sum());
    List<StoredSegment> wanted = all.stream().filter(this::isWanted).toList();
    if (!loading && wanted.isEmpty()) {
      caughtUp = true;
    }
    if (loading || wanted.isEmpty()) {
      return;
    }
    loading = true;
    host.jobs()
        .run(
            Lane.UPKEEP,
            wanted.stream().map(segment -> segment.extent().file()).toList(),
            // Every search visits every segment, so the smallest give most for their memory.
            () -> wanted.reversed().stream().map(StoredSegment::load).toList(),
            _ -> {
              loading = false;
              caughtUp = true;
            },
            failure -> {
              loading = false;
              if (!stopped) {
                host.absorb(failure);
              }
            });
  }

  /** Whether it has once loaded all that there was room for. Any thread. */
  boolean hasCaughtUp() {
    return caughtUp;
  }

  void stop() {
    stopped = true;
  }

  private boolean isWanted(StoredSegment segment) {
    CheckedBytes bytes = bytesOf(segment);
    return !bytes.isLoaded() && host.directory().copyBudget().allows(bytes.loadedBytes());
  }

  private static CheckedBytes bytesOf(StoredSegment segment) {
    return segment.live().segment().bytes();
  }
}
