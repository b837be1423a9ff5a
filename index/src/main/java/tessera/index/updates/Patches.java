package tessera.index.updates;

import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import tessera.index.io.OffHeapInts;
import tessera.index.io.PrefetchBatch;
import tessera.index.io.SwappableArena;
import tessera.index.listing.Overlay;

/**
 * What has been laid over the listings of one segment since it was written, off the heap. One
 * thread writes while any number read.
 *
 * <p>Each patch adds an entry to a journal, with all that its doc's patches add up to and a link to
 * the doc's entry before. A snapshot is a <i>stamp</i>: it sees the entries up to that one. Stamps
 * mean nothing on another node.
 *
 * <p>The newest numbers also stand in plain {@linkplain PatchedColumn columns}. A reader takes a
 * batch from there, and asks afterwards whether a later patch {@linkplain #mayHaveChanged may have
 * changed} it. Nearly every search is of the newest snapshot, and is told no. That is sound because
 * the writer marks the journal and the doc before it touches a column, and never takes a mark back.
 */
public final class Patches {
  private static final VarHandle HEAD = ValueLayout.JAVA_INT.varHandle();

  /** What was fetched for a larger set would have left the cache before its turn. */
  private static final int MOST_FETCHED_SET_BYTES = 256 << 10;

  // The table of recent stamps fits a processor's first cache, and is small beside its segment.
  private static final int MAX_RECENT = 1 << 12;
  private static final int DOCS_PER_RECENT = 64;

  private final int segmentSize;
  private final Arena arena;
  private final @Nullable SwappableArena home;
  private final PatchJournal journal;

  /** The stamp of each doc's newest entry. Null until there is one. */
  private volatile @Nullable OffHeapInts heads;

  /** By a doc's low bits, the newest of those stamps. It spares most readers a cache miss. */
  private final int[] recent;

  /** By field ordinal. */
  private volatile @Nullable PatchedColumn[] columns = {};

  private volatile int stamp;

  private Patches(int segmentSize, Arena arena) {
    this.segmentSize = segmentSize;
    this.arena = arena;
    home = SwappableArena.of(arena);
    journal = new PatchJournal(segmentSize, arena);
    recent =
        new int[Integer.highestOneBit(Math.clamp(segmentSize / DOCS_PER_RECENT, 1, MAX_RECENT))];
  }

  /**
   * Takes memory as it is needed, from an arena that gives it zeroed: 4 bytes a listing from the
   * first patch on, as much again for each numeric field that is patched, and the journal.
   */
  public static Patches allocate(int segmentSize, Arena arena) {
    return new Patches(segmentSize, arena);
  }

  /** About how much memory the journal takes for a snapshot with this stamp. */
  public static long journalBytes(int seen) {
    return PatchJournal.bytesUpTo(seen);
  }

  /**
   * See {@link SwappableArena#require}. These methods and those of {@link Deletes} call it, so it
   * is for a reader who has kept a {@link PatchedColumn} from an earlier use.
   */
  public void require() {
    if (home != null) {
      home.require();
    }
  }

  public boolean isSwappedOut() {
    return home != null && home.isSwappedOut();
  }

  /** The stamp that sees every patch. */
  public int stamp() {
    return stamp;
  }

  public void apply(PatchSet set) {
    if (!set.isEmpty()) {
      require();
      fetchFor(set);
      set.forEach(this::write);
      stamp = journal.last();
    }
  }

  /**
   * Undoes the patches after this stamp, which no reader may be seeing. It does so with further
   * entries, since a reader may be on its way back through the ones that are given up.
   */
  public void truncate(int kept) {
    Objects.checkFromToIndex(kept, stamp, Integer.MAX_VALUE);
    forEachDoc(kept, stamp, doc -> undo(doc, kept));
    stamp = kept;
  }

  /** What a snapshot sees laid over a doc. */
  public Overlay overlay(int doc, int seen) {
    return journal.overlay(entry(doc, seen));
  }

  /** The length of that overlay, or 0 if the doc has had no patch. */
  public int overlayBytes(int doc, int seen) {
    return journal.length(entry(doc, seen));
  }

  /** How many patches of a doc a snapshot has seen, up to 255. */
  public int depth(int doc, int seen) {
    return journal.depth(entry(doc, seen));
  }

  /** Null if no patch has set or removed a value of the field. */
  public @Nullable PatchedColumn column(int ordinal) {
    require();
    @Nullable PatchedColumn[] all = columns;
    return ordinal < all.length ? all[ordinal] : null;
  }

  /** False if all that this thread has just read from the columns is as the snapshot sees it. */
  public boolean mayHaveChanged(int seen) {
    VarHandle.acquireFence();
    return journal.last() > seen;
  }

  /** As {@link #mayHaveChanged(int)}, for one doc. */
  public boolean mayHaveChanged(int doc, int seen) {
    return mayHaveChanged(seen) && recent[doc & (recent.length - 1)] > seen && head(doc) > seen;
  }

  /** The same for a batch, by the docs' low bits alone. */
  public boolean mayHaveChanged(int[] docs, int count, int seen) {
    if (!mayHaveChanged(seen)) {
      return false;
    }
    int latest = 0;
    for (int i = 0; i < count; i++) {
      latest = Math.max(latest, recent[docs[i] & (recent.length - 1)]);
    }
    return latest > seen;
  }

