package tessera.store.manifest;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.id.Lineage;
import tessera.store.id.LogId;
import tessera.store.id.StreamPosition;
import tessera.store.id.Succession;
import tessera.store.log.LogRecord;

/**
 * What one group's log knows of the other cluster in its history.
 *
 * @param copied in a follower, the last record of each stream that it has applied. With none it
 *     needs an image.
 * @param fence this group's record of the last fence, in the log of the cluster that was fenced
 * @param beforeTake in an owner, the record of its own before its timeline's first
 * @param isInDoubt whether it has had a forced recovery since it last began to follow. That may
 *     have lost a {@code TAKE}, and writes after it.
 */
public record FollowState(
    Lineage lineage,
    List<StreamPosition> copied,
    LogId fence,
    LogId beforeTake,
    boolean isInDoubt) {
  public static final FollowState NONE =
      new FollowState(Lineage.FIRST, List.of(), LogId.START, LogId.START, false);

  /** After a change of role in this cluster's own record. */
  FollowState turnedTo(Lineage next, LogRecord record) {
    return switch (next.role()) {
      case OPEN ->
          new FollowState(
              next, List.of(), fence, lineage.follows() ? record.previous() : beforeTake, false);
      case FENCED -> new FollowState(next, List.of(), record.id(), beforeTake, false);
      case COPYING, RELAYING, DEPOSED ->
          new FollowState(
              next,
              List.of(),
              LogId.START,
              LogId.START,
              !lineage.equals(Lineage.FIRST) || next.timeline() > 0);
      case FOLLOWING ->
          new FollowState(
              next,
              List.of(new StreamPosition(lineage.timeline(), fence)),
              fence,
              LogId.START,
              false);
    };
  }

  /** After a change of role in this record of the owner's. */
  FollowState copying(Lineage ofOwner, LogId record) {
    return new FollowState(
        ofOwner.following(Lineage.Role.FOLLOWING, lineage.sourcePartitions()),
        copied,
        ofOwner.takesWrites() ? fence : record,
        LogId.START,
        isInDoubt);
  }

  FollowState at(List<StreamPosition> positions) {
    return new FollowState(lineage, positions, fence, beforeTake, isInDoubt);
  }

  FollowState inDoubt() {
    return new FollowState(lineage, copied, fence, beforeTake, true);
  }

  /** Of a new cluster, whose history is its own. */
  static FollowState alone(long epochOffset) {
    var lineage =
        new Lineage(Lineage.Role.OPEN, 0, 0, epochOffset, LogId.START, 0, 0, Succession.NONE);
    return new FollowState(lineage, List.of(), LogId.START, LogId.START, false);
  }

  public static FollowState read(DataInput in) throws IOException {
    return new FollowState(
        Lineage.read(in),
        StreamPosition.readAll(in),
        LogId.read(in),
        LogId.read(in),
        in.readByte() != 0);
  }

  public void write(DataOutput out) throws IOException {
    lineage.write(out);
    StreamPosition.writeAll(out, copied);
    fence.write(out);
    beforeTake.write(out);
    out.writeByte((byte) (isInDoubt ? 1 : 0));
  }
}
