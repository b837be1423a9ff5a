package tessera.store.follow;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.util.List;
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
 * The file {@code followers}: where the clusters are that have followed this one, and so may take
 * its place by force. Nothing waits for it, and a damaged one counts as empty, since other nodes
 * have their own and a follower says again where it is.
 *
 * <p>It holds a magic number, a version, this cluster's id, the followers, and a CRC32C of those.
 */
public final class FollowersFile {
  public static final String NAME = "followers";
  private static final String NEXT = NAME + "-next";
  private static final int MAGIC = 0x4c465354; // "TSFL"
  private static final int VERSION = 1;
  private static final int MOST_FOLLOWERS = 8;
  private static final int MOST_BYTES = 1 << 20;

  private record Contents(long ofClusterId, List<Rival> followers) {
    static final Contents NONE = new Contents(0, List.of());
  }

  private final Disk disk;
  private final StoreContext context;
  private final LongSupplier clusterId;
  private Contents saved;
  private boolean isSaving;

  public FollowersFile(Disk disk, StoreContext context, LongSupplier clusterId) {
    this.disk = disk;
    this.context = context;
    this.clusterId = clusterId;
    this.saved = disk.open(NAME).map(FollowersFile::read).orElse(Contents.NONE);
  }

  /** The newest first. A disk that has passed to a new cluster has none. */
  public List<Rival> list() {
    return saved.ofClusterId == clusterId.getAsLong() ? saved.followers : List.of();
  }

  /** Saves it off the loop, unless it is known. That may come to nothing, so it is repeated. */
  public void note(Rival follower) {
    if (isSaving || list().contains(follower)) {
      return;
    }
    Stream<Rival> others = list().stream().filter(it -> it.clusterId() != follower.clusterId());
    var next =
        new Contents(
            clusterId.getAsLong(),
            Stream.concat(Stream.of(follower), others).limit(MOST_FOLLOWERS).toList());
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
      Rival.writeAll(next.followers, out);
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
      return isSound ? new Contents(in.readLong(), Rival.readAll(in)) : Contents.NONE;
    } catch (CorruptDataException | IOException unreadable) {
      return Contents.NONE;
    }
  }
}
