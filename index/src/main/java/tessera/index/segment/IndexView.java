package tessera.index.segment;

import java.util.List;
import tessera.index.schema.Schema;

/** All that a read needs of one snapshot. Each id is live in at most one segment; largest first. */
public record IndexView(Schema schema, List<LiveSegment> segments) {}
