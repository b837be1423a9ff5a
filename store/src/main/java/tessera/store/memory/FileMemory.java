package tessera.store.memory;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.DiskRead;
import tessera.index.io.SegmentStorage;
import tessera.index.io.SwappableArena;

/**
 * The memory that the segments of one file take. Any thread.
 *
 * <p>Closing an arena stops every thread for a moment, so most copies lie in the file's own, and go
 * when it does. Only those whose memory may be wanted sooner get another: each large segment, and
 * while memory is tight, a file's small ones together.
 */
public final class FileMemory {
  private final MemoryBudget budget;
  private final DiskRead.File file;
  private final Arena arena;
  private final Supplier<Arena> newArena;
  private final MemoryAccount journalBytes;
  private final SwappableArena journals;
  private final LoadedCopies lasting;

  // These are guarded by this object.
  private final List<LoadedCopies> separate = new ArrayList<>();
  private @Nullable LoadedCopies ofSmall;

  public FileMemory(
      MemoryBudget budget, DiskRead.File file, Arena arena, Supplier<Arena> newArena) {
    this.budget = budget;
    this.file = file;
    this.arena = arena;
    this.newArena = newArena;
    journalBytes = new MemoryAccount(budget.held);
    journals = journalBytes.countSwappable(arena);
    lasting = new LoadedCopies(budget, arena);
  }

  /** For deletes and patches. It lasts as long as the mapping. */
  public SwappableArena journals() {
    return journals;
  }

  /** Makes this the home of a segment that starts at an offset of the file. */
  public void settle(CheckedBytes segment, long offset) {
    segment
        .paging()
        .settleIn(new SegmentStorage(file, offset, budget.visits, budget.listings, lasting));
  }

  /** Has a segment's blocks cached whenever it is not loaded. */
  public void cache(CheckedBytes segment) {
    segment.cacheIn(budget.blocks, arena);
  }

  /** See {@link CheckedBytes#load}. The file must be leased, unless this is the loop. */
  public void load(CheckedBytes segment, boolean onAllCores) {
    if (segment.hasMemory() || budget.allows(segment.loadedBytes())) {
      segment.load(copiesFor(segment), onAllCores);
    }
  }

  /** The copies that can be {@linkplain #unload unloaded}, or are on their way out. */
  public synchronized List<LoadedCopies> separateCopies() {
    return List.copyOf(separate);
  }

  /** See {@link CheckedBytes#unload}. */
  public void unload(LoadedCopies copies) {
    synchronized (this) {
      ofSmall = copies.equals(ofSmall) ? null : ofSmall;
    }
    copies.members().forEach(CheckedBytes::unload);
  }

  /** Frees copies that have been unloaded and forgotten. It can take a while. */
  public void free(LoadedCopies copies) {
    copies.close();
    synchronized (this) {
      separate.remove(copies);
    }
  }

  public long journalBytes() {
    return journalBytes.bytes();
  }

  public long segmentBytes() {
    return all().mapToLong(LoadedCopies::segmentBytes).sum();
  }

  public long tableBytes() {
    return all().mapToLong(LoadedCopies::tableBytes).sum();
  }

  /** Frees all that does not lie in the file's own arena, which is about to close. */
  public void close() {
    budget.blocks.forget(arena);
    separateCopies().forEach(this::free);
  }

  private Stream<LoadedCopies> all() {
    return Stream.concat(Stream.of(lasting), separateCopies().stream());
  }

  private synchronized LoadedCopies copiesFor(CheckedBytes segment) {
    LoadedCopies copies;
    if (segment.loadedBytes() > budget.smallBytes()) {
      copies =
          separate.stream()
              .filter(earlier -> earlier.members().contains(segment))
              .findFirst()
              .orElseGet(this::newSeparate);
    } else {
      ofSmall = ofSmall != null ? ofSmall : budget.isTight() ? newSeparate() : lasting;
      copies = ofSmall;
    }
    if (!copies.equals(lasting)) {
      copies.add(segment);
    }
    return copies;
  }

  private LoadedCopies newSeparate() {
    separate.add(new LoadedCopies(budget, newArena.get()));
    return separate.getLast();
  }
}
