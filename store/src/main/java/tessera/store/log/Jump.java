package tessera.store.log;

import java.io.IOException;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * How seq moves when an epoch opens.
 *
 * <p>After a forced recovery or a restore it must pass every seq that was given up, and the log
 * that survives may never have seen those. So the new seq is computed from the new epoch, and the
 * epoch is chosen from what outlives a lost log: the coordinator's record, and the time.
 */
public enum Jump {
  /** Nothing was given up, and seq goes on without a gap. */
  NONE(0, 1),

  /** What log format 1 did, which repeats seqs after a second loss. It is only ever replayed. */
  FIXED(1, 1),

  /** To a thousand times the epoch. */
  BY_EPOCH(2, 2);

  private static final long FIXED_SEQS = 1L << 40;

  /** With an epoch that counts milliseconds, this leaves room for a million batches a second. */
  private static final long SEQS_PER_EPOCH = 1_000;

  /** Leaves room for 10^13 batches, or for nine of the fixed jumps. */
  private static final long FORCED_EPOCHS = 10_000_000_000L;

  /** Leaves room for 125,000 batches in every second since a restore. */
  private static final long MILLIS_PER_FORCED_EPOCH = 8;

  /** Soon after a restore, a little skew would otherwise leave too little room. */
  private static final long LEAST_FORCED_EPOCHS = 10_000;

  /** Passes one forced recovery after the known epoch, and falls midway between any later ones. */
  private static final long RESTORED_EPOCHS = FORCED_EPOCHS * 3 / 2;

  /** Its seqs stay below 2^53, which JSON readers hold exactly. As a time it is in 2223. */
  private static final long LAST_RESTORED_EPOCH = 8_000_000_000_000L;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  private final byte code;
  private final int logFormat;

  Jump(int code, int logFormat) {
    this.code = (byte) code;
    this.logFormat = logFormat;
  }

  /**
   * The epoch of a forced recovery, given the coordinator's. No backup may ever hear of it, so it
   * stays well short of the time, and a later restore passes it even under a slow clock. That binds
   * only in a cluster that was itself restored; any other does not depend on the clock.
   */
  public static Epoch forcedAfter(Epoch known, long wallMillis) {
    if (wallMillis <= known.value()) {
      return new Epoch(known.value() + FORCED_EPOCHS);
    }
    long sinceMillis = wallMillis - known.value();
    long share = Math.max(sinceMillis / MILLIS_PER_FORCED_EPOCH, LEAST_FORCED_EPOCHS);
    return new Epoch(known.value() + Math.min(FORCED_EPOCHS, Math.min(share, sinceMillis)));
  }

  /**
   * The epoch of a restore, given the highest that the backups know of. The old cluster may have
   * gone through any number of epochs since, and only the time is known to be past them all. A
   * clock that is behind the known epoch says nothing, so then the epoch jumps.
   */
  public static Epoch restoredAfter(Epoch known, long wallMillis) {
    long epoch =
        wallMillis > known.value()
            ? wallMillis
            : notBefore(known.value() + RESTORED_EPOCHS, wallMillis);
    if (epoch > LAST_RESTORED_EPOCH) {
      throw new IllegalArgumentException(
          "this machine's clock, or a time in the backups, is centuries ahead");
    }
    return new Epoch(epoch);
  }

  /**
   * The time, or if the clock is behind a floor, a number just above that. It rises with the
   * clock's time of day, so two that start from one floor, and know nothing of each other, still
   * differ.
   */
  public static long notBefore(long floorMillis, long wallMillis) {
    return wallMillis >= floorMillis
        ? wallMillis
        : floorMillis + Math.floorMod(wallMillis, DAY_MILLIS);
  }

  /** The seq of the snapshot that the epoch opens with. */
  public long openingSeq(Epoch epoch, long seqBefore) {
    return switch (this) {
      case NONE -> seqBefore;
      case FIXED -> seqBefore + FIXED_SEQS;
      case BY_EPOCH -> Math.max(epoch.value() * SEQS_PER_EPOCH, seqBefore + 1);
    };
  }

  /** The first version of the log that has it. */
  public int logFormat() {
    return logFormat;
  }

  public void write(DataOutput out) throws IOException {
    out.writeByte(code);
  }

  public static Jump read(DataInput in) throws IOException {
    byte code = in.readByte();
    return Stream.of(values())
        .filter(jump -> jump.code == code)
        .findAny()
        .orElseThrow(() -> new IOException("unknown jump " + code));
  }
}
