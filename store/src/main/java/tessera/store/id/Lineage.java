package tessera.store.id;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * A cluster's place in a history that it may share with a follower or a source. All its groups
 * change it at the same round. See journal/followers.md.
 *
 * @param historyId what tokens carry, or 0 if that is the cluster's own id
 * @param timeline rises by one whenever another cluster becomes the owner, which orders the writes
 * @param epochOffset what the owner adds to its primary's epoch, to get that of its tokens
 * @param turn the record in the owner's ordering log that last opened or fenced it. A cluster that
 *     has released a fence names that.
 * @param heir the cluster id of the follower for which {@code turn} is a fence, or 0 if it is none
 * @param sourcePartitions those of the owner, if that is another cluster, or else 0. A deposed
 *     cluster keeps what it had.
 */
public record Lineage(
    Role role,
    long historyId,
    long timeline,
    long epochOffset,
    LogId turn,
    long heir,
    int sourcePartitions,
    Succession succession) {
  /** Of a cluster that has never followed, and never been fenced. */
  public static final Lineage FIRST =
      new Lineage(Role.OPEN, 0, 0, 0, LogId.START, 0, 0, Succession.NONE);

  /** Of a new follower. */
  public static Lineage copying(long historyId, int sourcePartitions) {
    return new Lineage(
        Role.COPYING, historyId, 0, 0, LogId.START, 0, sourcePartitions, Succession.NONE);
  }

  /** What a cluster does with writes. */
  public enum Role {
    /** It takes them. */
    OPEN,
    /** It is still the owner, but logs nothing that a follower would copy. */
    FENCED,
    /** It is a follower that has no state of its source yet. */
    COPYING,
    /** It copies them from the owner. */
    FOLLOWING,
    /** It has handed over to a cluster of another layout, and only passes them on. */
    RELAYING,
    /** Another has been promoted by force, and has gone on in a history of its own. */
    DEPOSED
  }

  /** Whether another cluster is the owner. */
  public boolean follows() {
    return copies() || role == Role.RELAYING || role == Role.DEPOSED;
  }

  public boolean copies() {
    return role == Role.COPYING || role == Role.FOLLOWING;
  }

  public boolean takesWrites() {
    return role == Role.OPEN;
  }

  /** The id that this cluster's clients see. */
  public long historyIdOr(long clusterId) {
    return historyId == 0 ? clusterId : historyId;
  }

  /** The epoch of the tokens that the owner's primary of this epoch issues. */
  public Epoch tokenEpoch(Epoch ofOwner) {
    return epochOffset == 0 ? ofOwner : new Epoch(Math.max(1, ofOwner.value() + epochOffset));
  }

  /** The same place in the history, as a follower of a cluster with so many partitions has it. */
  public Lineage following(Role other, int partitions) {
    return new Lineage(other, historyId, timeline, epochOffset, turn, heir, partitions, succession);
  }

  public Lineage withOffset(long offset) {
    return new Lineage(role, historyId, timeline, offset, turn, heir, sourcePartitions, succession);
  }

  /** With this id, unless it names one. */
  public Lineage inHistory(long id) {
    return new Lineage(
        role, historyIdOr(id), timeline, epochOffset, turn, heir, sourcePartitions, succession);
  }

  /** Whether its cluster follows, has followed or has been fenced. */
  public boolean isShared() {
    return !takesWrites() || historyId != 0;
  }

  public static Lineage read(DataInput in) throws IOException {
    int role = in.readVInt();
    if (role < 0 || role >= Role.values().length) {
      throw new IOException("unknown role " + role);
    }
    return new Lineage(
        Role.values()[role],
        in.readLong(),
        in.readVLong(),
        in.readZLong(),
        LogId.read(in),
        in.readLong(),
        in.readVInt(),
        Succession.read(in));
  }

  @SuppressWarnings("EnumOrdinal")
  public void write(DataOutput out) throws IOException {
    out.writeVInt(role.ordinal());
    out.writeLong(historyId);
    out.writeVLong(timeline);
    out.writeZLong(epochOffset);
    turn.write(out);
    out.writeLong(heir);
    out.writeVInt(sourcePartitions);
    succession.write(out);
  }
}
