package tessera.store.upkeep;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import tessera.index.io.CheckedBytes;
import tessera.index.io.Paging.OnDisk;
import tessera.index.schema.Schema;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.Host;
import tessera.store.file.MemoryBudget;
import tessera.store.manifest.Ledger;
import tessera.store.manifest.Manifest;
import tessera.store.read.KeptStates;

/**
 * Keeps a store within its {@link MemoryBudget}, by making a {@link MemoryPlan} and following it.
 */
final class Residence {
  private final Host host;
  private final Ledger ledger;
  private final MemoryBudget budget;
  private final Loader loader;
  private final Unloader unloader;
  private boolean trimming;

  Residence(Host host, Ledger ledger, KeptStates kept) {
    this.host = host;
    this.ledger = ledger;
    this.budget = host.directory().memoryBudget();
    this.loader = new Loader(host);
    this.unloader = new Unloader(host, kept);
  }

  /** Call it a few times a second. */
  void review() {
    Manifest manifest = ledger.committed();
    List<Edition> segments = manifest.allSegments().stream().map(Edition::inUse).toList();
    List<Edition> nextEditions = nextEditions(manifest);
    MemoryPlan plan =
        MemoryPlan.of(segments.stream().map(this::needOf).toList(), room(segments, nextEditions));
    budget.share(plan.shares());

    List<Edition> awaited = new ArrayList<>();
    List<Edition> mapped = new ArrayList<>();
    Set<CheckedBytes> unwanted = new HashSet<>();
    for (Edition segment : segments) {
      CheckedBytes bytes = segment.bytes();
      OnDisk onDisk = plan.onDisk(segment.id());
      bytes.paging().leaveOnDisk(onDisk);
      if (onDisk == OnDisk.NOTHING && bytes.paging().mayBeOnDisk()) {
        mapped.add(segment);
      }
      if (plan.unloaded().contains(segment.id())) {
        unwanted.add(bytes);
      } else if (!bytes.isLoaded()) {
        awaited.add(segment);
      }
    }
    // Unloading a segment waits for its loading, which the loop must not.
    unwanted.removeIf(bytes -> !bytes.isLoaded() || loader.atWork().contains(bytes));
    unloader.consider(inUse(nextEditions), unwanted, memoryToLoad(awaited));
    loader.load(awaited.isEmpty() ? nextEditions : awaited);
    loader.warm(mapped);
    trimCaches();
  }

  /** Whether it has once loaded all that there was room for. Any thread. */
  boolean hasCaughtUp() {
    return loader.hasCaughtUp();
  }

  void stop() {
    loader.stop();
  }

  /** These are loaded ahead, or a new field would leave every node with nothing loaded at once. */
  private static List<Edition> nextEditions(Manifest manifest) {
    Schema next = manifest.isReadable() ? manifest.nextSchema() : null;
    return next == null
        ? List.of()
        : manifest.segments().stream()
            .filter(segment -> segment.hasEdition(next))
            .map(
                segment -> Edition.of(segment, Objects.requireNonNull(segment.editions()).second()))
            .toList();
  }

  private long room(List<Edition> segments, List<Edition> nextEditions) {
    long roomBytes = budget.roomBytes();
    for (DataFile file : segments.stream().map(Edition::file).distinct().toList()) {
      roomBytes -= file.memory().journalBytes() + file.memory().tableBytes();
    }
    for (Edition edition : nextEditions) {
      roomBytes -= edition.bytes().hasMemory() ? edition.bytes().loadedBytes() : 0;
    }
    return roomBytes;
  }

  private MemoryPlan.Need needOf(Edition segment) {
    CheckedBytes bytes = segment.bytes();
    return new MemoryPlan.Need(
        segment.id(),
        bytes.loadedBytes(),
        bytes.storedBytes(),
        copyOf(bytes),
        bytes.paging().mayBeOnDisk(),
        bytes.paging().onDisk());
  }

  private MemoryPlan.Copy copyOf(CheckedBytes bytes) {
    if (bytes.wasUnloaded()) {
      return MemoryPlan.Copy.GONE_FOR_GOOD;
    }
    if (bytes.loadedBytes() <= budget.smallBytes()) {
      return MemoryPlan.Copy.ALWAYS;
    }
    return bytes.hasMemory() ? MemoryPlan.Copy.LOADED : MemoryPlan.Copy.ABSENT;
  }

  private Set<CheckedBytes> inUse(List<Edition> nextEditions) {
    Set<CheckedBytes> inUse = new HashSet<>(loader.atWork());
    nextEditions.forEach(edition -> inUse.add(edition.bytes()));
    for (Manifest manifest : List.of(ledger.committed(), ledger.staged())) {
      manifest.allSegments().forEach(segment -> inUse.add(segment.bytes()));
    }
    return inUse;
  }

  private static long memoryToLoad(List<Edition> segments) {
    return segments.stream()
        .map(Edition::bytes)
        .mapToLong(bytes -> bytes.hasMemory() ? 0 : bytes.loadedBytes())
        .sum();
  }

  private void trimCaches() {
    if (!trimming && budget.needsTrimming()) {
      trimming = true;
      host.jobs().runOrDie(Lane.UPKEEP, List.of(), budget::trim, () -> trimming = false);
    }
  }
}
