package tessera.store.merge;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapBudget;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.Reading;
import tessera.index.segment.Segment;
import tessera.index.updates.Deletes;
import tessera.index.updates.Patches;
import tessera.index.write.Document;
import tessera.index.write.SegmentBuilder;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.part.StoredSegment;

/**
 * Gives a merge its inputs as indexed for the next schema. One with no such edition is analysed
 * anew, in runs that are spilled to a scratch file, so the heap holds only one run.
 */
final class Reindexing {
  private static final long RUN_BYTES = HeapBudget.OF_THIS_JVM.reindexingRunBytes();

  private final Schema from;
  private final Schema to;
  private final int format;
  private final DataFile spill;
  private final FileOutput out;
  private final List<Long> runEnds = new ArrayList<>();
  private final List<Document> run = new ArrayList<>();
  private long runBytes;

  Reindexing(Schema from, Schema to, int format, DataFile spill, BooleanSupplier cancelled) {
    this.from = from;
    this.to = to;
    this.format = format;
    this.spill = spill;
    this.out = new FileOutput(spill, cancelled);
  }

  Schema schema() {
    return to;
  }

  DataFile spill() {
    return spill;
  }

  /** Segments of the next schema with just the inputs' live listings. Once, in a job. */
  List<LiveSegment> of(List<StoredSegment> inputs, Arena scratch) {
    List<LiveSegment> editions = new ArrayList<>();
    for (StoredSegment input : inputs) {
      if (input.hasEdition(to)) {
        editions.add(input.under(to).live());
      } else {
        Reading.of(List.of(input.live()), readers -> analyse(readers.getFirst()));
      }
    }
    endRun();
    long start = 0;
    for (long end : runEnds) {
      Segment segment = Segment.open(spill.name(), spill.bytes().asSlice(start, end - start), to);
      editions.add(
          new LiveSegment(
              segment,
              Deletes.allocate(segment.size(), scratch),
              0,
              Patches.allocate(segment.size(), scratch),
              0));
      start = end;
    }
    return editions;
  }

  private Reindexing analyse(LiveSegment input) {
    BytesRefBuilder stored = new BytesRefBuilder();
    for (int position = 0; position < input.segment().size(); position++) {
      if (input.isLive(position)) {
        input.stored(position, stored);
        Listing listing =
            Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), from).under(to);
        run.add(Document.of(listing, to));
        runBytes += run.getLast().buildBytes();
        if (runBytes >= RUN_BYTES) {
          endRun();
        }
      }
    }
    return this;
  }

  private void endRun() {
    if (!run.isEmpty()) {
      byte[] segment = SegmentBuilder.build(run, to, format);
      out.write(segment, 0, segment.length);
      runEnds.add(out.written().lengthBytes());
      run.clear();
      runBytes = 0;
    }
  }
}
