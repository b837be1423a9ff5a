package tessera.store.space;

import java.lang.foreign.MemorySegment;
import java.util.function.BooleanSupplier;
import tessera.store.env.Disk;
import tessera.store.env.DiskFullException;

/**
 * A file of zeros that holds room for the writes that free a full disk: control records and a
 * checkpoint. It follows the size of the checkpoint, which patches add to.
 *
 * <p>No headroom is kept for a quota until a write has met it. So from then on most of the ballast
 * is <em>lent</em>, as the room in which deletes and merges begin to free more.
 */
final class Ballast {
  static final int BLOCK_BYTES = 4096;

  private static final String NAME = "ballast";

  private final Disk.File file;
  private final long marginBytes;
  private final long lendableBytes;
  private final BooleanSupplier hasQuota;
  private long sizeBytes;
  private long checkpointBytes;

  /** The most by which the patches since then have made the next checkpoint larger. */
  private long patchBytes;

  Ballast(Disk disk, long marginBytes, long lendableBytes, BooleanSupplier hasQuota) {
    this.file = disk.open(NAME).orElseGet(() -> disk.create(NAME));
    this.marginBytes = marginBytes;
    this.lendableBytes = lendableBytes;
    this.hasQuota = hasQuota;
    measure();
  }

  long sizeBytes() {
    return sizeBytes;
  }

  /** Takes in what a failed {@link #extend} has added. */
  void measure() {
    sizeBytes = file.length();
  }

  /** What a failed {@link #extend} has added. */
  long excessBytes() {
    return file.length() - sizeBytes;
  }

  void extend(int stepBytes) {
    file.write(sizeBytes, MemorySegment.ofArray(new byte[stepBytes]));
    sizeBytes += stepBytes;
  }

  /** Any excess goes too. */
  void shrink(long byBytes) {
    sizeBytes = Math.max(0, sizeBytes - byBytes);
    file.setLength(sizeBytes);
  }

  /** It keeps whole blocks, since cutting one may itself need room. */
  void lend() {
    long keptBytes = mostBytes(0);
    if (sizeBytes > keptBytes) {
      try {
        file.setLength(keptBytes);
        sizeBytes = keptBytes;
      } catch (DiskFullException full) {
        // The next refresh tries again.
      }
    }
  }

  void expectCheckpoint(long bytes) {
    checkpointBytes = bytes;
  }

  void setPatchBytes(long bytes) {
    patchBytes = bytes;
  }

  void addPatchBytes(long bytes) {
    patchBytes += bytes;
  }

  long checkpointBytes() {
    return checkpointBytes;
  }

  long nextCheckpointBytes() {
    return checkpointBytes + patchBytes;
  }

  /** Twice the last checkpoint, or the next one if that may be larger. */
  long forCheckpointsBytes(long morePatchBytes) {
    return checkpointBytes + Math.max(checkpointBytes, patchBytes + morePatchBytes);
  }

  long lentBytes() {
    return hasQuota.getAsBoolean() ? lendableBytes : 0;
  }

  long leastBytes() {
    return marginBytes - lentBytes();
  }

  /** Once a quota is known, the room for the checkpoint after the next can be counted on. */
  long mostBytes(long morePatchBytes) {
    long bytes =
        hasQuota.getAsBoolean()
            ? leastBytes() + forCheckpointsBytes(morePatchBytes)
            : afterCheckpointBytes(morePatchBytes);
    return Math.ceilDiv(bytes, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** What it will lack once the next checkpoint has been written. */
  long owedBytes(long morePatchBytes) {
    return Math.max(0, afterCheckpointBytes(morePatchBytes) - sizeBytes);
  }

  void close() {
    file.close();
  }

  private long afterCheckpointBytes(long morePatchBytes) {
    return leastBytes() + 2 * (nextCheckpointBytes() + morePatchBytes);
  }
}
