package tessera.store.write;

import static tessera.index.Refusal.Code.TOO_LARGE;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.write.Document;

/**
 * Keeps a flush within the heap. Bytes say little about that: prose takes some 17 times its size to
 * index, and a run of characters that each fold into several words takes 300 times.
 */
final class FlushMemory {
  private static final long BATCH_BYTES = HeapBudget.OF_THIS_JVM.indexingBytes();

  private static final int WORST_GROWTH = 300;

  /** So little is safe whatever it holds, and is left for the builders to analyse in parallel. */
  private static final long UNSEEN_BYTES = BATCH_BYTES / 2 / WORST_GROWTH;

  /** A look-up analyses no more than this ahead. Those of a flush come to what fills it. */
  static final long LOOK_UP_BYTES = BATCH_BYTES / 2 / Flush.MAX_JOBS;

  private long takenBytes;
  private long unseenBytes;

  /** Throws {@code too_large} if a batch cannot have so much. */
  static void require(long buildBytes) {
    if (buildBytes > BATCH_BYTES) {
      throw TOO_LARGE.because(
          "indexing this batch would take over %d MiB, a third of the primary's heap; split it"
              .formatted(BATCH_BYTES >> 20));
    }
  }

  /** Whether the flush should take no further batch. */
  boolean isFull() {
    return takenBytes > BATCH_BYTES / 2;
  }

  /**
   * Counts one batch's pending changes, analysing those that it must, or throws {@code too_large}.
   * With a {@code next} schema each is indexed twice.
   */
  void take(List<Slot> changes, Schema schema, @Nullable Schema next, Effort effort) {
    long buildBytes = 0;
    long unseen = unseenBytes;
    for (Slot slot : changes) {
      Listing listing = slot.pending.listing();
      Document document = slot.pending.document();
      if (listing != null && document == null) {
        effort.analyse(listing, schema);
        if (unseen + listing.stored().length <= UNSEEN_BYTES) {
          unseen += listing.stored().length;
        } else {
          document = Document.of(listing, schema);
          slot.pending = slot.pending.rewritten(listing, document);
        }
      }
      buildBytes += document == null ? 0 : document.buildBytes();
      if (listing != null && next != null) {
        Listing again = listing.under(next);
        effort.analyse(again, next);
        if (unseen + listing.stored().length <= UNSEEN_BYTES) {
          unseen += listing.stored().length;
        } else {
          buildBytes += Document.of(again, next).buildBytes();
        }
      }
      require(buildBytes);
    }
    takenBytes += buildBytes;
    unseenBytes = unseen;
  }
}
