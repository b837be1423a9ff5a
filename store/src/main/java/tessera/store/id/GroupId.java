package tessera.store.id;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Names the nodes that share one log. A cluster of one partition is one such group. One of more has
 * a group for each partition, and the primary's, which orders their writes and holds no listings.
 *
 * @param partition from 0, or {@link #NO_PARTITION} for the primary's group
 * @param partitions how many the cluster has
 */
public record GroupId(int partition, int partitions) {
  public static final int NO_PARTITION = -1;
  public static final int MAX_PARTITIONS = 256;

  /** The whole of a cluster that has one partition. */
  public static final GroupId SOLE = new GroupId(0, 1);

  public GroupId {
    if (partitions < 1 || partitions > MAX_PARTITIONS) {
      throw new IllegalArgumentException("a cluster has 1 to " + MAX_PARTITIONS + " partitions");
    }
    if (partition >= partitions || partition < (partitions == 1 ? 0 : NO_PARTITION)) {
      throw new IllegalArgumentException(
          "there is no partition %d in a cluster of %d".formatted(partition, partitions));
    }
  }

  /** The group that orders the writes of a cluster with so many partitions. */
  public static GroupId primaryOf(int partitions) {
    return partitions == 1 ? SOLE : new GroupId(NO_PARTITION, partitions);
  }

  /** Whether its cluster has other groups. */
  public boolean isPartitioned() {
    return partitions > 1;
  }

  /** Whether its leader is the cluster's primary. If not, it is a partition's builder. */
  public boolean ordersWrites() {
    return partitions == 1 || partition == NO_PARTITION;
  }

  public boolean holdsListings() {
    return partition != NO_PARTITION;
  }

  public GroupId primaryGroup() {
    return primaryOf(partitions);
  }

  /** The group of another partition of the same cluster. */
  public GroupId withPartition(int other) {
    return new GroupId(other, partitions);
  }

  /** Its cluster's groups that hold listings, by partition. */
  public List<GroupId> partitionGroups() {
    return IntStream.range(0, partitions).mapToObj(this::withPartition).toList();
  }

  /** All of its cluster's groups, the primary's first. */
  public List<GroupId> allGroups() {
    return IntStream.range(primaryGroup().partition, partitions)
        .mapToObj(this::withPartition)
        .toList();
  }

  @Override
  public String toString() {
    if (!isPartitioned()) {
      return "a cluster of one partition";
    }
    return holdsListings()
        ? "partition %d of %d".formatted(partition, partitions)
        : "the primary's group of %d partitions".formatted(partitions);
  }

  public static GroupId read(DataInput in) throws IOException {
    try {
      return new GroupId(in.readZInt(), in.readVInt());
    } catch (IllegalArgumentException noSuchGroup) {
      throw new IOException(noSuchGroup);
    }
  }

  public void write(DataOutput out) throws IOException {
    out.writeZInt(partition);
    out.writeVInt(partitions);
  }
}
