package tessera.store;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static tessera.store.Rig.puts;

import java.nio.file.Path;
import java.util.HexFormat;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.write.WriteOutcome.Saved;

/** Patches that are logged before a quota is known must have room for their checkpoint after. */
class UnmetQuotaTest {
  private static final int LISTINGS = 200;

  private final Random random = new Random(1);

  @ParameterizedTest
  @MethodSource("quotasAndBatches")
  void deletesMakeRoom(int kibibytes, int lines, boolean restarted, @TempDir Path directory) {
    try (Rig rig = new Rig(directory).lead()) {
      rig.save(puts(0, LISTINGS, 0));
      rig.rest();
      rig.quota.hideLimit();
      rig.quota.leaveFree(kibibytes << 10);

      for (int first = 0; first < LISTINGS; first += lines) {
        rig.write(lines(first, lines, this::patch), null);
      }
      int listings = LISTINGS;
      while (rig.write(puts(listings, 20, 0), null) instanceof Saved) {
        listings += 20;
      }
      if (restarted) {
        rig.restart();
        rig.lead();
      }

      for (int first = 0; first < listings; first += 20) {
        saveInTheEnd(rig, lines(first, 20, n -> Rig.delete("k" + n)));
      }
      saveInTheEnd(rig, Rig.put("new", 1));
      assertThat(rig.stock()).containsOnlyKeys("new");
    }
  }

  @Test
  void aDiskThatFillsGetsBackWhatWasHeldForPatchesThatAreGone(@TempDir Path directory) {
    try (Rig rig = new Rig(directory).lead()) {
      rig.save(puts(0, LISTINGS, 0));
      rig.save(lines(0, LISTINGS, this::patch));
      rig.save(lines(0, LISTINGS, n -> Rig.delete("k" + n)));
      rig.rest();

      rig.quota.leaveFree(0);
      rig.rest();

      assertThat(rig.store.stats().freeBytes()).isGreaterThan(800L * LISTINGS);
    }
  }

  static Stream<Arguments> quotasAndBatches() {
    return IntStream.of(100, 170, 210, 250, 330, 400, 450, 600)
        .boxed()
        .flatMap(
            quota ->
                Stream.of(10, 50, LISTINGS)
                    .flatMap(
                        lines ->
                            Stream.of(false, true)
                                .map(again -> Arguments.of(quota, lines, again))));
  }

  private static void saveInTheEnd(Rig rig, String batch) {
    int tries = 0;
    do {
      assertThat(tries++).as("tries of %.30s on %s", batch, rig.store.stats()).isLessThan(10);
      rig.rest();
    } while (!(rig.write(batch, null) instanceof Saved));
  }

  private static String lines(int first, int count, IntFunction<String> line) {
    return IntStream.range(first, first + count).mapToObj(line).collect(joining());
  }

  private String patch(int id) {
    byte[] noise = new byte[400];
    random.nextBytes(noise);
    return "{\"patch\":{\"id\":\"k%d\",\"details\":\"%s\"}}\n"
        .formatted(id, HexFormat.of().formatHex(noise));
  }
}
