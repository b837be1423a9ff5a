package tessera.store.id;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * Names one record for good. Two logs that share it agree up to it. The greater id ends the better
 * log.
 */
public record LogId(Epoch epoch, LogPosition position) implements Comparable<LogId> {
  /** The end of an empty log. */
  public static final LogId START = new LogId(Epoch.NONE, LogPosition.START);

  public static LogId read(DataInput in) throws IOException {
    return new LogId(new Epoch(in.readVLong()), new LogPosition(in.readVLong()));
  }

  public void write(DataOutput out) throws IOException {
    out.writeVLong(epoch.value());
    out.writeVLong(position.value());
  }

  @Override
  public int compareTo(LogId other) {
    int byEpoch = epoch.compareTo(other.epoch);
    return byEpoch != 0 ? byEpoch : position.compareTo(other.position);
  }

  @Override
  public String toString() {
    return epoch + ":" + position;
  }
}
