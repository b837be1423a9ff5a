package tessera.index.updates;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Bounds on what patches have done to one column. Each patched value lies in [min, max], and is
 * within either the ratio or the jump of the value that the segment was written with. Bounds that
 * are too wide cost time and change no answer.
 *
 * @param ratio in 1,024ths of the written value, and at most a half
 * @param jump the greatest of the moves that were more than half the written value
 */
public record Drift(long min, long max, int ratio, int jump) {
  public static final Drift NONE = new Drift(Long.MAX_VALUE, Long.MIN_VALUE, 0, 0);

  private static final int WHOLE = 1024;

  /** The least ratio of this already exceeds any move, and no ratio of it overflows. */
  private static final long VAST = 1L << 40;

  public static Drift of(long written, int move) {
    long value = written + move;
    long distance = Math.abs((long) move);
    long magnitude = magnitude(written);
    return 2 * distance < magnitude
        ? new Drift(value, value, (int) Math.ceilDiv(distance * WHOLE, magnitude), 0)
        : new Drift(value, value, 0, (int) distance);
  }

  static Drift read(DataInput in) throws IOException {
    return new Drift(in.readZLong(), in.readZLong(), in.readVInt(), in.readVInt());
  }

  void write(DataOutput out) throws IOException {
    out.writeZLong(min);
    out.writeZLong(max);
    out.writeVInt(ratio);
    out.writeVInt(jump);
  }

  Drift and(Drift other) {
    return new Drift(
        Math.min(min, other.min),
        Math.max(max, other.max),
        Math.max(ratio, other.ratio),
        Math.max(jump, other.jump));
  }

  /**
   * No value that was written as this or more is now less than the result. That holds for the
   * greater ones too because the ratio is under 1: their reach grows more slowly than they do.
   */
  public long lowestFrom(long written) {
    long reach = reach(written);
    return Math.max(written, Long.MIN_VALUE + reach) - reach;
  }

  /** No value that was written as this or less is now more than the result. */
  public long highestUpTo(long written) {
    long reach = reach(written);
    return Math.min(written, Long.MAX_VALUE - reach) + reach;
  }

  /** A value that was written further than this from a bound is still on its own side of it. */
  public long margin(long bound) {
    return Math.max(jump, magnitude(bound) * ratio / (WHOLE - ratio) + 3);
  }

  private long reach(long written) {
    return Math.max(jump, Math.ceilDiv(magnitude(written) * ratio, WHOLE));
  }

  private static long magnitude(long value) {
    return Math.abs(Math.clamp(value, -VAST, VAST));
  }
}
