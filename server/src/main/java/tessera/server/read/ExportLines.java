package tessera.server.read;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.index.search.Export;
import tessera.store.Token;

/** The text of one export response, produced a slice at a time. */
final class ExportLines {
  private static final int LISTINGS_PER_CURSOR = 1_000;
  private static final int SLICE_BYTES = 64 << 10;

  /** Bounds a slice that finds few matches, so that exports take turns and notice revocation. */
  private static final long SLICE_NANOS = 2_000_000;

  private final Supplier<Export> planner;
  private final Token snapshot;
  private final Answer slice = new Answer();
  private @Nullable Export export;
  private long count;
  private boolean done;

  /** Planning can be slow, so it is left to the first slice. */
  ExportLines(Supplier<Export> planner, Token snapshot) {
    this.planner = planner;
    this.snapshot = snapshot;
  }

  /** The first line. */
  Answer opening() {
    return slice.open(snapshot).append("}\n");
  }

  /** The next whole lines, if any were found in time. Valid until the next call. */
  Answer nextSlice() {
    if (export == null) {
      export = planner.get();
    }
    slice.clear();
    long startNanos = System.nanoTime();
    while (!done && slice.length() < SLICE_BYTES && System.nanoTime() - startNanos < SLICE_NANOS) {
      switch (export.advance()) {
        case LISTING -> appendListing(export);
        case WORKING -> {}
        case DONE -> {
          slice.append("{\"done\":true,\"count\":" + count + "}\n");
          done = true;
        }
      }
    }
    return slice;
  }

  /** Whether the last slice ended with the done line. */
  boolean isDone() {
    return done;
  }

  private void appendListing(Export export) {
    slice.append("{\"listing\":");
    export.write(slice.json());
    slice.append("}\n");
    if (++count % LISTINGS_PER_CURSOR == 0) {
      var cursor = new Cursor(snapshot, export.place().orElseThrow().encode());
      slice.append("{\"cursor\":\"").append(cursor.encode()).append("\"}\n");
    }
  }
}
