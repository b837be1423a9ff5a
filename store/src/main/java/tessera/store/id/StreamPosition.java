package tessera.store.id;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * How far a follower has come in the log of one of its source's groups.
 *
 * @param timeline the one whose owner has that log
 */
public record StreamPosition(long timeline, LogId after) {
  public static List<StreamPosition> readAll(DataInput in) throws IOException {
    List<StreamPosition> all = new ArrayList<>();
    for (int left = in.readVInt(); left > 0; left--) {
      all.add(new StreamPosition(in.readVLong(), LogId.read(in)));
    }
    return List.copyOf(all);
  }

  public static void writeAll(DataOutput out, List<StreamPosition> all) throws IOException {
    out.writeVInt(all.size());
    for (StreamPosition position : all) {
      out.writeVLong(position.timeline);
      position.after.write(out);
    }
  }
}
