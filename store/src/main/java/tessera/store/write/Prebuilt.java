package tessera.store.write;

import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Listing;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.updates.PatchSet;
import tessera.store.blob.SealedFile;
import tessera.store.log.Edit;

/**
 * A segment with what a bulk batch made of its listings in an earlier state. Other writes have gone
 * on since, so it is only a cache: the commit keeps a doc just where the batch now comes to the
 * same listing, or to one that differs by an overlay, and deletes the others.
 *
 * @param live the file's segment, with no deletes or patches
 */
record Prebuilt(SealedFile file, LiveSegment live) {
  /** What one job keeps of it. */
  static final class Reuse {
    private final LiveSegment reader;
    private final Schema schema;
    private final BytesRefBuilder stored = new BytesRefBuilder();
    private final IntStream.Builder kept = IntStream.builder();
    private final PatchSet.Builder patches = new PatchSet.Builder();

    Reuse(LiveSegment reader, Schema schema) {
      this.reader = reader;
      this.schema = schema;
    }

    /** Keeps the doc that can stand for this listing, and returns false if there is none. */
    boolean keep(Listing listing) {
      int doc = reader.find(listing.id());
      if (doc < 0) {
        return false;
      }
      reader.segment().stored(doc, stored);
      Overlay overlay = Overlay.between(stored.get(), listing.packed(), schema);
      if (overlay == null || !(overlay.isEmpty() || PatchPolicy.allows(reader, doc, overlay))) {
        return false;
      }
      kept.add(doc);
      patches.add(doc, overlay);
      return true;
    }
  }

  /** Its docs that no job kept. */
  Edit.Removal removal(List<Reuse> reuses) {
    BitSet unused = new BitSet();
    unused.set(0, live.segment().size());
    reuses.forEach(reuse -> reuse.kept.build().forEach(unused::clear));
    return new Edit.Removal(file.part().id(), unused.stream().toArray());
  }

  Stream<Edit.Patching> patchings(List<Reuse> reuses) {
    return reuses.stream()
        .map(reuse -> new Edit.Patching(file.part().id(), reuse.patches.build()))
        .filter(patching -> !patching.patches().isEmpty());
  }
}