  /**
   * Visits, once each, the docs with an entry after one stamp that a snapshot with another sees.
   */
  public void forEachDoc(int after, int seen, IntConsumer visitor) {
    forSomeDocs(after, seen, Integer.MAX_VALUE, visitor);
  }

  /** As {@link #forEachDoc}, for no more than so many entries. Returns the stamp reached. */
  public int forSomeDocs(int after, int seen, int maxEntries, IntConsumer visitor) {
    require();
    int entry = after;
    for (int read = 0; entry < seen && read < maxEntries; read++) {
      entry = journal.next(entry);
      int doc = journal.doc(entry);
      // Of a doc's entries in the range, only the first follows one that is outside it.
      if (journal.previous(entry) <= after) {
        visitor.accept(doc);
      }
    }
    return entry;
  }

  /** Lists the docs of a range that any patch has touched, and returns how many those are. */
  public int listPatched(int fromDoc, int toDoc, int[] docs) {
    require();
    OffHeapInts all = heads;
    int count = 0;
    for (int doc = fromDoc; all != null && doc < toDoc; doc++) {
      docs[count] = doc;
      count += all.get(doc) == PatchJournal.NONE ? 0 : 1;
    }
    return count;
  }

  /**
   * Finds the entry that a snapshot sees of each doc. All go back one step at a time, so that their
   * cache misses overlap.
   */
  public void findEntries(int[] docs, int count, int seen, int[] entries) {
    int[] later = new int[count];
    int laterCount = 0;
    for (int i = 0; i < count; i++) {
      entries[i] = head(docs[i]);
      later[laterCount] = i;
      laterCount += entries[i] > seen ? 1 : 0;
    }
    while (laterCount > 0) {
      for (int i = 0; i < laterCount; i++) {
        entries[later[i]] = journal.previous(entries[later[i]]);
      }
      int left = 0;
      for (int i = 0; i < laterCount; i++) {
        later[left] = later[i];
        left += entries[later[i]] > seen ? 1 : 0;
      }
      laterCount = left;
    }
    journal.load(entries, count);
  }

  /** Adds the overlay of one of {@link #findEntries} to a set. */
  public void copyEntry(int doc, int entry, PatchSet.Builder set) {
    journal.copy(entry, doc, set);
  }

  /** The first of the two cache misses on the way to a doc's overlay. */
  public void addHead(int doc, PrefetchBatch prefetch) {
    OffHeapInts all = heads;
    if (all != null) {
      prefetch.add(all.memory(), (long) doc * Integer.BYTES);
    }
  }

  /** The second. */
  public void addOverlay(int doc, PrefetchBatch prefetch) {
    int entry = head(doc);
    if (entry != PatchJournal.NONE) {
      journal.addTo(prefetch, entry);
    }
  }

  private int entry(int doc, int seen) {
    int entry = seen == PatchJournal.NONE ? PatchJournal.NONE : head(doc);
    while (entry > seen) {
      entry = journal.previous(entry);
    }
    return entry;
  }

  private int head(int doc) {
    require();
    OffHeapInts all = heads;
    return all == null
        ? PatchJournal.NONE
        : (int) HEAD.getAcquire(all.memory(), (long) doc * Integer.BYTES);
  }

  private void undo(int doc, int kept) {
    Overlay undone = journal.overlay(head(doc));
    Overlay restored = overlay(doc, kept);
    mark(doc, restored);
    undone.forEachNumber((ordinal, _, _) -> columnToWrite(ordinal).restore(doc));
    setNumbers(doc, restored);
  }

  /** A doc's last entry is two cache misses away, and those of a set's docs can overlap. */
  private void fetchFor(PatchSet set) {
    if (set.bytes().length > MOST_FETCHED_SET_BYTES) {
      return;
    }
    PrefetchBatch prefetch = new PrefetchBatch();
    set.forEachDoc(doc -> addHead(doc, prefetch));
    prefetch.fetch();
    set.forEachDoc(doc -> addOverlay(doc, prefetch));
    prefetch.fetch();
  }

  private void write(int doc, Overlay overlay) {
    mark(doc, journal.overlay(head(doc)).then(overlay));
    setNumbers(doc, overlay);
  }

  private void mark(int doc, Overlay overlay) {

    OffHeapInts all = heads;
    if (all == null) {
      all = OffHeapInts.allocateGradually(segmentSize, arena);
      heads = all;
    }
    int entry = journal.append(doc, head(doc), overlay);
    recent[doc & (recent.length - 1)] = entry;
    HEAD.setRelease(all.memory(), (long) doc * Integer.BYTES, entry);
    VarHandle.storeStoreFence();
  }

  private void setNumbers(int doc, Overlay overlay) {
    overlay.forEachNumber(
        (ordinal, present, value) -> {
          if (present) {
            columnToWrite(ordinal).set(doc, value, journal.last());
          } else {
            columnToWrite(ordinal).remove(doc);
          }
        });
  }

  private PatchedColumn columnToWrite(int ordinal) {
    PatchedColumn column = column(ordinal);
    if (column == null) {
      column = new PatchedColumn(segmentSize, arena);
      @Nullable PatchedColumn[] more =
          Arrays.copyOf(columns, Math.max(columns.length, ordinal + 1));
      more[ordinal] = column;
      columns = more;
    }
    return column;
  }
}
