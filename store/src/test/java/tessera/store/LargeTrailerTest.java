package tessera.store;

import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.puts;

import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tessera.store.config.Tuning;
import tessera.store.env.Loop.Lane;

/** Patches that reach a merge while it runs need not fit the heap. */
class LargeTrailerTest {
  private static final int INPUTS = 8;
  private static final int LISTINGS = INPUTS * 4_000;
  private static final int NOTE_BYTES = 3_500;
  private static final int HEAP_MIB = 80;

  @Test
  void theyAreWrittenAndReadAgainInPieces(@TempDir Path home) throws Exception {
    List<String> command = new ArrayList<>();
    command.add(ProcessHandle.current().info().command().orElseThrow());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(
        List.of(
            "-Xmx" + HEAP_MIB + "m",
            "-XX:-UseParallelGC",
            "-XX:+UseSerialGC",
            "-cp",
            System.getProperty("java.class.path"),
            LargeTrailerTest.class.getName(),
            home.resolve("data").toString()));
    Path output = home.resolve("output");
    Process child =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(child.waitFor()).as(Files.readString(output)).isZero();
    } finally {
      child.destroyForcibly();
    }
  }

  public static void main(String[] arguments) {
    try (Rig rig = new Rig(Path.of(arguments[0]))) {
      rig.tuning = new Tuning(Duration.ofMillis(20), 32 << 20, 64 << 10, INPUTS, 64 << 20);
      rig.restart();
      rig.lead().loop.holdUp(Lane.MERGE);
      for (int first = 0; first < LISTINGS; first += LISTINGS / INPUTS) {
        rig.save(puts(first, LISTINGS / INPUTS, 1));
      }
      String note =
          new Random(1)
              .ints(NOTE_BYTES, 'a', 'z')
              .mapToObj(Character::toString)
              .collect(Collectors.joining());
      for (int first = 0; first < LISTINGS; first += 200) {
        rig.save(
            IntStream.range(first, first + 200)
                .mapToObj(
                    n ->
                        "{\"patch\":{\"id\":\"k%d\",\"stock\":2,\"note\":\"%s\"}}\n"
                            .formatted(n, note))
                .collect(Collectors.joining()));
      }
      rig.loop.letGo(Lane.MERGE);
      assertThat(rig.writer.offers().getFirst().lengthBytes()).isGreaterThan(HEAP_MIB << 20);
      rig.loop.holdUp(Lane.MERGE);
      rig.logMerges();
      rig.restart();

      assertThat(rig.lead().stock().values()).hasSize(LISTINGS).containsOnly(2L);
      assertThat(rig.store.stats().segments()).isOne();
    }
  }
}
