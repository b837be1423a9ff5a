package tessera.index.postings;

import java.lang.foreign.MemorySegment;
import tessera.index.io.CheckedBytes;

/** What every list of a segment needs to know of that segment. */
public record ListContext(CheckedBytes bytes, int segmentSize) {
  /** The same, for a list in memory of its own. */
  ListContext over(MemorySegment memory) {
    return new ListContext(bytes.over(memory), segmentSize);
  }
}
