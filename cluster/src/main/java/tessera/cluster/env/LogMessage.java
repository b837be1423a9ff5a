package tessera.cluster.env;

import java.util.List;
import org.jspecify.annotations.Nullable;
import tessera.store.config.SizeLimits;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/** A child's subscription to its parent's records. */
public sealed interface LogMessage extends Message {
  /**
   * Subscribes to the records after one. Only a candidate asks for the uncommitted {@code tail}.
   * With {@code anyOrder}, the child puts appends back in order.
   *
   * @param inPieces always true. A parent of 0.5.0 requires it.
   * @param lastWrite one after that record, if a takeover may have lost it
   */
  record Follow(
      long session,
      LogId after,
      boolean tail,
      boolean anyOrder,
      boolean inPieces,
      @Nullable LogId lastWrite)
      implements LogMessage {}

  /** Ends a subscription from the parent's side. */
  record Decline(long session, Reason reason) implements LogMessage {
    public enum Reason {
      /** The parent no longer has the next record. */
      RECLAIMED,
      /** The child's committed record is not in the parent's log. */
      DIVERGED,
      /** That record is, but a takeover in doubt has passed over the child's last write. */
      PASSED_OVER
    }
  }

  /** Ends a subscription from the child's side. */
  record Leave(long session) implements LogMessage {}

  /**
   * The next records or a piece of the next, if any, and the commit point. A {@code standby} must
   * sync them.
   */
  record Append(
      long session,
      LogPosition after,
      List<byte[]> records,
      @Nullable RecordPiece piece,
      LogPosition committed,
      boolean standby)
      implements LogMessage {
    public long dataBytes() {
      return records.stream().mapToLong(record -> record.length).sum()
          + (piece == null ? 0 : piece.bytes.length);
    }

    public boolean carriesData() {
      return dataBytes() > 0;
    }
  }

  /** The bytes at an offset of a record that is {@code recordBytes} long. */
  record RecordPiece(LogId record, int recordBytes, int offset, byte[] bytes) {
    public boolean isWellFormed() {
      return offset >= 0
          && offset <= recordBytes - bytes.length
          && recordBytes < SizeLimits.FRAME_BYTES;
    }
  }

  /**
   * The child's log equals its parent's up to {@code matched}, and is synced up to {@code durable}.
   *
   * @param nextBytes how much it has of the next record, if that is coming in pieces
   */
  record Ack(long session, LogPosition matched, LogPosition durable, @Nullable Integer nextBytes)
      implements LogMessage {}
}
