package tessera.store.residency;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import tessera.index.io.CheckedBytes;
import tessera.index.io.Paging.OnDisk;
import tessera.index.schema.Schema;
import tessera.index.vector.Codebook;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.memory.MemoryBudget;
import tessera.store.read.SnapshotRegistry;

/**
 * Keeps a store within its {@link MemoryBudget}, by making a {@link ResidencyPlan} and following
 * it.
 */
public final class SegmentResidency {
  private static final long LEAST_LOG_JOURNAL_BYTES = 16 << 20;

  private final StoreContext context;
  private final ManifestLog manifestLog;
  private final SnapshotRegistry kept;
  private final MemoryBudget budget;
  private final SegmentLoader loader;
  private final PublishedFiles published;
  private final SegmentUnloader unloader;
  private final JournalSwapper swapper;
  private boolean trimming;

  public SegmentResidency(StoreContext context, ManifestLog manifestLog, SnapshotRegistry kept) {
    this.context = context;
    this.manifestLog = manifestLog;
    this.kept = kept;
    this.budget = context.directory().memoryBudget();
    this.loader = new SegmentLoader(context);
    this.published = new PublishedFiles(kept);
    this.unloader = new SegmentUnloader(context, published);
    this.swapper = new JournalSwapper(context, kept);
  }

  /** Call it a few times a second. */
  public void review() {
    budget.countCodebooks(codebookBytes());
    Manifest manifest = manifestLog.committed();
    List<SegmentEdition> segments =
        manifest.allSegments().stream().map(SegmentEdition::inUse).toList();
    List<SegmentEdition> nextEditions = nextEditions(manifest);
    ResidencyPlan plan =
        ResidencyPlan.of(
            segments.stream().map(this::needOf).toList(), room(segments, nextEditions));
    budget.share(plan.shares());

    List<SegmentEdition> awaited = new ArrayList<>();
    List<SegmentEdition> mapped = new ArrayList<>();
    Set<CheckedBytes> unwanted = new HashSet<>();
    for (SegmentEdition segment : segments) {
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
    leaveLogFileWithLargeJournals();
    published.refresh();
    unloader.consider(inUse(nextEditions), unwanted, memoryToLoad(awaited));
    swapper.consider(retiredFiles(), memoryToLoad(awaited));
    loader.load(awaited.isEmpty() ? nextEditions : awaited);
    loader.warm(mapped);
    loader.derive(manifest.segments());
    trimCaches();
  }

  /** Whether it has once loaded all that there was room for. Any thread. */
  public boolean hasCaughtUp() {
    return loader.hasCaughtUp();
  }

  /** Whether old snapshots must go, since their journals fit neither in memory nor on the disk. */
  public boolean isOverdrawn() {
    return swapper.isOverdrawn();
  }

  /** Whether some old snapshot needs journals that were damaged on the disk. */
  public boolean hasLostJournals() {
    return context.directory().filesWithMemory().stream()
        .anyMatch(file -> file.memory().journals().isLost() && published.isInAState(file));
  }

  public void stop() {
    loader.stop();
    swapper.stop();
  }

  /**
   * The journals of a log file's segments leave memory together, and with many numeric fields they
   * can be a hundred times its size.
   */
  private void leaveLogFileWithLargeJournals() {
    long mostBytes = Math.max(LEAST_LOG_JOURNAL_BYTES, budget.smallBytes());
    if (manifestLog.log().files().getLast().journalBytes() > mostBytes) {
      manifestLog.log().leaveFileOver(0);
    }
  }

  /** The log's last file may be given more segments at any time. */
  private List<DataFile> retiredFiles() {
    Set<DataFile> inUse = new HashSet<>();
    for (Manifest manifest : List.of(manifestLog.committed(), manifestLog.staged())) {
      manifest.allSegments().forEach(segment -> inUse.add(segment.extent().file()));
    }
    inUse.add(manifestLog.log().files().getLast());
    return context.directory().filesWithMemory().stream()
        .filter(file -> published.contains(file) && !inUse.contains(file))
        .toList();
  }

  /** The oldest snapshot has what a change has replaced, for as long as any snapshot has it. */
  private long codebookBytes() {
    return Stream.concat(
            kept.oldest().stream(), Stream.of(manifestLog.committed(), manifestLog.staged()))
        .filter(Manifest::isReadable)
        .flatMap(manifest -> Stream.of(manifest.schema(), manifest.nextSchema()))
        .filter(Objects::nonNull)
        .flatMap(schema -> schema.codebooks().stream())
        .distinct()
        .mapToLong(Codebook::offHeapBytes)
        .sum();
  }

  /** These are loaded ahead, or a new field would leave every node with nothing loaded at once. */
  private static List<SegmentEdition> nextEditions(Manifest manifest) {
    Schema next = manifest.isReadable() ? manifest.nextSchema() : null;
    return next == null
        ? List.of()
        : manifest.segments().stream()
            .filter(segment -> segment.hasEdition(next))
            .map(
                segment ->
                    SegmentEdition.of(segment, Objects.requireNonNull(segment.editions()).second()))
            .toList();
  }

  private long room(List<SegmentEdition> segments, List<SegmentEdition> nextEditions) {
    long roomBytes = budget.roomBytes();
    for (DataFile file : segments.stream().map(SegmentEdition::file).distinct().toList()) {
      roomBytes -= file.memory().journalBytes() + file.memory().tableBytes();
    }
    for (SegmentEdition edition : nextEditions) {
      roomBytes -= edition.bytes().hasMemory() ? edition.bytes().loadedBytes() : 0;
    }
    return roomBytes;
  }

  private ResidencyPlan.Need needOf(SegmentEdition segment) {
    CheckedBytes bytes = segment.bytes();
    return new ResidencyPlan.Need(
        segment.id(),
        bytes.loadedBytes(),
        bytes.storedBytes(),
        copyOf(bytes),
        bytes.paging().mayBeOnDisk(),
        bytes.paging().onDisk());
  }

  private ResidencyPlan.Copy copyOf(CheckedBytes bytes) {
    if (bytes.wasUnloaded()) {
      return ResidencyPlan.Copy.GONE_FOR_GOOD;
    }
    if (bytes.loadedBytes() <= budget.smallBytes()) {
      return ResidencyPlan.Copy.ALWAYS;
    }
    return bytes.hasMemory() ? ResidencyPlan.Copy.LOADED : ResidencyPlan.Copy.ABSENT;
  }

  private Set<CheckedBytes> inUse(List<SegmentEdition> nextEditions) {
    Set<CheckedBytes> inUse = new HashSet<>(loader.atWork());
    nextEditions.forEach(edition -> inUse.add(edition.bytes()));
    for (Manifest manifest : List.of(manifestLog.committed(), manifestLog.staged())) {
      manifest.allSegments().forEach(segment -> inUse.add(segment.bytes()));
    }
    return inUse;
  }

  private static long memoryToLoad(List<SegmentEdition> segments) {
    return segments.stream()
        .map(SegmentEdition::bytes)
        .mapToLong(bytes -> bytes.hasMemory() ? 0 : bytes.loadedBytes())
        .sum();
  }

  private void trimCaches() {
    if (!trimming && budget.needsTrimming()) {
      trimming = true;
      context.jobs().runOrDie(Lane.MAINTENANCE, List.of(), budget::trim, () -> trimming = false);
    }
  }
}
