package tessera.store.upkeep;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CorruptDataException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Host;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.part.StoredSegment;

/**
 * Loads the segments that were not loaded as they arrived: those that the node started with, and
 * those for which there was no memory at the time. Until then they are read through the block
 * cache.
 */
final class Loader {
  /** A try reads the segment as far as its damage, which may be gigabytes. */
  private static final Duration RETRY = Duration.ofSeconds(5);

  private record Failure(PartId segment, CorruptDataException damage) {}

  private final Host host;
  private final Map<PartId, Long> failedAtNanos = new HashMap<>();
  private boolean loading;
  private boolean stopped;
  private volatile boolean caughtUp;

  Loader(Host host) {
    this.host = host;
  }

  /** Starts on those of a manifest that there is room for, unless it is still at work. */
  void consider(Manifest manifest) {
    failedAtNanos.values().removeIf(nanos -> host.jobs().nanos() - nanos >= RETRY.toNanos());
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
            () -> loadAll(wanted.reversed()),
            failures -> {
              loading = false;
              caughtUp = true;
              if (!stopped) {
                failures.forEach(this::setAside);
              }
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

  /** Goes on past a damaged segment. */
  private static List<Failure> loadAll(List<StoredSegment> segments) {
    List<Failure> failures = new ArrayList<>();
    for (StoredSegment segment : segments) {
      try {
        segment.load();
      } catch (CorruptDataException damage) {
        failures.add(new Failure(segment.id(), damage));
      }
    }
    return failures;
  }

  private void setAside(Failure failure) {
    failedAtNanos.put(failure.segment(), host.jobs().nanos());
    host.absorb(failure.damage());
  }

  private boolean isWanted(StoredSegment segment) {
    CheckedBytes bytes = bytesOf(segment);
    return !bytes.isLoaded()
        && !failedAtNanos.containsKey(segment.id())
        && (bytes.hasMemory() || host.directory().copyBudget().allows(bytes.loadedBytes()));
  }

  private static CheckedBytes bytesOf(StoredSegment segment) {
    return segment.live().segment().bytes();
  }
}
