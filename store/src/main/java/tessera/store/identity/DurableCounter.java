package tessera.store.identity;

import java.util.List;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;
import tessera.store.file.BadSectors;
import tessera.store.file.FileSyncer;
import tessera.store.file.HeaderFormat;

/**
 * A number that only rises within one scope, such as a cluster or an epoch, and is 0 in any other.
 * It lies twice in the file {@code identity}. Any thread may read it, and one at a time raise it.
 */
final class DurableCounter {
  private record Count(long scope, long value) {}

  private final Disk.File file;
  private final FileSyncer syncer;
  private final HeaderFormat format;
  private final List<Integer> offsets;
  private volatile Count count = new Count(0, 0);

  DurableCounter(
      Disk.File file, FileSyncer syncer, HeaderFormat format, List<Integer> offsets, long scope) {
    this.file = file;
    this.syncer = syncer;
    this.format = format;
    this.offsets = offsets;
    // Writing it back repairs a bad copy, and saves what a kill or a failed sync left cached.
    offsets.stream()
        .flatMap(offset -> format.decodeAt(file, offset).stream())
        .filter(found -> found[0] == scope)
        .mapToLong(found -> found[1])
        .max()
        .ifPresent(found -> writeBack(scope, found));
  }

  private void writeBack(long scope, long found) {
    try {
      raise(scope, found);
    } catch (DiskFullException full) {
      // The other copy never had room. This one stands, and the node must start to free some.
      syncer.run();
      count = new Count(scope, found);
    }
  }

  long valueIn(long scope) {
    Count now = count;
    return now.scope == scope ? now.value : 0;
  }

  /** Durably, unless it is as high. */
  void raise(long scope, long value) {
    if (value > valueIn(scope)) {
      for (int offset : offsets) {
        BadSectors.overwrite(file, offset, format.encode(scope, value));
        syncer.run();
      }
      count = new Count(scope, value);
    }
  }
}
