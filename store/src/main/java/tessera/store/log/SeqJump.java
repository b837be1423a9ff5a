package tessera.store.log;

import java.io.IOException;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;
import tessera.store.id.Epoch;
import tessera.store.round.InheritedTerm;

/**
 * How seq moves when an epoch opens.
 *
 * <p>A forced recovery keeps the cluster's id, so seq must pass every one that was given up, and
 * the log that survives may never have seen those. The new seq is computed from the new epoch,
 * which follows the one in the coordinator's record.
 */
public enum SeqJump {
  /** Nothing was given up, and seq goes on without a gap. */
  NONE(0, 1),

  /** What log format 1 did, which repeats seqs after a second loss. It is only ever replayed. */
  FIXED(1, 1),

  /** To a thousand times the epoch. */
  BY_EPOCH(2, 2),

  /** A forced epoch of a partitioned cluster. Only a round can move its seq. */
  BY_ROUND(3, 4);

  private static final long FIXED_SEQS = 1L << 40;

  private static final long SEQS_PER_EPOCH = 1_000;

  /** Leaves room for 10^13 batches, or for nine of the fixed jumps. */
  private static final long FORCED_EPOCHS = 10_000_000_000L;

  private final byte code;
  private final int logFormat;

  SeqJump(int code, int logFormat) {
    this.code = (byte) code;
    this.logFormat = logFormat;
  }

  /** The epoch of a forced recovery, given the coordinator's. */
  public static Epoch forcedAfter(Epoch recorded) {
    return new Epoch(recorded.value() + FORCED_EPOCHS);
  }

  /** Whether a forced recovery lies between two epochs. */
  public static boolean isForcedBetween(Epoch earlier, Epoch later) {
    return !forcedAfter(earlier).isAfter(later);
  }

  /** The seq of the snapshot that the epoch opens with. */
  public long openingSeq(Epoch epoch, long seqBefore) {
    return switch (this) {
      case NONE, BY_ROUND -> seqBefore;
      case FIXED -> seqBefore + FIXED_SEQS;
      case BY_EPOCH -> Math.max(epoch.value() * SEQS_PER_EPOCH, seqBefore + 1);
    };
  }

  /** The one that a term opened with. */
  public static SeqJump of(InheritedTerm term) {
    return Stream.of(values())
        .filter(jump -> jump.openingSeq(term.epoch(), term.seqBefore()) == term.openingSeq())
        .findFirst()
        .orElseThrow();
  }

  /** The first version of the log that has it. */
  public int logFormat() {
    return logFormat;
  }

  public void write(DataOutput out) throws IOException {
    out.writeByte(code);
  }

  public static SeqJump read(DataInput in) throws IOException {
    byte code = in.readByte();
    return Stream.of(values())
        .filter(jump -> jump.code == code)
        .findAny()
        .orElseThrow(() -> new IOException("unknown jump " + code));
  }
}
