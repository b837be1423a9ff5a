package tessera.store.write.flush;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefArray;
import org.apache.lucene.util.Counter;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.index.updates.PatchSet;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.store.changes.IdRunWriter;
import tessera.store.config.SizeLimits;
import tessera.store.log.Edit;
import tessera.store.log.RecordTooLargeException;
import tessera.store.manifest.Manifest;
import tessera.store.segment.SchemaEditions;
import tessera.store.segment.StoredSegment;
import tessera.store.write.Batch;
import tessera.store.write.DeleteCollector;
import tessera.store.write.WorkLimit;
import tessera.store.write.flush.FlushShare.Forecast;

/**
 * The listings of one flush: what each id has come to, and the deletes, patches and segments that
 * result. {@code Versioning} does the same for versions.
 */
public final class ListingChanges {
  private final Manifest base;
  private final List<Batch.Line> lines;
  private final int[] idHashes;

  /** By line. Each look-up fills in its own. */
  private final Forecast[] forecasts;

  /** The ids that accepted batches have named, in order. */
  private final List<ListingSlot> changed = new ArrayList<>();

  private final FlushMemory memory;
  private List<LiveSegment> readers = List.of();
  private Updater updater;
  private long sizeBytes;

  ListingChanges(Manifest base, List<Batch.Line> lines, int[] idHashes, FlushMemory memory) {
    this.memory = memory;
    this.base = base;
    this.lines = lines;
    this.idHashes = idHashes;
    this.forecasts = new Forecast[lines.size()];
    this.updater = new Updater(base, List.of());
  }

  /** Runs the {@link FlushShare} of one of so many shares of the ids. Calls may overlap. */
  void lookUp(int share, int shares) {
    int[] own =
        IntStream.range(0, idHashes.length)
            .filter(line -> shareOf(idHashes[line], shares) == share)
            .toArray();
    List<Batch.Line> ownLines = IntStream.of(own).mapToObj(lines::get).toList();
    Forecast[] made =
        SegmentAccess.briefly(
            liveSegments(),
            readers -> new FlushShare(base, ownLines, readers, memory.new Ahead()).run());
    for (int i = 0; i < own.length; i++) {
      forecasts[own[i]] = made[i];
    }
  }

  private static int shareOf(int hash, int shares) {
    return (int) ((Integer.toUnsignedLong(hash * 0x9E3779B9) * shares) >>> Integer.SIZE);
  }

  /** Runs what may read the base's listings: {@link Pending} and {@link #listingOf}. */
  <T> T whileReading(Supplier<T> action) {
    return SegmentAccess.briefly(
        liveSegments(),
        readers -> {
          this.readers = readers;
          updater = new Updater(base, readers);
          return action.get();
        });
  }

  /** How many bytes of listings and overlays there are. */
  long sizeBytes() {
    return sizeBytes;
  }

  /** Whether indexing a further batch could take too much of the heap. */
  boolean isFull() {
    return memory.isFull();
  }

  /** Those that have a listing to be indexed. */
  List<ListingChange> toIndex() {
    return changes().stream().filter(change -> change.listing() != null).toList();
  }

  /** The base's listings that are replaced or deleted. */
  DeleteCollector removals() {
    DeleteCollector removals = new DeleteCollector(base.segments());
    for (ListingChange change : changes()) {
      if (change.removesOriginal()) {
        removals.add(change.segment(), change.doc());
      }
    }
    return removals;
  }

  List<Edit.Patching> patchings() {
    OverlayCollector patchings = new OverlayCollector(base.segments());
    changes().forEach(patchings::add);
    return patchings.edits();
  }

  /** The run of the ids that it changes. A put of what is there already changes none. */
  byte[] buildIdRun() throws IOException {
    var ids = new BytesRefArray(Counter.newCounter());
    for (int line = 0; line < forecasts.length; line++) {
      ListingChange change = forecasts[line].slot().accepted;
      if (change.removesOriginal() || change.listing() != null || !change.overlay().isEmpty()) {
        ids.append(new BytesRef(lines.get(line).id().bytes()));
      }
    }
    return IdRunWriter.build(ids);
  }

