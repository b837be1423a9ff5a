package tessera.sim;

import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.sim.chaos.ChainSimulation;
import tessera.sim.chaos.ClusterSimulation;
import tessera.sim.chaos.FollowerSimulation;
import tessera.sim.chaos.PartitionedSimulation;
import tessera.sim.store.StoreSimulation;
import tessera.sim.world.Coverage;
import tessera.sim.world.World;

/** What a seed can be spent on. */
public enum Simulation {
  CLUSTER,
  PARTITIONS,
  FOLLOWERS,
  CHAINS,
  STORE;

  /** How one seed went. Equal seeds give equal fingerprints. */
  public record Outcome(
      long seed, long fingerprint, Coverage coverage, @Nullable Throwable failure) {}

  /** Runs one seed on this thread, and gives its trace to {@code trace}, if there is one. */
  public Outcome run(long seed, @Nullable Consumer<String> trace) {
    try (World world = new World(seed, trace)) {
      Throwable failure = null;
      try {
        play(world);
      } catch (RuntimeException | AssertionError | StackOverflowError | OutOfMemoryError e) {
        failure = e;
      }
      world.coverage().add("simulated seconds", world.nanos() / 1_000_000_000);
      return new Outcome(seed, world.fingerprint(), world.coverage(), failure);
    }
  }

  /** The command that repeats a seed and prints its trace. */
  public String command(long seed) {
    return "bin/tessera-sim %s --seed %d".formatted(name().toLowerCase(Locale.ROOT), seed);
  }

  /** What must have happened in a batch of seeds for it to prove anything. */
  List<String> requiredCoverage() {
    return switch (this) {
      case CLUSTER -> ClusterSimulation.REQUIRED_COVERAGE;
      case PARTITIONS -> PartitionedSimulation.REQUIRED_COVERAGE;
      case FOLLOWERS -> FollowerSimulation.REQUIRED_COVERAGE;
      case CHAINS -> ChainSimulation.REQUIRED_COVERAGE;
      case STORE -> StoreSimulation.REQUIRED_COVERAGE;
    };
  }

  private void play(World world) {
    switch (this) {
      case CLUSTER -> ClusterSimulation.run(world);
      case PARTITIONS -> PartitionedSimulation.run(world);
      case FOLLOWERS -> FollowerSimulation.run(world);
      case CHAINS -> ChainSimulation.run(world);
      case STORE -> new StoreSimulation(world).run();
    }
  }
}
