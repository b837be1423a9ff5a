package tessera.index.io;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(value = OS.LINUX, architectures = "amd64")
class PagePromotionTest {
  private static final int BYTES = 16 << 20;
  private static final int PAGE_BYTES = 4096;

  private final List<Runnable> promotions = new ArrayList<>();

  @Test
  void theFirstWritesToATableTakeOnlyTheirOwnPages() throws IOException {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment table = HugePages.allocateGradually(BYTES, arena, promotions::add);
      for (long at = 0; at < BYTES; at += 1 << 20) {
        table.set(JAVA_INT, at, 1);
      }
      assertThat(residentPages(table)).isEqualTo(16);
    }
  }

  @Test
  void noWriteIsLostWhileItsPageMoves() {
    try (Arena arena = Arena.ofShared()) {
      var table = new OffHeapInts(HugePages.allocateGradually(BYTES - 4, arena, promotions::add));
      int length = BYTES / Integer.BYTES - 1;
      CompletableFuture<?> moved = CompletableFuture.runAsync(promotions.getFirst());
      int passes = 0;
      do {
        IntStream.range(0, length).forEach(i -> table.getAndAdd(i, 1));
        passes++;
      } while (!moved.isDone());
      moved.join();
      assertThat(IntStream.range(0, length).map(table::get).distinct()).containsExactly(passes);
    }
  }

  @Test
  void theNextOwnerOfAFreedTablesAddressesIsLeftAlone() throws IOException {
    try (Arena arena = Arena.ofShared()) {
      var _ = HugePages.allocateGradually(BYTES, arena, promotions::add);
    }
    try (Arena arena = Arena.ofShared()) {
      MemorySegment next = HugePages.allocateSparse(BYTES, arena);
      promotions.getFirst().run();
      assertThat(residentPages(next)).isZero();
    }
  }

  /** The kernel has a word for each page, whose top bit says that it is in memory. */
  private static long residentPages(MemorySegment memory) throws IOException {
    ByteBuffer words = ByteBuffer.allocate(BYTES / PAGE_BYTES * Long.BYTES);
    try (FileChannel map = FileChannel.open(Path.of("/proc/self/pagemap"))) {
      map.read(words, memory.address() / PAGE_BYTES * Long.BYTES);
    }
    words.order(ByteOrder.nativeOrder());
    return IntStream.range(0, BYTES / PAGE_BYTES)
        .filter(i -> words.getLong(i * Long.BYTES) < 0)
        .count();
  }
}