  /** The part that holds a share of {@link #toIndex}. Calls may overlap. */
  byte[] build(List<ListingChange> share) throws IOException {
    return build(share.stream().map(this::documentOf).toList(), base);
  }

  /** The part that holds some listings, for a commit on top of a manifest. */
  public static byte[] build(List<Document> documents, Manifest base) throws IOException {
    int format = base.config().formats().segment();
    byte[] segment = SegmentBuilder.build(documents, base.schema(), format);
    ByteArrayOutputStream part = new ByteArrayOutputStream(segment.length + 64);
    part.write(segment);
    Schema next = base.nextSchema();
    if (next != null) {
      part.write(
          SegmentBuilder.build(
              documents.stream()
                  .map(each -> Document.of(each.listing().under(next), next))
                  .toList(),
              next,
              format));
      SchemaEditions.finish(part, segment.length, base.schema(), next);
    }
    StoredSegment.writeTrailer(part, documents.size(), IntStream.empty(), PatchSet.EMPTY);
    return part.toByteArray();
  }

  private List<ListingChange> changes() {
    return changed.stream().map(slot -> slot.accepted).toList();
  }

  private Document documentOf(ListingChange change) {
    return change.document() != null
        ? change.document()
        : Document.of(Objects.requireNonNull(change.listing()), base.schema());
  }

  /** The listing as it is now. It must exist. */
  Listing listingOf(ListingChange change) {
    return updater.listingOf(change);
  }

  private List<LiveSegment> liveSegments() {
    return base.segments().stream().map(StoredSegment::live).toList();
  }

  /** One batch's changes, kept apart until all its lines have succeeded. */
  final class Pending {
    private final List<ListingSlot> own = new ArrayList<>();
    private final WorkLimit work;
    private long ownBytes;

    Pending(WorkLimit work) {
      this.work = work;
    }

    /** What a line's id has come to, after the lines so far. Lines are numbered in the flush. */
    ListingChange find(int line) {
      ListingSlot slot = forecasts[line].slot();
      return this.equals(slot.owner) ? slot.pending : slot.accepted;
    }

    /** The forecast is for the line as it was sent, which is not so if it lost stale fields. */
    void apply(int line, Operation admitted) {
      Forecast forecast = forecasts[line];
      ListingChange now = find(line);
      ListingChange next = forecast.outcome();
      work.spend(now.workToApply(lines.get(line), readers));
      if (!admitted.equals(lines.get(line).operation())) {
        work.amend(lines.get(line).operation(), admitted, base.schema());
        next = updater.apply(Batch.line(admitted, base.schema()), now);
      } else if (next == null || !now.equals(forecast.assumed())) {
        next = updater.apply(lines.get(line), now);
      }
      ListingSlot slot = forecast.slot();
      if (this.equals(slot.owner)) {
        ownBytes -= now.sizeBytes();
      } else {
        slot.owner = this;
        own.add(slot);
      }
      slot.pending = next;
      ownBytes += next.sizeBytes();
    }

    long sizeBytes() {
      return ownBytes;
    }

    /**
     * Throws the refusal that accepting and logging them would meet. A record is smaller than the
     * heap that building it takes, so only the largest are built to be measured.
     */
    void requireAcceptable() {
      FlushMemory.Weight weight = memory.weigh(own, base.schema(), base.nextSchema(), work);
      if (weight.buildBytes() > SizeLimits.RECORD_BYTES) {
        List<ListingChange> live =
            own.stream().map(slot -> slot.pending).filter(it -> it.listing() != null).toList();
        long bytes = 0;
        try {
          for (List<ListingChange> share : Flush.shares(live, Flush.MAX_JOBS)) {
            bytes += build(share).length;
          }
          RecordTooLargeException.check(bytes);
        } catch (IOException | RecordTooLargeException failure) {
          throw FlushRun.refusalFor(failure);
        }
      }
    }

    /** Throws {@code too_large}, and accepts nothing, if indexing them would not fit the heap. */
    void accept() {
      memory.take(memory.weigh(own, base.schema(), base.nextSchema(), work));
      for (ListingSlot slot : own) {
        slot.accepted = slot.pending;
        if (!slot.changed) {
          slot.changed = true;
          changed.add(slot);
        }
      }
      sizeBytes += ownBytes;
    }
  }
}
