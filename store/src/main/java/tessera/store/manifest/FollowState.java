package tessera.store.manifest;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import org.jspecify.annotations.Nullable;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.StreamPosition;
import tessera.store.log.LogRecord;

/**
 * What one group's log knows of the other cluster in its history.
 *
 * @param copied in a follower, the last of the source's records that it has applied. With none it
 *     needs an image.
 * @param fence this group's record of the last fence, in the log of the cluster that was fenced
 * @param beforeTake in an owner, the record of its own before its timeline's first
 */
public record FollowState(
    Lineage lineage, @Nullable StreamPosition copied, LogId fence, LogId beforeTake) {
  public static final FollowState NONE =
      new FollowState(Lineage.FIRST, null, LogId.START, LogId.START);

  /** After a change of role in this cluster's own record. */
  FollowState turnedTo(Lineage next, LogRecord record) {
    return switch (next.role()) {
      case OPEN ->
          new FollowState(next, null, fence, lineage.follows() ? record.previous() : beforeTake);
      case FENCED -> new FollowState(next, null, record.id(), beforeTake);
      case COPYING -> new FollowState(next, null, LogId.START, LogId.START);
      case FOLLOWING ->
          new FollowState(next, new StreamPosition(lineage.timeline(), fence), fence, LogId.START);
    };
  }

  /** After a change of role in this record of the owner's. */
  FollowState copying(Lineage ofOwner, LogId record) {
    return new FollowState(
        ofOwner.as(Lineage.Role.FOLLOWING),
        copied,
        ofOwner.takesWrites() ? fence : record,
        LogId.START);
  }

  FollowState at(StreamPosition position) {
    return new FollowState(lineage, position, fence, beforeTake);
  }

  /**
   * A forced recovery may have lost the {@code TAKE} of this very fence, and the writes after it.
   */
  FollowState withoutFence() {
    return new FollowState(lineage.withoutHeir(), copied, fence, beforeTake);
  }

  public static FollowState read(DataInput in) throws IOException {
    return new FollowState(
        Lineage.read(in),
        in.readByte() == 0 ? null : StreamPosition.read(in),
        LogId.read(in),
        LogId.read(in));
  }

  public void write(DataOutput out) throws IOException {
    lineage.write(out);
    out.writeByte((byte) (copied == null ? 0 : 1));
    if (copied != null) {
      copied.write(out);
    }
    fence.write(out);
    beforeTake.write(out);
  }
}
