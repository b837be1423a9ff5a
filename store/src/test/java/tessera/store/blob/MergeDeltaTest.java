package tessera.store.blob;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.store.part.Blobs.CHUNK_BYTES;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.index.io.CorruptDataException;
import tessera.store.part.Blob;

class MergeDeltaTest {
  private static final int FILE_BYTES = 5 * CHUNK_BYTES + 1234;
  private static final List<Blob> BLOBS =
      IntStream.range(0, 34).mapToObj(n -> new Blob("segment-1-" + n, 0, 0)).toList();

  private final Random random = new Random(1);
  private final List<MemorySegment> sources =
      BLOBS.stream().map(_ -> MemorySegment.ofArray(noise(2 * FILE_BYTES))).toList();
  private final byte[] file = noise(FILE_BYTES);

  @Test
  void everyChunkIsMadeAgainFromItsLiteralsAndItsSources() {
    for (int longest : List.of(3, 12, 300, 20_000, 2 * CHUNK_BYTES)) {
      Map<Long, MergeDelta> deltas = share(longest, Long.MAX_VALUE);

      deltas.forEach(
          (offset, delta) -> {
            byte[] chunk = chunkAt(offset);
            byte[] literals = DeltaSteps.literalsOf(MemorySegment.ofArray(chunk), delta);
            assertThat(literals.length + delta.steps().length).isLessThan(chunk.length);
            assertThat(DeltaSteps.assemble(delta, sources, literals, chunk.length))
                .isEqualTo(chunk);
          });
      assertThat(deltas.size()).isGreaterThanOrEqualTo(longest > 3 ? 5 : 0);
    }
  }

  @Test
  void chunksGoWithoutDeltasPastTheLimit() {
    Map<Long, MergeDelta> deltas = share(300, 40_000);

    assertThat(deltas.values().stream().mapToInt(delta -> delta.steps().length).sum())
        .isBetween(20_000, 40_000);
    assertThat(deltas).doesNotContainKey(4L * CHUNK_BYTES);
  }

  @Test
  void aDamagedDeltaIsRefusedOrFillsItsChunk() {
    MergeDelta delta = share(20_000, Long.MAX_VALUE).get(0L);
    byte[] literals = DeltaSteps.literalsOf(MemorySegment.ofArray(chunkAt(0)), delta);
    int refused = 0;

    for (int round = 0; round < 500; round++) {
      byte[] steps = Arrays.copyOf(delta.steps(), delta.steps().length - random.nextInt(2));
      steps[random.nextInt(steps.length)] = (byte) random.nextInt();
      try {
        assertThat(
                DeltaSteps.assemble(new MergeDelta(BLOBS, steps), sources, literals, CHUNK_BYTES))
            .hasSize(CHUNK_BYTES);
      } catch (CorruptDataException damage) {
        refused++;
      }
    }

    assertThat(refused).isPositive();
    assertThatThrownBy(() -> DeltaSteps.assemble(delta, sources, new byte[0], CHUNK_BYTES))
        .isInstanceOf(CorruptDataException.class);
  }

  /** Copies random ranges of the sources into the file, and describes them. */
  private Map<Long, MergeDelta> share(int longest, long mostBytes) {
    DeltaWriter writer = new DeltaWriter(BLOBS, mostBytes);
    long[] ends = new long[BLOBS.size()];
    int source = 0;
    for (int at = 0; at < FILE_BYTES; at += random.nextInt(3) == 0 ? random.nextInt(9) : 0) {
      source = random.nextBoolean() ? source : random.nextInt(ends.length);
      ends[source] += random.nextInt(3) == 0 ? random.nextInt(longest) : 0;
      int length = Math.min(FILE_BYTES - at, 1 + random.nextInt(longest));
      MemorySegment.copy(
          sources.get(source), ends[source], MemorySegment.ofArray(file), at, length);
      writer.add(at, source, ends[source], length);
      ends[source] += length;
      at += length;
    }
    return writer.finish();
  }

  private byte[] chunkAt(long offset) {
    return Arrays.copyOfRange(file, (int) offset, (int) Math.min(FILE_BYTES, offset + CHUNK_BYTES));
  }

  private byte[] noise(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
