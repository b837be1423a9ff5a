package tessera.server.read;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.io.GracePeriods;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.MisfitFinder;
import tessera.index.search.ExportScan;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentAccess;
import tessera.server.read.ExportVersions.Tombstone;

/** The text of one export response, produced a slice at a time. */
final class ExportLines {
  private static final int LISTINGS_PER_CURSOR = 1_000;
  private static final int SLICE_BYTES = 64 << 10;

  /** Bounds a slice that finds few matches, so that exports take turns and notice revocation. */
  private static final long SLICE_NANOS = 2_000_000;

  /** Whether listings come with their versions, and whether the remembered deletes follow them. */
  record Extras(boolean versions, boolean deleted) {}

  /** The tombstone is null until the listings have ended. */
  private record Progress(@Nullable SearchAfter place, @Nullable Tombstone tombstone, long count) {}

  private final ExportRequest request;
  private final Extras extras;

  /** If there is one, only the listings in which it finds a value are sent. */
  private final @Nullable MisfitFinder misfits;

  private final BytesRefBuilder id = new BytesRefBuilder();
  private final Cursors cursors;
  private final HeavyWorkLimiter share;
  private final AnswerBuffer slice = new AnswerBuffer();
  private Progress sent;
  private Progress produced;
  private @Nullable ExportScan export;
  private @Nullable Tombstone tombstone;
  private long count;
  private long passedOver;
  private boolean done;

  /** That of the slice in the making. */
  private SearchContext context = () -> {};

  ExportLines(
      ExportRequest request,
      Extras extras,
      @Nullable MisfitFinder misfits,
      byte @Nullable [] given,
      Cursors cursors,
      HeavyWorkLimiter share) {
    this.share = share;
    this.request = request;
    this.cursors = cursors;
    this.extras = extras;
    this.misfits = misfits;

    Tombstone reached = given != null && extras.deleted ? Tombstone.decode(given) : null;
    SearchAfter place = given == null || reached != null ? null : request.place(given);
    this.sent = new Progress(place, reached, 0);
    this.produced = sent;
  }

  /** The first line. */
  AnswerBuffer opening(long versionFloor) {
    boolean hasFloor = extras.deleted && versionFloor > 0;
    return slice
        .open(cursors.snapshot())
        .append(hasFloor ? ",\"version_floor\":" + versionFloor + "}\n" : "}\n");
  }

  /** No less than what it takes of the heap, beside its request. */
  long heldBytes() {
    return slice.json().bytes().length + (export == null ? 0 : export.heldBytes());
  }

  /**
   * The next whole lines, if any were found in time. Valid until the next call. If it throws, only
   * {@link #rewind} lets it go on.
   *
   * @param check throws once the lines are not wanted
   * @param coverMemory run during long steps; throws if there is no room for {@link #heldBytes}
   */
  AnswerBuffer nextSlice(
      IndexView view, ExportVersions.Rows versionRows, Runnable check, Runnable coverMemory) {
    GracePeriods.Visit visit =
        SegmentAccess.visit(view.segments().isEmpty() ? versionRows.segments() : view.segments());
    try (var turns = new HeavyWorkTurns(share, check, System.nanoTime())) {
      context =
          () -> {
            check.run();
            coverMemory.run();
            turns.giveWay(System.nanoTime());
          };
      return produce(view, versionRows, turns);
    } finally {
      visit.end();
    }
  }

  private AnswerBuffer produce(
      IndexView view, ExportVersions.Rows versionRows, HeavyWorkTurns turns) {
    if (export == null) {
      export = new ExportScan(view, request, sent.place(), () -> context.check());
    }
    slice.clear();
    count = sent.count();
    tombstone = sent.tombstone();
    var versions =
        new ExportVersions(
            extras.versions || extras.deleted ? versionRows : ExportVersions.Rows.NONE,
            extras.deleted ? view.segments() : List.of(),
            view.schema());
    long passedOverBefore = passedOver;
    try {
      fill(export, versions, turns);
    } catch (RuntimeException failure) {
      export.confirm();
      throw failure;
    } finally {
      versions.confirm();
    }
    // That also notes the place, which could not be read once a segment had been unloaded.
    if (slice.length() > 0 || passedOver > passedOverBefore) {
      export.confirm();
    }
    produced = new Progress(export.place().orElse(null), tombstone, count);
    return slice;
  }

  private void fill(ExportScan export, ExportVersions versions, HeavyWorkTurns turns) {
    turns.giveWay(System.nanoTime());
    long startNanos = System.nanoTime();
    for (long now = startNanos;
        !done && slice.length() < SLICE_BYTES && now - startNanos < SLICE_NANOS;
        now = System.nanoTime()) {
      turns.giveWay(now);
      if (tombstone != null) {
        advanceAmongDeletes(versions, tombstone);
        continue;
      }
      switch (export.advance()) {
        case LISTING -> {
          if (misfits == null || export.hasMisfit(misfits)) {
            appendListing(export, versions);
          } else if (++passedOver % LISTINGS_PER_CURSOR == 0) {
            // A client would take a long silence for a stalled node, and start again.
            appendCursor(export.place().orElseThrow().encode());
          }
        }
        case WORKING -> {}
        case DONE -> {
          if (extras.deleted) {
            tombstone = Tombstone.BEFORE_ALL;
          } else {
            appendDone();
          }
        }
      }
    }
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

  private void appendListing(ExportScan export, ExportVersions versions) {
    FieldVersions own = null;
    if (extras.versions) {
      export.id(id);
      own = versions.ofListing(id.get());
    }
    openListing(own, /* deleted= */ false);
    export.write(slice.json());
    closeListing(() -> export.place().orElseThrow().encode());
  }

  private void advanceAmongDeletes(ExportVersions versions, Tombstone after) {
    Tombstone next = versions.next(after);
    if (next == null) {
      appendDone();
      return;
    }
    tombstone = next;
    FieldVersions own = request.isInPart(next.id()) ? versions.of(next) : null;
    if (own == null) {
      return;
    }
    if (own.isEarly()) {
      // It is no delete, so it rides on a cursor's line, where a reader that knows only listings
      // and deletes passes over it.
      openCursor(next.encode()).append(",\"early\":");
      openAbsent(own, next.id());
      slice.append("}}\n");
    } else {
      openAbsent(own, next.id());
      closeListing(next::encode);
    }
  }

  private void openAbsent(FieldVersions versions, BytesRef absent) {
    openListing(versions, /* deleted= */ true);
    byte[] listing = Json.MAPPER.writeValueAsBytes(Map.of("id", absent.utf8ToString()));
    slice.json().append(listing, 0, listing.length);
  }

  private void openListing(@Nullable FieldVersions versions, boolean deleted) {
    if (versions == null) {
      slice.append("{\"listing\":");
    } else {
      slice.append("{\"versions\":").json().append(new BytesRef(versions.toJson(deleted)));
      slice.append(",\"listing\":");
    }
  }

  private void closeListing(Supplier<byte[]> place) {
    slice.append("}\n");
    if (++count % LISTINGS_PER_CURSOR == 0) {
      appendCursor(place.get());
    }
  }

  private void appendCursor(byte[] place) {
    openCursor(place).append("}\n");
  }

  private AnswerBuffer openCursor(byte[] place) {
    return slice.append("{\"cursor\":\"").append(cursors.at(place).encode()).append("\"");
  }

  private void appendDone() {
    slice.append("{\"done\":true,\"count\":" + count + "}\n");
    done = true;
  }
}
