package tessera.cluster.replication;

import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.LogMessage.RecordPiece;
import tessera.index.LengthPrefixed;
import tessera.store.id.LogId;

/**
 * The leading bytes of the one record that is arriving in pieces. A record is the same on every
 * node, so they outlast a stream: the next goes on where that stopped, from any parent and in any
 * epoch.
 */
public final class RecordAssembler {
  private static final Duration KEPT = Duration.ofMinutes(1);
  private static final Duration A_WHILE = Duration.ofMillis(500);
  private static final Duration IN_GOOD_TIME = Duration.ofSeconds(30);
  private static final Duration LATELY = Duration.ofSeconds(2);

  /** Well over one flush of the busiest stream. */
  private static final int LARGE_BYTES = 2 << 20;

  private final LocalNode self;
  private @Nullable LogId record;
  private int recordBytes;
  private byte[] bytes = {};
  private int filledBytes;
  private long fedAt;
  private long begunAt;
  private OptionalLong largeAt = OptionalLong.empty();

  public RecordAssembler(LocalNode self) {
    this.self = self;
  }

  /** Lets go of a record that nobody sends any more. */
  public void tick() {
    if (record != null && self.passed(KEPT, fedAt)) {
      clear();
    }
  }

  /**
   * Whether a record has been coming for a while, and at that pace will be whole in good time. The
   * node then trails its parent, but that does not show that another link would be better.
   */
  public boolean isComingAlong() {
    double leftNanos = (double) (self.now() - begunAt) * (recordBytes - filledBytes) / filledBytes;
    return record != null && self.passed(A_WHILE, begunAt) && leftNanos < IN_GOOD_TIME.toNanos();
  }

  /**
   * Whether pieces of one have come lately. That outlasts the last, until it has been passed on.
   */
  public boolean isBusyWithALargeRecord() {
    return largeAt.isPresent() && !self.passed(LATELY, largeAt.getAsLong());
  }

  /** How much it has of this piece's record. */
  int heldBytesOf(RecordPiece piece) {
    return piece.record().equals(record) && piece.recordBytes() == recordBytes ? filledBytes : 0;
  }

  /** Takes a piece that leaves no gap, and gives the record if that completes it. */
  Optional<byte[]> add(RecordPiece piece) {
    if (heldBytesOf(piece) == 0) {
      clear();
      record = piece.record();
      recordBytes = piece.recordBytes();
      begunAt = self.now();
    }
    fedAt = self.now();
    if (recordBytes >= LARGE_BYTES && piece.bytes().length > 0) {
      largeAt = OptionalLong.of(fedAt);
    }
    int end = piece.offset() + piece.bytes().length;
    if (end > bytes.length) {
      bytes =
          Arrays.copyOf(
              bytes, Math.max(end, LengthPrefixed.nextCapacity(filledBytes, recordBytes)));
    }
    System.arraycopy(piece.bytes(), 0, bytes, piece.offset(), piece.bytes().length);
    filledBytes = Math.max(filledBytes, end);
    if (filledBytes < recordBytes) {
      return Optional.empty();
    }
    byte[] whole = bytes;
    clear();
    return Optional.of(whole);
  }

  private void clear() {
    record = null;
    bytes = new byte[0];
    filledBytes = 0;
  }
}
