package tessera.store.merge;

import java.lang.foreign.Arena;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import tessera.index.io.CorruptDataException;
import tessera.index.io.Scratch;
import tessera.index.io.SlabArena;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.file.Checksums;
import tessera.store.file.Extent;
import tessera.store.file.FileLease;
import tessera.store.file.FileOutput;
import tessera.store.memory.MemoryBudget;
import tessera.store.space.DiskSpace.Reservation;

/**
 * The {@link Scratch} of one job that writes a segment: memory from the store's budget, and a file
 * for what that has no room for. It is made and released on the loop.
 */
public final class MergeScratch implements Scratch {
  /** No buffer is worth spilling before it has come to this. */
  private static final long ALWAYS_KEPT_BYTES = 4 << 20;

  /** A buffer doubles, and leaves the rest to the others and to the output's copy. */
  private static final int SPARE_SHARE = 8;

  private final MemoryBudget budget;
  private Runnable cleanup = () -> {};

  /** Null if the job is too small to need it, and once the disk has been full. */
  private @Nullable FileOutput spill;

  private long spilledBytes;

  /** The disk may have had just enough room for the output, which must then get it. */
  public MergeScratch(StoreContext context, long inputBytes, BooleanSupplier cancelled) {
    budget = context.directory().memoryBudget();
    if (inputBytes > ALWAYS_KEPT_BYTES) {
      var file = context.directory().createScratch();
      var lease = new FileLease(List.of(file));
      Reservation room = context.space().reserve(0).orElseThrow();
      spill = room.outputTo(file, cancelled);
      cleanup =
          () -> {
            lease.release();
            room.release();
          };
    }
  }

  @Override
  public Arena newArena() {
    return budget.merges.count(SlabArena.confined());
  }

  @Override
  public boolean mayKeep(long sizeBytes) {
    return spill == null
        || sizeBytes < ALWAYS_KEPT_BYTES
        || sizeBytes <= budget.unusedBytes() / SPARE_SHARE;
  }

  @Override
  public Optional<Spilled> spill(byte[] chunk) {
    FileOutput out = spill;
    if (out == null) {
      return Optional.empty();
    }
    try {
      out.write(chunk, 0, chunk.length);
      out.flush();
    } catch (DiskFullException full) {
      spill = null;
      return Optional.empty();
    }
    int checksum = Checksums.of(chunk, chunk.length);
    Extent written = new Extent(out.file(), spilledBytes, chunk.length, checksum);
    spilledBytes += chunk.length;
    return Optional.of(() -> read(written));
  }

  private static byte[] read(Extent chunk) {
    byte[] bytes = chunk.file().read(chunk.offset(), (int) chunk.lengthBytes());
    if (Checksums.of(bytes, bytes.length) != chunk.checksum()) {
      throw new CorruptDataException(chunk.file().name(), "what a merge left in it has changed");
    }
    return bytes;
  }

  /** Its job must have ended. Safe to repeat. */
  public void release() {
    cleanup.run();
  }
}
