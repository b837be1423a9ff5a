package tessera.index.listing;

import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.StringHelper;

/**
 * Divides listings by a hash of the id alone, into a cluster's partitions or an export's slices.
 */
public final class Partitioner {
  /** Stored partitions and exports across releases rest on the hash and its seed. */
  private static final int SEED = 0;

  private Partitioner() {}

  /** Which of so many partitions holds the listing with this id, in UTF-8. */
  public static int partitionOf(BytesRef id, int partitions) {
    return partitionOf(hash(id), partitions);
  }

  public static int partitionOf(String id, int partitions) {
    return partitionOf(new BytesRef(id), partitions);
  }

  static int partitionOf(int hash, int partitions) {
    return Integer.remainderUnsigned(hash, partitions);
  }

  static int hash(BytesRef id) {
    return StringHelper.murmurhash3_x86_32(id, SEED);
  }
}
