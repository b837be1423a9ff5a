package tessera.store.checkpoint;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.part.Blob;
import tessera.store.part.PartId;

/**
 * The images of all of a cluster's groups, at one round. A backup lists them as one image, in which
 * the names of partition 3's files begin with {@code p3-}.
 *
 * @param ordering that of the group which orders writes
 * @param partitions those that hold the listings. If there is one, it is that same image.
 */
public record GroupImages(Image ordering, List<Image> partitions) {
  private static final Pattern PREFIXED = Pattern.compile("p(0|[1-9][0-9]{0,2})-(.*)");

  /**
   * The name of a backup's file.
   *
   * @param partition {@link GroupId#NO_PARTITION} if it has no prefix
   * @param own the name that a node gives it
   */
  public record Name(int partition, String own) {
    public static Name of(GroupId group, String own) {
      return new Name(group.isPartitioned() ? group.partition() : GroupId.NO_PARTITION, own);
    }

    public static Name parse(String name) {
      Matcher match = PREFIXED.matcher(name);
      return match.matches()
          ? new Name(Integer.parseInt(match.group(1)), match.group(2))
          : new Name(GroupId.NO_PARTITION, name);
    }

    @Override
    public String toString() {
      return partition == GroupId.NO_PARTITION ? own : "p" + partition + "-" + own;
    }
  }

  /** Undoes {@link #joined}. */
  public static GroupImages of(Image joined) {
    Image ordering = new Image(joined.at(), blobsOf(GroupId.NO_PARTITION, joined));
    int last =
        joined.blobs().stream()
            .mapToInt(blob -> Name.parse(blob.name()).partition)
            .max()
            .orElseThrow();
    List<Image> partitions = new ArrayList<>();
    for (int partition = 0; partition <= last; partition++) {
      List<Blob> blobs = blobsOf(partition, joined);
      PartId checkpoint = PartId.parse(blobs.getLast().name()).orElseThrow();
      partitions.add(
          new Image(new LogId(checkpoint.epoch(), new LogPosition(checkpoint.number())), blobs));
    }
    return new GroupImages(ordering, partitions.isEmpty() ? List.of(ordering) : partitions);
  }

  /** Of several partitions: all as one image, which ends with the ordering group's checkpoint. */
  public Image joined() {
    List<Blob> all = new ArrayList<>();
    for (int partition = 0; partition < partitions.size(); partition++) {
      for (Blob blob : partitions.get(partition).blobs()) {
        all.add(renamed(blob, new Name(partition, blob.name()).toString()));
      }
    }
    all.addAll(ordering.blobs());
    return new Image(ordering.at(), all);
  }

  private static List<Blob> blobsOf(int partition, Image joined) {
    return joined.blobs().stream()
        .filter(blob -> Name.parse(blob.name()).partition == partition)
        .map(blob -> renamed(blob, Name.parse(blob.name()).own))
        .toList();
  }

  private static Blob renamed(Blob blob, String name) {
    return new Blob(name, blob.lengthBytes(), blob.checksum());
  }
}
