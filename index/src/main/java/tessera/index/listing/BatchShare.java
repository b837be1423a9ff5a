package tessera.index.listing;

import java.util.Arrays;
import org.apache.lucene.util.BytesRef;

/**
 * The lines of one batch that concern one partition, as the client wrote them.
 *
 * @param ndjson has no blank line
 * @param lineNumbers where each line stood in the client's batch, from 1
 */
public record BatchShare(int partition, int partitions, byte[] ndjson, int[] lineNumbers) {
  public boolean hasLinesOf(BatchShare other) {
    return Arrays.equals(ndjson, other.ndjson) && Arrays.equals(lineNumbers, other.lineNumbers);
  }

  /**
   * Checks the splitter's reading of an id against the parser's. A listing in the wrong partition
   * could later be there twice.
   */
  public void requireOwn(byte[] id) {
    if (Partitioner.partitionOf(new BytesRef(id), partitions) != partition) {
      throw new IllegalStateException("a line was sent to partition " + partition + " in error");
    }
  }
}
