package tessera.index.segment;

import java.util.List;
import tessera.index.schema.Schema;

/** All that a read needs of one snapshot. Each id is live in at most one segment; largest first. */
public record IndexView(Schema schema, List<LiveSegment> segments) {
  /** The same snapshot, for a reader that trusts no block until it has verified it itself. */
  public IndexView unverified() {
    return new IndexView(schema, segments.stream().map(live -> live.unverified(schema)).toList());
  }
}
