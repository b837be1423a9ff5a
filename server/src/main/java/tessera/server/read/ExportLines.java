package tessera.server.read;

import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.cluster.gather.ExportShare;
import tessera.index.Json;
import tessera.index.SearchContext;
import tessera.index.io.GracePeriods;
import tessera.index.listing.ExactFilter;
import tessera.index.listing.FieldVersions;
import tessera.index.listing.FilterRows;
import tessera.index.listing.MisfitFinder;
import tessera.index.listing.Partitioner;
import tessera.index.search.ExportScan;
import tessera.index.search.request.ExportRequest;
import tessera.index.search.request.SearchAfter;
import tessera.index.segment.IndexView;
import tessera.index.segment.SegmentAccess;
import tessera.server.read.ExportVersions.Tombstone;
import tessera.store.manifest.VersionRetention;

/** The text of an export of this node's own listings. */
final class ExportLines implements ExportText {
  /** Bounds a slice that finds few matches, so that exports take turns and notice revocation. */
  private static final long SLICE_NANOS = 2_000_000;

  /** The tombstone is null until the listings have ended. */
  private record Progress(@Nullable SearchAfter place, @Nullable Tombstone tombstone, long count) {}

  /** For a gatherer: the share gets the lines, and the gatherer counts them and ends them. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Asked(byte[] decisions, ExportShare share, int partition, int partitions) {}

  private final ExportRequest request;
  private final ParsedExport.Extras extras;

  /** If there is one, only the listings in which it finds a value are sent. */
  private final @Nullable MisfitFinder misfits;

  private final BytesRefBuilder id = new BytesRefBuilder();
  private final ExportMarks marks;
  private final HeavyWorkLimiter limiter;
  private final @Nullable Asked asked;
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
      ParsedExport parsed,
      ParsedExport.Place after,
      HeavyWorkLimiter limiter,
      @Nullable Asked asked) {
    this.limiter = limiter;
    this.asked = asked;
    this.request = parsed.request();
    this.marks = new ExportMarks(parsed, slice);
    this.extras = parsed.extras();
    this.misfits = parsed.finder();
    this.sent = new Progress(after.listing(), after.tombstone(), 0);
    this.produced = sent;
  }

  @Override
  public AnswerBuffer opening(long versionFloor) {
    return marks.opening(versionFloor);
  }

  @Override
  public long heldBytes() {
    return slice.json().bytes().length + (export == null ? 0 : export.heldBytes());
  }

  @Override
  public AnswerBuffer nextSlice(PinnedRead read, Runnable coverMemory) {
    IndexView view = read.index();
    var versionRows =
        new ExportVersions.Rows(
            read.versions(),
            new VersionRetention(
                read.config().limits().floor().value(), read.deletesKeptFromMillis()));
    GracePeriods.Visit visit =
        SegmentAccess.visit(view.segments().isEmpty() ? versionRows.segments() : view.segments());
    try (var turns = new HeavyWorkTurns(limiter, read::check, System.nanoTime())) {
      context =
          () -> {
            read.check();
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
      SearchContext ofSlice = () -> context.check();
      export =
          asked == null
              ? new ExportScan(view, request, sent.place(), ofSlice)
              : new ExportScan(view, request, sent.place(), asked.decisions, ofSlice);
    }
    slice.clear();
    count = sent.count();
    tombstone = sent.tombstone();
    var versions =
        new ExportVersions(
            extras.versions() || extras.deleted() ? versionRows : ExportVersions.Rows.NONE,
            extras.deleted() ? view.segments() : List.of(),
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
    if (producedBytes() > 0 || passedOver > passedOverBefore) {
      export.confirm();
    }
    produced = new Progress(export.place().orElse(null), tombstone, count);
    return slice;
  }

  private void fill(ExportScan export, ExportVersions versions, HeavyWorkTurns turns) {
    turns.giveWay(System.nanoTime());
    long startNanos = System.nanoTime();
    for (long now = startNanos;
        !done && producedBytes() < SLICE_BYTES && now - startNanos < SLICE_NANOS;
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
          } else if (++passedOver % ExportMarks.LISTINGS_PER_CURSOR == 0) {
            // A client would take a long silence for a stalled node, and start again.
            byte[] place = export.place().orElseThrow().encode();
            marks.cursor(place);
            endEntry(/* counts= */ false, () -> place);
          }
        }
        case WORKING -> {}
        case DONE -> {
          if (extras.deleted()) {
            tombstone = Tombstone.BEFORE_ALL;
          } else {
            appendDone();
          }
        }
      }
    }
  }

  @Override
  public void markSent() {
    sent = produced;
  }

  @Override
  public void rewind() {
    export = null;
    done = false;
  }

  @Override
  public boolean isDone() {
    return done;
  }

  private void appendListing(ExportScan export, ExportVersions versions) {
    FieldVersions own = null;
    if (extras.versions()) {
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
    if (ExactFilter.isKey(next.id())) {
      appendFilter(own, next);
    } else if (own.isEarly()) {
      // It is no delete, so it rides on a cursor's line, where a reader that knows only listings
      // and deletes passes over it.
      marks.openCursor(next.encode()).append(",\"early\":");
      openAbsent(own, next.id());
      slice.append("}}\n");
      endEntry(/* counts= */ false, next::encode);
    } else {
      openAbsent(own, next.id());
      closeListing(next::encode);
    }
  }

  /** It rides on a cursor's line too. Every partition has it, and one sends it. */
  private void appendFilter(FieldVersions row, Tombstone place) {
    if (asked != null && Partitioner.partitionOf(place.id(), asked.partitions) != asked.partition) {
      return;
    }
    FilterRows.filterOf(row)
        .ifPresent(
            filter -> {
              marks.openCursor(place.encode()).append(",\"deleted_filter\":");
              slice.json().append(new BytesRef(filter + ",\"version\":" + row.newest() + "}\n"));
              endEntry(/* counts= */ false, place::encode);
            });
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
    endEntry(/* counts= */ true, place);
  }

  private void endEntry(boolean counts, Supplier<byte[]> place) {
    if (asked != null) {
      asked.share.add(new ExportShare.Entry(counts, place.get(), slice.json().get()));
      slice.clear();
    } else if (counts) {
      marks.cursorIfDue(++count, place);
    }
  }

  private int producedBytes() {
    return asked == null ? slice.length() : asked.share.sizeBytes();
  }

  private void appendDone() {
    if (asked == null) {
      marks.done(count);
    }
    done = true;
  }
}
