package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.index.io.SegmentOutput.BLOCK_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class BlockCacheTest {
  private static final int BLOCKS = 128;
  private static final byte SOUND = 7;

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment file = file();
  private final AtomicLong limitBytes = new AtomicLong(8 * BLOCK_BYTES);
  private final BlockCache cache = new BlockCache(limitBytes::get);
  private final CheckedBytes bytes = new CheckedBytes("segment", file, () -> 0);

  BlockCacheTest() throws IOException {
    bytes.cacheIn(cache, arena);
  }

  @Test
  void damageIsNotServedWhileABlockIsCachedNorOnceItIsEvicted() {
    assertThat(readBriefly(1)).isEqualTo(SOUND);
    file.set(JAVA_BYTE, BLOCK_BYTES, (byte) 0);
    assertThat(readBriefly(1)).isEqualTo(SOUND);

    evictAll();
    assertThatThrownBy(() -> readBriefly(1)).isInstanceOf(CorruptDataException.class);
    assertThatThrownBy(() -> readBriefly(1)).isInstanceOf(CorruptDataException.class);
    file.set(JAVA_BYTE, BLOCK_BYTES, SOUND);
    assertThat(readBriefly(1)).isEqualTo(SOUND);
  }

  @Test
  void aBlockStaysUntilItsReaderEnds() {
    CheckedBytes reader = bytes.briefReader();
    reader.require(BLOCK_BYTES, 1);
    evictAll();
    assertThat(reader.byteAt(BLOCK_BYTES)).isEqualTo(SOUND);

    reader.end();
    evictAll();
    assertThat(cache.usedBytes()).isZero();
    assertThat(reader.byteAt(BLOCK_BYTES)).isEqualTo(SOUND);
  }

  @Test
  void keepsToItsLimitAndKeepsWhatIsInUse() {
    readBriefly(1);
    file.set(JAVA_BYTE, BLOCK_BYTES, (byte) 0);
    for (int block = 2; block < BLOCKS; block++) {
      assertThat(readBriefly(block)).isEqualTo(SOUND);
      assertThat(readBriefly(1)).isEqualTo(SOUND);
      assertThat(cache.usedBytes()).isLessThanOrEqualTo(limitBytes.get() + BLOCK_BYTES);
    }
    cache.forget(arena);
    assertThat(cache.usedBytes()).isZero();
  }

  @Test
  void othersReadInPlaceWhileALongVisitKeepsItFull() {
    bytes.briefReader().require(0, 16L * BLOCK_BYTES);
    assertThat(readBriefly(20)).isEqualTo(SOUND);
    assertThat(cache.usedBytes()).isEqualTo(16L * BLOCK_BYTES);
  }

  private int readBriefly(int block) {
    CheckedBytes reader = bytes.briefReader();
    try {
      reader.require(Blocks.offsetOf(block), 1);
      return reader.byteAt(Blocks.offsetOf(block));
    } finally {
      reader.end();
    }
  }

  private void evictAll() {
    long limit = limitBytes.getAndSet(0);
    cache.trim();
    cache.trim();
    limitBytes.set(limit);
  }

  private MemorySegment file() throws IOException {
    var written = new ByteArrayOutputStream();
    var out = new SegmentOutput(written, SegmentOutput.VERSION, arena);
    out.beginIndex();
    while (out.offset() < (long) BLOCKS * BLOCK_BYTES) {
      out.writeLowBytes(SOUND, 1);
    }
    out.describe(0);
    out.finish();
    return arena.allocateFrom(JAVA_BYTE, written.toByteArray());
  }
}
