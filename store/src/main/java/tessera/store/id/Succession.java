package tessera.store.id;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.lucene.store.DataInput;
import org.apache.lucene.store.DataOutput;

/**
 * The forced promotions that have led to a history, or in a deposed cluster to the one that deposed
 * it.
 *
 * @param count how many there were
 * @param timeline the one that the last began
 * @param parentId the id of the history that it left
 * @param sharedSeq the last seq that it has of that history
 * @param rivals the clusters that may still take writes in an earlier history
 */
public record Succession(
    int count, long timeline, long parentId, long sharedSeq, List<Rival> rivals) {
  public static final Succession NONE = new Succession(0, 0, 0, 0, List.of());

  /** Another cluster that may be taking writes, with HOST:PORT of some of its nodes. */
  public record Rival(long clusterId, List<String> peers) {
    public static List<Rival> readAll(DataInput in) throws IOException {
      List<Rival> rivals = new ArrayList<>();
      for (int left = in.readVInt(); left > 0; left--) {
        long clusterId = in.readLong();
        List<String> peers = new ArrayList<>();
        for (int unread = in.readVInt(); unread > 0; unread--) {
          peers.add(in.readString());
        }
        rivals.add(new Rival(clusterId, List.copyOf(peers)));
      }
      return List.copyOf(rivals);
    }

    public static void writeAll(List<Rival> rivals, DataOutput out) throws IOException {
      out.writeVInt(rivals.size());
      for (Rival rival : rivals) {
        out.writeLong(rival.clusterId);
        out.writeVInt(rival.peers.size());
        for (String peer : rival.peers) {
          out.writeString(peer);
        }
      }
    }
  }

  public Succession {
    rivals = List.copyOf(rivals);
  }

  public Succession withRivals(List<Rival> others) {
    return new Succession(count, timeline, parentId, sharedSeq, others);
  }

  static Succession read(DataInput in) throws IOException {
    int count = in.readVInt();
    if (count == 0) {
      return NONE;
    }
    var bare = new Succession(count, in.readVLong(), in.readLong(), in.readVLong(), List.of());
    return bare.withRivals(Rival.readAll(in));
  }

  void write(DataOutput out) throws IOException {
    out.writeVInt(count);
    if (count == 0) {
      return;
    }
    out.writeVLong(timeline);
    out.writeLong(parentId);
    out.writeVLong(sharedSeq);
    Rival.writeAll(rivals, out);
  }
}
