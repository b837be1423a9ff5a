package tessera.store.write.flush;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapBudget;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.write.Document;
import tessera.store.write.WorkLimit;

/**
 * Keeps a flush within the heap. Bytes say little about that: prose takes some 17 times its size to
 * index, and numbers and umlauts with many spellings take 900 times.
 */
final class FlushMemory {
  private static final long BATCH_BYTES = WorkLimit.INDEXING_BYTES;

  private static final int WORST_GROWTH = Document.WORST_GROWTH;

  /** So little is safe whatever it holds, and is left for the builders to analyse in parallel. */
  private static final long UNSEEN_BYTES = BATCH_BYTES / 2 / WORST_GROWTH;

  /** A look-up analyses no more than this ahead. Those of a flush come to what fills it. */
  static final long LOOK_UP_BYTES = BATCH_BYTES / 2 / Flush.MAX_JOBS;

  /** A look-up asks for room in steps of this size. */
  private static final long STEP_BYTES = 256 << 10;

  private final HeapPool.Account heap;
  private long takenBytes;
  private long unseenBytes;

  FlushMemory(HeapPool.Account heap) {
    this.heap = heap;
  }

  /** What indexing one batch takes, and what the flush has left unseen with it. */
  record Weight(long buildBytes, long unseenBytes) {}

  /** What one look-up works out ahead. It is optional, and stops when there is no room. */
  final class Ahead {
    private long spareBytes = STEP_BYTES;

    boolean take(long bytes) {
      spareBytes -= bytes;
      if (spareBytes < 0 && heap.add(STEP_BYTES - spareBytes)) {
        spareBytes = STEP_BYTES;
      }
      return spareBytes >= 0;
    }
  }

  /** Makes room for a batch that has changed so much so far, or throws {@code overloaded}. */
  void expect(long changedBytes) {
    heap.cover(takenBytes + HeapBudget.BUILD_COPIES * changedBytes);
  }

  /** Whether the flush should take no further batch. */
  boolean isFull() {
    return takenBytes > BATCH_BYTES / 2;
  }

  /**
   * Weighs one batch's pending changes, analysing those that it must, or throws {@code too_large}
   * or {@code overloaded}. With a {@code next} schema each is indexed twice.
   */
  Weight weigh(List<ListingSlot> changes, Schema schema, @Nullable Schema next, WorkLimit work) {
    long buildBytes = 0;
    long unseen = unseenBytes;
    for (ListingSlot slot : changes) {
      Listing listing = slot.pending.listing();
      Document document = slot.pending.document();
      if (listing != null && document == null) {
        work.analyse(listing, schema);
        if (mayStayUnseen(unseen + Document.weight(listing, schema), buildBytes)) {
          unseen += Document.weight(listing, schema);
        } else {
          document = Document.of(listing, schema);
          slot.pending = slot.pending.rewritten(listing, document);
        }
      }
      buildBytes += document == null ? 0 : document.buildBytes();
      if (listing != null && next != null) {
        Listing again = listing.under(next);
        work.analyse(again, next);
        if (mayStayUnseen(unseen + Document.weight(again, next), buildBytes)) {
          unseen += Document.weight(again, next);
        } else {
          buildBytes += Document.of(again, next).buildBytes();
        }
      }
      WorkLimit.requireRoomToIndex(buildBytes);
      long ownBytes = buildBytes + WORST_GROWTH * unseen;
      heap.cover(takenBytes + Math.min(ownBytes, HeapBudget.OF_THIS_JVM.batchBytes()));
    }
    return new Weight(buildBytes, unseen);
  }

  /** Keeps the room for the batch that was weighed last. */
  void take(Weight weight) {
    takenBytes += weight.buildBytes;
    unseenBytes = weight.unseenBytes;
  }

  private boolean mayStayUnseen(long unseen, long buildBytes) {
    return unseen <= UNSEEN_BYTES && heap.tryCover(takenBytes + buildBytes + WORST_GROWTH * unseen);
  }
}
