package tessera.verify.search;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Listing;
import tessera.index.listing.Operation;
import tessera.index.listing.Operations;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.segment.IndexView;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.PatchPolicy;
import tessera.index.segment.Segment;
import tessera.index.text.Synonyms;
import tessera.index.updates.Deletes;
import tessera.index.updates.PatchSet;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.index.write.SegmentMerger;
import tessera.verify.oracle.Oracle;
import tools.jackson.databind.JsonNode;

/** Segments in memory, one for each batch until merged, and an oracle fed the same batches. */
final class Catalogue {
  static final Schema SCHEMA = Schema.listings();

  /** A view, and the seq at which the oracle gives its answers. */
  record Snapshot(IndexView view, long seq) {}

  final Oracle oracle = new Oracle(SCHEMA);
  int patchedInPlace;
  private final Arena arena = Arena.ofAuto();
  private final List<LiveSegment> segments = new ArrayList<>();

  private Synonyms synonyms = Synonyms.NONE;

  void setSynonyms(JsonNode rules) {
    oracle.skipTo(oracle.seq() + 1);
    oracle.setSynonyms(rules, oracle.seq());
    synonyms = Synonyms.parse(rules);
  }

  Snapshot snapshot() {
    Comparator<LiveSegment> bySize = Comparator.comparingInt(live -> live.segment().size());
    return new Snapshot(
        new IndexView(SCHEMA, segments.stream().sorted(bySize.reversed()).toList(), synonyms),
        oracle.seq());
  }

  void apply(byte[] ndjson) {
    oracle.apply(ndjson);
    Map<ByteBuffer, Listing> written = new LinkedHashMap<>();
    for (Operation operation : Operations.parse(ndjson, SCHEMA)) {
      if (operation instanceof Operation.Patch patch && patchInPlace(patch)) {
        patchedInPlace++;
        continue;
      }
      ByteBuffer id = ByteBuffer.wrap(operation.id());
      Listing old = written.containsKey(id) ? written.remove(id) : delete(operation.id());
      if (operation instanceof Operation.Put put) {
        written.put(id, put.listing());
      } else if (operation instanceof Operation.Patch patch && old != null) {
        written.put(id, old.patched(patch));
      }
    }
    if (!written.isEmpty()) {
      List<Document> documents =
          written.values().stream().map(listing -> Document.of(listing, SCHEMA)).toList();
      add(SegmentBuilder.build(documents, SCHEMA, Segment.FORMAT));
    }
  }

  void merge(Predicate<LiveSegment> chosen) throws IOException {
    List<LiveSegment> inputs = segments.stream().filter(chosen).toList();
    if (!inputs.isEmpty()) {
      segments.removeAll(inputs);
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      if (SegmentMerger.merge(inputs, SCHEMA, Segment.FORMAT, out, arena).size() > 0) {
        add(out.toByteArray());
      }
    }
  }

  private void add(byte[] bytes) {
    MemorySegment memory = arena.allocate(bytes.length).copyFrom(MemorySegment.ofArray(bytes));
    Segment segment = Segment.open("test", memory, SCHEMA);
    // The rest are read in place, as on a node that is short of memory.
    if (bytes.length % 8 != 0) {
      segment.load(arena);
    }
    segments.add(new LiveSegment(segment, Deletes.allocate(segment.size(), arena), 0));
  }

  private boolean patchInPlace(Operation.Patch patch) {
    Overlay overlay = Overlay.of(patch, SCHEMA);
    for (int i = 0; overlay != null && i < segments.size(); i++) {
      LiveSegment live = segments.get(i);
      int position = live.find(patch.id());
      if (position >= 0 && PatchPolicy.allows(live, position, overlay)) {
        live.patches().apply(new PatchSet.Builder().add(position, overlay).build());
        segments.set(i, live.newest());
        return true;
      }
    }
    return false;
  }

  /** Returns the listing that it deleted, or null. */
  private Listing delete(byte[] id) {
    for (int i = 0; i < segments.size(); i++) {
      LiveSegment live = segments.get(i);
      int position = live.find(id);
      if (position >= 0) {
        live.deletes().add(position);
        segments.set(i, live.newest());
        BytesRefBuilder stored = new BytesRefBuilder();
        live.stored(position, stored);
        return Listing.fromStored(stored.toBytesRef().bytes, SCHEMA);
      }
    }
    return null;
  }
}
