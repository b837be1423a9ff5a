package tessera.index.segment;

import java.util.List;
import tessera.index.schema.Schema;

/** Builds the small segment of one flush, in memory. */
public final class SegmentBuilder {
  private SegmentBuilder() {}

  /** The documents have distinct ids and come in any order. There is at least one. */
  public static byte[] build(List<Document> documents, Schema schema) {
    throw new UnsupportedOperationException();
  }
}
