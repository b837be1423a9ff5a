package tessera.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class SimulationTest {
  private static final int CORES = Runtime.getRuntime().availableProcessors();
  private static final int QUICK_SEEDS = 200;

  @ParameterizedTest
  @CsvSource({"CLUSTER, 300", "PARTITIONS, 110", "STORE, 100"})
  void everySeedPasses(Simulation simulation, int seedsPerCore) {
    int count =
        Boolean.getBoolean("tessera.quick")
            ? QUICK_SEEDS
            : Math.max(Campaign.MIN_SEEDS_FOR_COVERAGE, seedsPerCore * CORES);
    Campaign campaign = Campaign.run(simulation, 0, count, Campaign.usualThreads(), _ -> {});
    System.out.printf("%s, %,d seeds:%n%s%n", simulation, count, campaign.coverage());
    assertPassed(campaign);
  }

  /** A seed has two clusters, and costs as much as a dozen of the others. */
  @Test
  void everySeedWithAFollowerPasses() {
    Campaign campaign =
        Campaign.run(Simulation.FOLLOWERS, 0, 4L * CORES, Campaign.usualThreads(), _ -> {});

    assertPassed(campaign);
  }

  /** A seed has three to a dozen clusters. */
  @Test
  void twoChainsOfClustersPass() {
    assertPassed(Campaign.run(Simulation.CHAINS, 0, 2, Campaign.usualThreads(), _ -> {}));
  }

  @ParameterizedTest
  @EnumSource(
      names = {"FOLLOWERS", "CHAINS"},
      mode = EnumSource.Mode.EXCLUDE)
  void oneSeedRepeatsOneRunWithOrWithoutItsTrace(Simulation simulation) {
    List<Long> plain = fingerprints(simulation, false);
    assertThat(plain).doesNotHaveDuplicates().isEqualTo(fingerprints(simulation, true));
  }

  /** Identity hashes and the order of {@code Set.of} differ from one JVM to the next. */
  @ParameterizedTest
  @CsvSource({
    "CLUSTER, 1",
    "CLUSTER, 2",
    "PARTITIONS, 1",
    "PARTITIONS, 2",
    "FOLLOWERS, 1",
    "STORE, 1"
  })
  void anotherJvmPrintsTheSameTrace(Simulation simulation, long seed) throws Exception {
    List<String> trace = new ArrayList<>();
    long fingerprint = simulation.run(seed, trace::add).fingerprint();

    Process child = ChildJvm.start(Main.class, simulation.name(), "--seed", Long.toString(seed));
    String printed = new String(child.getInputStream().readAllBytes(), UTF_8);
    assertThat(child.waitFor()).as(printed).isZero();
    assertThat(printed)
        .contains(String.join(System.lineSeparator(), trace))
        .contains("fingerprint %016x".formatted(fingerprint));
  }

  /** The seeds come first, since the end of a long message may be cut. */
  private static void assertPassed(Campaign campaign) {
    assertThat(campaign.problems())
        .withFailMessage(
            () -> String.join("\n", campaign.problems()) + "\n" + campaign.firstFailureTrace())
        .isEmpty();
  }

  private static List<Long> fingerprints(Simulation simulation, boolean traced) {
    return LongStream.range(0, 20)
        .parallel()
        .mapToObj(seed -> simulation.run(seed, traced ? _ -> {} : null).fingerprint())
        .toList();
  }
}
