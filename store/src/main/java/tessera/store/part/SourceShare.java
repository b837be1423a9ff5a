package tessera.store.part;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.id.GroupId;

/**
 * What one group of a follower takes of its source, whose partitions are as many as its own
 * cluster's, or a multiple or a divisor of that.
 *
 * <p>It copies a <em>stream</em> for each of the source's groups that has any of its listings or
 * keys. The first stream also gives it seqs, time and configuration.
 */
public record SourceShare(GroupId group, int sourcePartitions) {
  /** Both partitions of an id are remainders of one hash. */
  public static boolean isPossible(int partitions, int sourcePartitions) {
    return partitions % sourcePartitions == 0 || sourcePartitions % partitions == 0;
  }

  public boolean hasEqualLayout() {
    return group.partitions() == sourcePartitions;
  }

  /** The source's groups, by stream. */
  public List<GroupId> sources() {
    int modulus = Math.min(sourcePartitions, group.partitions());
    return GroupId.primaryOf(sourcePartitions).allGroups().stream()
        .filter(
            source ->
                (group.ordersWrites() && source.ordersWrites())
                    || (group.holdsListings()
                        && source.holdsListings()
                        && source.partition() % modulus == group.partition() % modulus))
        .toList();
  }

  /** Whether it has any use for such parts. A partition's keys are spare copies. */
  public boolean takes(int stream, PartId.Kind kind) {
    return switch (kind) {
      case SEGMENT, VERSIONS, CHANGES, IDS -> group.holdsListings();
      case KEYS -> group.ordersWrites() && stream == 0;

      case PREPARED, IMAGE -> true;
    };
  }

  /** Each of the source's groups names its parts by itself, so joined streams need new names. */
  public PartId rename(int stream, PartId id) {
    return id.withOrigin(id.origin() * sources().size() + stream);
  }

  public Part rename(int stream, Part part) {
    return part.named(rename(stream, part.id()));
  }

  /** Whether its segments have the listings of other partitions too. */
  public boolean isSplit() {
    return group.partitions() > sourcePartitions;
  }

  /**
   * In a split, the partition that pulls this group's stream for all groups that copy it. It may be
   * this one.
   */
  public Optional<GroupId> lender() {
    GroupId source = sources().getFirst();
    return Optional.of(source)
        .filter(_ -> isSplit() && source.holdsListings())
        .map(_ -> group.withPartition(source.partition()));
  }

  /** Whether another stream brings the rows that every partition has, which this part has too. */
  public boolean repeatsSharedRows(PartId renamed) {
    int firstWithListings = group.ordersWrites() && sourcePartitions > 1 ? 1 : 0;
    return renamed.kind() == PartId.Kind.VERSIONS
        && renamed.origin() % sources().size() != firstWithListings;
  }

  public static SourceShare read(DataInput in) throws IOException {
    try {
      return new SourceShare(GroupId.read(in), GroupId.primaryOf(in.readVInt()).partitions());
    } catch (IllegalArgumentException noSuchGroup) {
      throw new IOException(noSuchGroup);
    }
  }

  public void write(DataOutput out) throws IOException {
    group.write(out);
    out.writeVInt(sourcePartitions);
  }
}
