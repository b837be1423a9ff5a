package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.read.StorageReport;

/** Merges of part numbers, whose index is nearly all dictionary, on a store with no memory. */
class MergeMemoryTest {
  private static final int BATCHES = 4;
  private static final int LISTINGS = 1_500;

  @TempDir Path path;

  @Test
  void aMergeSpillsItsDictionaryAndKeepsLittleUntilItIsLogged() {
    try (Rig rig = new Rig(path)) {
      rig.loop.indexMemoryBytes = 0;
      rig.restart();
      rig.lead();
      for (int batch = 0; batch < BATCHES; batch++) {
        rig.write(spareParts(batch * LISTINGS), null);
      }
      long indexBytes =
          rig.store.storage().segments().stream().mapToLong(StorageReport.Segment::bytes).sum();

      assertThat(indexBytes).isGreaterThan(40 << 20);
      assertThat(rig.writer.offers()).isNotEmpty();
      assertThat(rig.store.storage().memory().merges()).isLessThan(indexBytes / 100);
      assertThat(rig.files("scratch")).anyMatch(name -> path.resolve(name).toFile().length() > 0);

      rig.rest();
      assertThat(rig.stock()).hasSize(BATCHES * LISTINGS);
      assertThat(rig.files("scratch")).isEmpty();
      assertThat(rig.store.storage().memory().merges()).isZero();
    }
  }

  private static String spareParts(int first) {
    SplittableRandom random = new SplittableRandom(first);
    return IntStream.range(first, first + LISTINGS)
        .mapToObj(
            n ->
                """
                {"put":{"id":"k%d","title":"pads","stock":1,"description":"%s"}}
                """
                    .formatted(n, codes(random)))
        .collect(joining());
  }

  private static String codes(SplittableRandom random) {
    return random
        .longs(40)
        .mapToObj(n -> "%03X-%04X-%03X".formatted(n & 0xFFF, n >> 12 & 0xFFFF, n >> 28 & 0xFFF))
        .collect(joining(" "));
  }
}
