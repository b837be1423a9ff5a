package tessera.store.memory;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CheckedBytes;
import tessera.index.io.CountedArena;
import tessera.index.io.HugePages;

/** The loaded copies of some segments of one file, with their tables, in one arena. Any thread. */
public final class LoadedCopies implements CheckedBytes.Memory {
  private final MemoryBudget budget;
  private final MemoryAccount segmentBytes;
  private final MemoryAccount tableBytes;
  private final CountedArena segments;
  private final CountedArena tables;

  /** Noted only if the arena is not the file's own, so that they can be unloaded. */
  private final Set<CheckedBytes> members = new LinkedHashSet<>();

  LoadedCopies(MemoryBudget budget, Arena arena) {
    this.budget = budget;
    segmentBytes = new MemoryAccount(budget.held);
    tableBytes = new MemoryAccount(budget.tables);
    segments = segmentBytes.count(arena);
    tables = tableBytes.count(arena);
  }

  @Override
  public @Nullable MemorySegment take(long sizeBytes, long costBytes) {
    if (!budget.admit(costBytes, segments.taken())) {
      return null;
    }
    if (costBytes > budget.smallBytes()) {
      budget.trim();
    }
    return HugePages.allocate(sizeBytes, segments.inner());
  }

  @Override
  public @Nullable MemorySegment takeForTable(long sizeBytes) {
    return budget.allowsTable(sizeBytes) ? HugePages.allocate(sizeBytes, tables) : null;
  }

  @Override
  public boolean isPlentiful() {
    return budget.isPlentiful();
  }

  public synchronized List<CheckedBytes> members() {
    return List.copyOf(members);
  }

  public long sizeBytes() {
    return segmentBytes() + tableBytes();
  }

  long segmentBytes() {
    return segmentBytes.bytes();
  }

  long tableBytes() {
    return tableBytes.bytes();
  }

  synchronized void add(CheckedBytes member) {
    members.add(member);
  }

  /** Closing a shared arena is slow. Safe to repeat. */
  synchronized void close() {
    if (segments.scope().isAlive()) {
      segments.close();
    }
  }
}
