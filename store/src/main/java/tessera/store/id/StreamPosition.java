package tessera.store.id;

import java.io.IOException;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * How far a follower has come in the log of one of its source's groups.
 *
 * @param timeline the one whose owner has that log
 */
public record StreamPosition(long timeline, LogId after) {
  public static StreamPosition read(DataInput in) throws IOException {
    return new StreamPosition(in.readVLong(), LogId.read(in));
  }

  public void write(DataOutput out) throws IOException {
    out.writeVLong(timeline);
    after.write(out);
  }
}
