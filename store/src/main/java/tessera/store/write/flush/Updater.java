package tessera.store.write.flush;

import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.segment.ListingReader;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.write.Document;
import tessera.store.manifest.Manifest;
import tessera.store.segment.RetypedFields;
import tessera.store.segment.SchemaEditions;
import tessera.store.write.Batch;

/**
 * Works out what an operation makes of a listing, at the least cost. What counts is what it
 * changes, not what it names: a feed that puts a whole listing again for the sake of its price gets
 * an overlay, as a patch of the price would. One thread uses it.
 */
public final class Updater {
  private final Manifest base;
  private final Schema schema;
  private final List<LiveSegment> segments;
  private final BytesRefBuilder stored = new BytesRefBuilder();

  // What the lines that are expected will read: whole listings, and overlays alone.
  private final ListingReader listings = new ListingReader();
  private final ListingReader overlays = new ListingReader();

  /** The segments are readers of the base's. */
  public Updater(Manifest base, List<LiveSegment> segments) {
    this.base = base;
    this.schema = base.schema();
    this.segments = segments;
  }

  /** Notes a line that will soon be applied to a listing of the base. */
  void expect(Batch.Line line, int segment, int doc) {
    if (!(line.operation() instanceof Operation.Delete)) {
      (line.overlay() == null || line.rule() != null ? listings : overlays)
          .add(segments.get(segment), doc);
    }
  }

  /** Fetches what the expected lines will read, so that their cache misses overlap. */
  void fetchExpected() {
    listings.fetchAhead(true);
    overlays.fetchAhead(false);
  }

  /** A patch needs a listing that exists. Throws {@code too_large} if it would grow too much. */
  public ListingChange apply(Batch.Line line, ListingChange now) {
    return switch (line.operation()) {
      case Operation.Put put -> put(put, line.document(), now);
      case Operation.Patch patch -> patch(patch, line.overlay(), now);
      case Operation.Delete _ -> now.deleted();
      case Operation.Dependent _ -> throw new IllegalStateException("a line's operation is plain");
    };
  }

  /** The listing as it is now. It must exist. */
  public Listing listingOf(ListingChange change) {
    return change.listing() != null ? change.listing() : unpack(read(change));
  }

  private ListingChange put(Operation.Put put, @Nullable Document document, ListingChange now) {
    ListingChange overlaid =
        now.inPlace() && document != null
            ? overlaid(now, Overlay.between(read(now), document.packed(), schema))
            : null;
    return overlaid != null ? overlaid : now.rewritten(put.listing(), document);
  }

  private ListingChange patch(Operation.Patch patch, @Nullable Overlay asSent, ListingChange now) {
    if (!now.inPlace()) {
      return now.rewritten(listingOf(now).patched(patch), null);
    }
    ListingChange overlaid = overlaid(now, asSent);
    if (overlaid != null) {
      return overlaid;
    }
    BytesRef packed = read(now);
    overlaid = overlaid(now, Overlay.between(packed, patch, schema));
    return overlaid != null ? overlaid : now.rewritten(unpack(packed).patched(patch), null);
  }

  /** Null if there is no overlay, or the listing cannot take it. */
  private @Nullable ListingChange overlaid(ListingChange now, @Nullable Overlay overlay) {
    if (overlay == null || overlay.isEmpty()) {
      return overlay == null ? null : now;
    }
    Overlay whole = now.overlay().then(overlay);
    boolean allowed =
        !isOfNextSchema(overlay, base, base.segments().get(now.segment()).editions())
            && PatchPolicy.allows(segments.get(now.segment()), now.doc(), whole);
    return allowed ? now.under(whole) : null;
  }

  /**
   * Whether it may change a member that a second edition of the segment indexes otherwise, or will.
   * An edition of a schema that was given up counts too, since that schema may be asked for again.
   */
  public static boolean isOfNextSchema(
      Overlay overlay, Manifest base, @Nullable SchemaEditions editions) {
    Schema schema = base.schema();
    Schema next = base.nextSchema();
    if ((editions != null && editions.retyped().isChangedBy(overlay))
        || (next != null && RetypedFields.between(schema, next).isChangedBy(overlay))) {
      return true;
    }
    if (editions != null
        && !editions.secondIsFor(schema)
        && (next == null || !editions.secondIsFor(next))) {
      return overlay.changesUnindexed(_ -> true);
    }
    return next != null && overlay.changesUnindexed(name -> next.field(name).isPresent());
  }

  /** The packed listing of a change that is in place, until the next call. */
  private BytesRef read(ListingChange change) {
    LiveSegment live = segments.get(change.segment());
    live.segment().expectStored(change.doc());
    live.stored(change.doc(), stored);
    change.overlay().applyTo(stored);
    return stored.get();
  }

  private Listing unpack(BytesRef packed) {
    return Listing.fromStored(Arrays.copyOf(packed.bytes, packed.length), schema);
  }
}
