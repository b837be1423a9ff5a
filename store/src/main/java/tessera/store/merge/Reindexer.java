package tessera.store.merge;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.lucene.util.BytesRefBuilder;
import tessera.index.listing.Listing;
import tessera.index.memory.HeapPool;
import tessera.index.schema.Schema;
import tessera.index.segment.LiveSegment;
import tessera.index.segment.SegmentAccess;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.segment.StoredSegment;

/**
 * Gives a merge its inputs as indexed for the next schema. One with no such edition is analysed
 * anew.
 */
public final class Reindexer {
  private final Schema from;
  private final Schema to;

  /** A merge places vectors by itself, so no text need be analysed for that. */
  private final boolean onlyCodebooksDiffer;

  private final DataFile spill;
  private final SpilledRuns runs;

  public Reindexer(Schema from, Schema to, int format, FileOutput spill, HeapPool heap) {
    this.from = from;
    this.to = to;
    onlyCodebooksDiffer = from.withoutCodebooks().equals(to.withoutCodebooks());
    this.spill = spill.file();
    this.runs = new SpilledRuns(to, format, spill, heap);
  }

  Schema schema() {
    return to;
  }

  DataFile spill() {
    return spill;
  }

  /** What {@link #of} would have spilled in all, once its job has failed part-way. */
  long expectedSpillBytes(List<StoredSegment> inputs) {
    return runs.expectedBytes(
        inputs.stream()
            .filter(input -> !input.hasEdition(to) && !onlyCodebooksDiffer)
            .mapToLong(input -> input.live().liveCount())
            .sum());
  }

  /** Segments of the next schema with just the inputs' live listings. Once, in a job. */
  List<LiveSegment> of(List<StoredSegment> inputs, Arena scratch) {
    List<LiveSegment> editions = new ArrayList<>();
    try (runs) {
      for (StoredSegment input : inputs) {
        if (input.hasEdition(to)) {
          editions.add(input.under(to).live());
        } else if (onlyCodebooksDiffer) {
          editions.add(input.live());
        } else {
          SegmentAccess.of(List.of(input.live()), readers -> analyse(readers.getFirst()));
        }
      }
      editions.addAll(runs.finish(scratch));
    }
    return editions;
  }

  /** The same, for segments that have one edition and no file of their own. */
  public List<LiveSegment> ofRuns(List<LiveSegment> inputs, Arena scratch) {
    try (runs) {
      inputs.forEach(this::analyse);
      return runs.finish(scratch);
    }
  }

  private Reindexer analyse(LiveSegment input) {
    BytesRefBuilder stored = new BytesRefBuilder();
    for (int position = 0; position < input.segment().size(); position++) {
      if (input.isLive(position)) {
        input.stored(position, stored);
        Listing listing =
            Listing.fromStored(Arrays.copyOf(stored.bytes(), stored.length()), from).under(to);
        runs.add(listing);
      }
    }
    return this;
  }
}
