package tessera.server.read;

import org.jspecify.annotations.Nullable;
import tessera.index.search.Export;
import tessera.index.search.ExportRequest;
import tessera.index.search.Place;
import tessera.index.segment.IndexView;
import tessera.store.Token;

/** The text of one export response, produced a slice at a time. */
final class ExportLines {
  private static final int LISTINGS_PER_CURSOR = 1_000;
  private static final int SLICE_BYTES = 64 << 10;

  /** Bounds a slice that finds few matches, so that exports take turns and notice revocation. */
  private static final long SLICE_NANOS = 2_000_000;

  private record Progress(@Nullable Place place, long count) {}

  private final ExportRequest request;
  private final Token snapshot;
  private final HeavyShare share;
  private final Answer slice = new Answer();
  private Progress sent;
  private Progress produced;
  private @Nullable Export export;
  private boolean done;

  ExportLines(ExportRequest request, @Nullable Place after, Token snapshot, HeavyShare share) {
    this.share = share;
    this.request = request;
    this.snapshot = snapshot;
    this.sent = new Progress(after, 0);
    this.produced = sent;
  }

  /** The first line. */
  Answer opening() {
    return slice.open(snapshot).append("}\n");
  }

  /** The next whole lines, if any were found in time. Valid until the next call. */
  Answer nextSlice(IndexView view) {
    if (export == null) {
      export = new Export(view, request, sent.place());
    }
    slice.clear();
    long count;
    try (var turns = new Turns(share, System.nanoTime())) {
      count = fill(export, sent.count(), turns);
    } catch (RuntimeException failure) {
      export.confirm();
      throw failure;
    }
    if (slice.length() > 0) {
      export.confirm();
    }
    produced = new Progress(export.place().orElse(null), count);
    return slice;
  }

  private long fill(Export export, long countBefore, Turns turns) {
    long count = countBefore;
    turns.giveWay(System.nanoTime());
    long startNanos = System.nanoTime();
    for (long now = startNanos;
        !done && slice.length() < SLICE_BYTES && now - startNanos < SLICE_NANOS;
        now = System.nanoTime()) {
      turns.giveWay(now);
      switch (export.advance()) {
        case LISTING -> appendListing(export, ++count);
        case WORKING -> {}
        case DONE -> {
          slice.append("{\"done\":true,\"count\":" + count + "}\n");
          done = true;
        }
      }
    }
    return count;
  }

  void markSent() {
    sent = produced;
  }

  /** Forgets a slice that was not sent. The next may come from other segments of the snapshot. */
  void rewind() {
    export = null;
    done = false;
  }

  /** Whether the last slice ended with the done line. */
  boolean isDone() {
    return done;
  }

  private void appendListing(Export export, long count) {
    slice.append("{\"listing\":");
    export.write(slice.json());
    slice.append("}\n");
    if (count % LISTINGS_PER_CURSOR == 0) {
      var cursor = new Cursor(snapshot, export.place().orElseThrow().encode());
      slice.append("{\"cursor\":\"").append(cursor.encode()).append("\"}\n");
    }
  }
}
