package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.ObjIntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An arena whose content can be left on the disk while nobody uses it. It comes back to the same
 * addresses, checked, so nothing that points into it changes. Any thread.
 *
 * <p>Meanwhile it reads as zero. So each use begins with {@link #require}, <i>after</i> its thread
 * has made itself known to the owner, as by pinning a snapshot. The owner calls {@link #offer}
 * <i>before</i> it looks for such users. Hence one of the two always sees the other.
 */
public final class SwappableArena implements MeteredArena {
  private static final int BLOCK_BYTES = (int) PagePool.UNIT_BYTES;

  /** Reads the file that an image went to. */
  @FunctionalInterface
  public interface Source {
    byte[] read(long offset, int length);
  }

  /** What was written: the blocks that are not all zeros, end to end. */
  public static final class Image {
    private final BitSet blocks = new BitSet();
    private int checksum;
    private long sizeBytes;

    private Image() {}

    public long sizeBytes() {
      return sizeBytes;
    }
  }

  private record Swapped(Image image, String file, Source source) {}

  private final Arena inner;
  private final LongConsumer resized;

  /** Whether it is offered or swapped out. It is written under this object's lock. */
  private volatile boolean isAway;

  private volatile @Nullable Swapped swapped;
  private volatile boolean isLost;

  // These are guarded by this object.
  private final Slabs slabs = new Slabs(this::newSlab);
  private final List<MemorySegment> regions = new ArrayList<>();
  private long sizeBytes;

  /** Takes what hears of each change in the memory that it occupies. */
  public SwappableArena(Arena inner, LongConsumer resized) {
    this.inner = inner;
    this.resized = resized;
  }

  /** Null for an arena that always stays in memory. */
  public static @Nullable SwappableArena of(Arena arena) {
    return arena instanceof SwappableArena swappable ? swappable : null;
  }

  /** The alignment is at most that of a long. */
  @Override
  public synchronized MemorySegment allocate(long bytes, long alignment) {
    require();
    MemorySegment memory = slabs.cut(bytes, alignment);
    grow(bytes);
    return memory;
  }

  @Override
  public synchronized void adopt(MemorySegment memory) {
    require();
    regions.add(memory);
    grow(memory.byteSize());
  }

  /** Keeps it in memory, or brings it back. Throws {@link CorruptDataException} if it cannot. */
  public void require() {
    if (isAway) {
      bringBack();
    }
  }

  /** Allows one {@link #swapOut}, unless somebody requires it first. It must be in memory. */
  public synchronized void offer() {
    isAway = true;
  }

  /**
   * Gives the content of an arena that has been offered, as arrays with their lengths. It holds no
   * reader up.
   */
  public Image writeTo(ObjIntConsumer<byte[]> out) {
    Image image = new Image();
    CRC32C crc = new CRC32C();
    byte[] buffer = new byte[BLOCK_BYTES];
    List<MemorySegment> blocks = blocks();
    for (int i = 0; i < blocks.size(); i++) {
      MemorySegment block = blocks.get(i);
      if (!PagePool.isZero(block)) {
        int length = (int) block.byteSize();
        MemorySegment.copy(block, JAVA_BYTE, 0, buffer, 0, length);
        crc.update(buffer, 0, length);
        out.accept(buffer, length);
        image.blocks.set(i);
        image.sizeBytes += length;
      }
    }
    image.checksum = (int) crc.getValue();
    return image;
  }

  /**
   * Gives the memory back to the system, unless it has been required since it was offered.
   *
   * @param source gives the image from offset 0, for as long as this {@link #isSwappedOut}
   */
  public synchronized void swapOut(Image image, String file, Source source) {
    if (isAway && swapped == null) {
      swapped = new Swapped(image, file, source);
      regions.forEach(HugePages::wipe);
      resized.accept(-sizeBytes);
    }
  }

  public boolean isSwappedOut() {
    return swapped != null;
  }

  /** Whether its image has been found damaged, so that whatever needs it must be given up. */
  public boolean isLost() {
    return isLost;
  }

  @Override
  public MemorySegment.Scope scope() {
    return inner.scope();
  }

  @Override
  public void close() {
    inner.close();
  }

  private synchronized void bringBack() {
    Swapped from = swapped;
    if (from != null) {
      resized.accept(sizeBytes);
      try {
        read(from);
      } catch (CorruptDataException damage) {
        regions.forEach(HugePages::wipe);
        resized.accept(-sizeBytes);
        isLost = true;
        throw damage;
      }
      swapped = null;
      isLost = false;
    }
    isAway = false;
  }

  private void read(Swapped from) {
    CRC32C crc = new CRC32C();
    List<MemorySegment> blocks = blocks();
    long offset = 0;
    for (int i : from.image.blocks.stream().toArray()) {
      byte[] bytes = from.source.read(offset, (int) blocks.get(i).byteSize());
      crc.update(bytes);
      MemorySegment.copy(bytes, 0, blocks.get(i), JAVA_BYTE, 0, bytes.length);
      offset += bytes.length;
    }
    if ((int) crc.getValue() != from.image.checksum) {
      throw new CorruptDataException(from.file, "journals that were left in it have changed");
    }
  }

  private synchronized List<MemorySegment> blocks() {
    List<MemorySegment> blocks = new ArrayList<>();
    for (MemorySegment region : regions) {
      for (long at = 0; at < region.byteSize(); at += BLOCK_BYTES) {
        blocks.add(region.asSlice(at, Math.min(BLOCK_BYTES, region.byteSize() - at)));
      }
    }
    return blocks;
  }

  private MemorySegment newSlab(long bytes) {
    regions.add(inner.allocate(bytes, Long.BYTES));
    return regions.getLast();
  }

  private void grow(long bytes) {
    sizeBytes += bytes;
    resized.accept(bytes);
  }
}
