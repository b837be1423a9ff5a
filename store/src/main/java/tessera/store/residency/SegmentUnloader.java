package tessera.store.residency;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tessera.index.io.CheckedBytes;
import tessera.store.context.StoreContext;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.memory.LoadedCopies;
import tessera.store.memory.MemoryBudget;

/**
 * Takes memory back from loaded segments: first from the <i>retired</i> ones, which only old
 * snapshots use. They can all still be read, more slowly. A copy is freed once its readers have
 * left.
 */
final class SegmentUnloader {
  /** An edition that has been replaced shares its file with the next, and would stay for ever. */
  private static final Duration LONGEST_RETIREMENT = Duration.ofMinutes(5);

  private record Loaded(DataFile file, LoadedCopies copies) {}

  private final StoreContext context;
  private final MemoryBudget budget;
  private final PublishedFiles published;

  private final Map<Loaded, Long> retiredAtNanos = new HashMap<>();

  /** Those that have been unloaded and not yet freed, each with the mark of its last readers. */
  private final Map<Loaded, Long> leaving = new HashMap<>();

  private final Set<Loaded> beingFreed = new HashSet<>();

  SegmentUnloader(StoreContext context, PublishedFiles published) {
    this.context = context;
    this.budget = context.directory().memoryBudget();
    this.published = published;
  }

  /**
   * @param inUse the segments that the newest state has, or that a later one will
   * @param unwanted those of them that are to be left on the disk
   * @param awaitedBytes what the others still need in order to load
   */
  void consider(Set<CheckedBytes> inUse, Set<CheckedBytes> unwanted, long awaitedBytes) {
    List<Loaded> all = new ArrayList<>();
    for (DataFile file : context.directory().filesWithMemory()) {
      file.memory().separateCopies().forEach(copies -> all.add(new Loaded(file, copies)));
    }
    leaving.keySet().retainAll(new HashSet<>(all));
    all.stream().filter(leaving::containsKey).forEach(this::freeIfLeft);
    all.removeIf(leaving::containsKey);
    all.stream()
        .filter(each -> !Collections.disjoint(unwanted, each.copies.members()))
        .forEach(this::unload);
    long leavingBytes = leaving.keySet().stream().mapToLong(each -> each.copies.sizeBytes()).sum();
    long lackingBytes = awaitedBytes - budget.freeBytes() - leavingBytes;
    unloadRetired(retired(all, inUse), lackingBytes);
  }

  /** Oldest first. */
  private List<Loaded> retired(List<Loaded> all, Set<CheckedBytes> inUse) {
    List<Loaded> retired = new ArrayList<>(all);
    retired.removeIf(each -> !Collections.disjoint(inUse, each.copies.members()));
    retired.removeIf(each -> !published.contains(each.file));
    retiredAtNanos.keySet().retainAll(new HashSet<>(retired));
    retired.sort(Comparator.comparingLong(this::retiredAtNanos));
    return retired;
  }

  /** A file that no state has any more stays until the next checkpoint, which may be minutes. */
  private void unloadRetired(List<Loaded> oldestFirst, long lackingBytes) {
    long retiredBytes = oldestFirst.stream().mapToLong(each -> each.copies.sizeBytes()).sum();
    long dueBytes = Math.min(lackingBytes, retiredBytes - budget.retiredBytes());
    for (Loaded each : oldestFirst) {
      long ageNanos = context.jobs().nanos() - retiredAtNanos(each);
      if (dueBytes > 0
          || ageNanos > LONGEST_RETIREMENT.toNanos()
          || !published.isInAState(each.file)) {
        dueBytes -= each.copies.sizeBytes();
        unload(each);
      }
    }
  }

  private long retiredAtNanos(Loaded retired) {
    return retiredAtNanos.computeIfAbsent(retired, _ -> context.jobs().nanos());
  }

  private void unload(Loaded loaded) {
    loaded.file.memory().unload(loaded.copies);
    leaving.put(loaded, budget.visits().mark());
  }

  private void freeIfLeft(Loaded unloaded) {
    List<CheckedBytes> members = unloaded.copies.members();
    if (budget.visits().haveEnded(leaving.getOrDefault(unloaded, Long.MAX_VALUE))
        && members.stream().noneMatch(CheckedBytes::isHeld)
        && beingFreed.add(unloaded)) {
      members.forEach(CheckedBytes::forgetCopy);
      context
          .jobs()
          .runOrDie(
              Lane.MAINTENANCE,
              List.of(unloaded.file),
              () -> unloaded.file.memory().free(unloaded.copies),
              () -> beingFreed.remove(unloaded));
    }
  }
}
