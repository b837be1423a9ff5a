package tessera.store.write.bulk;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.segment.SegmentAccess;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;
import tessera.store.blob.SealedFile;
import tessera.store.log.Edit;
import tessera.store.manifest.Manifest;
import tessera.store.part.PartId;
import tessera.store.segment.SchemaEditions;
import tessera.store.write.ListingId;
import tessera.store.write.flush.Updater;

/**
 * A segment with what a bulk batch made of its listings in an earlier state. Other writes have gone
 * on since, so it is only a cache: the commit keeps a doc just where the batch now comes to the
 * same listing, or to one that differs by an overlay, and deletes the others.
 *
 * @param live the file's segment, with no deletes or patches
 * @param seenStamps how far the earlier state saw into each of its segments' patches
 */
record PrebuiltSegment(SealedFile file, LiveSegment live, Map<Patches, Integer> seenStamps) {
  /** What one job keeps of it. */
  static final class Reuse implements BulkShare.Indexer {
    private final Map<Patches, Integer> seenStamps;
    private final PartId part;
    private final BulkShare.Indexer otherwise;
    private final LiveSegment reader;
    private final Manifest base;
    private final @Nullable SchemaEditions editions;
    private final BytesRefBuilder stored = new BytesRefBuilder();
    private final IntStream.Builder kept = IntStream.builder();
    private final PatchSet.Builder patches = new PatchSet.Builder();

    Reuse(PrebuiltSegment of, LiveSegment reader, Manifest base, BulkShare.Indexer otherwise) {
      this.part = of.file.part().id();
      this.seenStamps = of.seenStamps;
      this.otherwise = otherwise;
      this.reader = reader;
      this.base = base;
      this.editions = Objects.requireNonNull(of.file.journals()).editions();
    }

    @Override
    public void add(Listing listing) {
      if (!keep(listing)) {
        otherwise.add(listing);
      }
    }

    @Override
    public boolean addIfKnown(ListingId id, LiveSegment live, int doc) {
      Integer seen = seenStamps.get(live.patches());
      boolean isUnchanged =
          seen != null
              && Arrays.equals(
                  live.patches().overlay(doc, seen).bytes(), live.overlay(doc).bytes());
      int own = isUnchanged ? reader.find(id.bytes()) : -1;
      if (own >= 0) {
        kept.add(own);
      }
      return own >= 0;
    }

    /** Once. */
    int[] keptDocs() {
      return kept.build().toArray();
    }

    /** Once. */
    Stream<Edit.Patching> patchings() {
      return Stream.of(new Edit.Patching(part, patches.build()))
          .filter(patching -> !patching.patches().isEmpty());
    }

    /** Keeps the doc that can stand for this listing, and returns false if there is none. */
    private boolean keep(Listing listing) {
      int doc = reader.find(listing.id());
      if (doc < 0) {
        return false;
      }
      reader.segment().stored(doc, stored);
      reader.segment().vectorsOf(doc).applyTo(stored);
      Overlay overlay = Overlay.between(stored.get(), listing.packed(), base.schema());
      if (overlay == null || !(overlay.isEmpty() || allows(doc, overlay))) {
        return false;
      }
      kept.add(doc);
      patches.add(doc, overlay);
      return true;
    }

    private boolean allows(int doc, Overlay overlay) {
      return PatchPolicy.allows(reader, doc, overlay)
          && (editions == null || !Updater.isOfNextSchema(overlay, base, editions));
    }
  }

  /** Its docs that no job kept. */
  Edit.Removal removal(Stream<int[]> kept) {
    BitSet unused = new BitSet();
    unused.set(0, live.segment().size());
    kept.flatMapToInt(IntStream::of).forEach(unused::clear);
    return new Edit.Removal(file.part().id(), unused.stream().toArray());
  }

  /** For a job. */
  IntStream docsOf(List<ListingId> ids) {
    int[] docs =
        SegmentAccess.of(
            List.of(live),
            readers -> ids.stream().mapToInt(id -> readers.getFirst().find(id.bytes())).toArray());
    return IntStream.of(docs).filter(doc -> doc >= 0);
  }
}
