package tessera.store.follow;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.ByteBuffersDataOutput;
import tessera.index.io.CorruptDataException;
import tessera.store.context.StoreContext;
import tessera.store.env.Disk;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Checksums;
import tessera.store.id.Succession.Rival;

/**
 * The file {@code followers}: the other clusters that have shared this one's history, and so may
 * take its place by force. Nothing waits for it, and a damaged one counts as empty, since the other
 * nodes have their own and pass them on.
 *
 * <p>It holds a magic number, a version, this cluster's id, the others' ids and addresses, the rest
 * of each {@link KnownCluster}, and a CRC32C of those. 0.6.0 neither writes nor reads that rest.
 */
public final class FollowersFile {
  public static final String NAME = "followers";
  private static final String NEXT = NAME + "-next";
  private static final int MAGIC = 0x4c465354; // "TSFL"
  private static final int VERSION = 1;
  private static final int MOST_CLUSTERS = 64;
  private static final int MOST_BYTES = 1 << 20;

  /** The same on every node, so that all drop the same ones. */
  private static final Comparator<KnownCluster> KEPT_FIRST =
      Comparator.comparing(KnownCluster::isRemoved).thenComparingLong(KnownCluster::clusterId);

  private record Contents(long ofClusterId, List<KnownCluster> clusters) {
    static final Contents NONE = new Contents(0, List.of());
  }

  private final Disk disk;
  private final StoreContext context;
  private final LongSupplier clusterId;
  private Contents known;
  private Contents saved;
  private boolean isSaving;

  public FollowersFile(Disk disk, StoreContext context, LongSupplier clusterId) {
    this.disk = disk;
    this.context = context;
    this.clusterId = clusterId;
    this.saved = disk.open(NAME).map(FollowersFile::read).orElse(Contents.NONE);
    this.known = saved;
  }

  /** A disk that has passed to a new cluster has none. */
  public List<KnownCluster> list() {
    return known.ofClusterId == clusterId.getAsLong() ? known.clusters : List.of();
  }

  public Optional<KnownCluster> find(long otherId) {
    return list().stream().filter(it -> it.clusterId() == otherId).findAny();
  }

  /** Takes a cluster's own word of where it is. */
  public void hearFrom(long otherId, long historyId, List<String> peers) {
    long revision = find(otherId).map(KnownCluster::revision).orElse(0L);
    if (!list().contains(new KnownCluster(otherId, historyId, peers, revision, false))) {
      merge(new KnownCluster(otherId, historyId, peers, revision + 1, false));
    }
  }

  /** It stays removed until it is heard from. */
  public void remove(long otherId) {
    find(otherId)
        .filter(it -> !it.isRemoved())
        .map(it -> new KnownCluster(otherId, it.historyId(), it.peers(), it.revision() + 1, true))
        .ifPresent(this::merge);
  }

  /** Takes an account of a cluster, unless it has a later one. */
  public void merge(KnownCluster news) {
    if (find(news.clusterId()).stream()
        .allMatch(old -> KnownCluster.OLDEST_FIRST.compare(old, news) < 0)) {
      Stream<KnownCluster> rest = list().stream().filter(it -> it.clusterId() != news.clusterId());
      known =
          new Contents(
              clusterId.getAsLong(),
              Stream.concat(rest, Stream.of(news))
                  .sorted(KEPT_FIRST)
                  .limit(MOST_CLUSTERS)
                  .toList());
      save();
    }
  }

  /** Saves any change off the loop. That may come to nothing, so call it every so often. */
  public void save() {
    if (isSaving || known.equals(saved)) {
      return;
    }
    Contents next = known;
    isSaving = true;
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            List.of(),
            Executors.callable(() -> write(next)),
            _ -> {
              isSaving = false;
              saved = next;
              save();
            },
            failure -> {
              isSaving = false;
              context.absorb(failure);
            });
  }

  private void write(Contents next) {
    try (Disk.File file = disk.create(NEXT)) {
      var out = new ByteBuffersDataOutput();
      out.writeInt(MAGIC);
      out.writeVInt(VERSION);
      out.writeLong(next.ofClusterId);
      Rival.writeAll(next.clusters.stream().map(KnownCluster::asRival).toList(), out);
      for (KnownCluster other : next.clusters) {
        out.writeLong(other.historyId());
        out.writeVLong(other.revision());
        out.writeByte((byte) (other.isRemoved() ? 1 : 0));
      }
      out.writeInt(Checksums.of(MemorySegment.ofArray(out.toArrayCopy())));
      file.write(0, MemorySegment.ofArray(out.toArrayCopy()));
      file.sync();
    } catch (IOException impossible) {
      throw new UncheckedIOException(impossible);
    }
    disk.rename(NEXT, NAME);
    disk.syncDirectory();
  }

  private static Contents read(Disk.File file) {
    try (file) {
      byte[] bytes = new byte[(int) Math.min(file.length(), MOST_BYTES)];
      file.read(0, MemorySegment.ofArray(bytes));
      int end = bytes.length - Integer.BYTES;
      var in = new ByteArrayDataInput(bytes);
      boolean isSound =
          end > Integer.BYTES
              && new ByteArrayDataInput(bytes, end, Integer.BYTES).readInt()
                  == Checksums.of(bytes, end)
              && in.readInt() == MAGIC
              && in.readVInt() == VERSION;
      return isSound ? new Contents(in.readLong(), readClusters(in, end)) : Contents.NONE;
    } catch (CorruptDataException | IOException unreadable) {
      return Contents.NONE;
    }
  }

  private static List<KnownCluster> readClusters(ByteArrayDataInput in, int end)
      throws IOException {
    List<KnownCluster> clusters = new ArrayList<>();
    for (Rival other : Rival.readAll(in)) {
      clusters.add(
          in.getPosition() == end
              ? KnownCluster.byHearsay(other.clusterId(), 0, other.peers())
              : new KnownCluster(
                  other.clusterId(),
                  in.readLong(),
                  other.peers(),
                  in.readVLong(),
                  in.readByte() != 0));
    }
    return List.copyOf(clusters);
  }
}
