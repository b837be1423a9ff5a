import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import tessera.index.io.SlabArena;
import tessera.index.listing.Operation;
import tessera.index.listing.OperationReader;
import tessera.index.listing.Overlay;
import tessera.index.schema.Schema;
import tessera.index.updates.PatchSet;
import tessera.index.updates.Patches;

/**
 * Times the first records of patches to 20M listings that have had none, 20 ms apart. Run it on the
 * class path of {@code cli}, with the number of patches in a record.
 */
public final class FirstPatches {
  private static final int SEGMENTS = 10;
  private static final int RECORDS = 100;

  public static void main(String[] arguments) throws InterruptedException {
    int patches = Integer.parseInt(arguments[0]);
    time(20_000, patches); // Warms the code.
    double[] millis = time(2_000_000, patches);
    var later = Arrays.stream(millis).skip(1).summaryStatistics();
    System.out.printf(
        "ms: the first %.1f, the slowest other %.1f, all others %.1f%n",
        millis[0], later.getMax(), later.getSum());
  }

  private static double[] time(int segmentSize, int patches) throws InterruptedException {
    Schema schema = Schema.listings();
    byte[] line = "{\"patch\":{\"id\":\"a\",\"price\":5,\"stock\":3}}".getBytes(UTF_8);
    Overlay overlay =
        Overlay.of((Operation.Patch) OperationReader.parse(line, schema).getFirst(), schema);
    var random = new SplittableRandom(1);
    double[] millis = new double[RECORDS];
    try (Arena arena = new SlabArena()) {
      List<Patches> all =
          Stream.generate(() -> Patches.allocate(segmentSize, arena)).limit(SEGMENTS).toList();
      for (int record = 0; record < RECORDS; record++) {
        for (Patches segment : all) {
          var set = new PatchSet.Builder();
          random
              .ints(patches / SEGMENTS, 0, segmentSize)
              .distinct()
              .sorted()
              .forEach(doc -> set.add(doc, overlay));
          long startNanos = System.nanoTime();
          segment.apply(set.build());
          millis[record] += (System.nanoTime() - startNanos) / 1e6;
        }
        Thread.sleep(20);
      }
    }
    return millis;
  }
}
