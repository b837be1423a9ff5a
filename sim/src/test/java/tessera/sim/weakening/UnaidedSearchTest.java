package tessera.sim.weakening;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;
import tessera.sim.Simulation;

/**
 * Measures the random simulation: prints the first seed at which it finds each weakening with no
 * script. Runs only when given a bound, as {@code -Dunaided.seeds=1000}; {@code -Dunaided.only} is
 * a pattern for the names.
 */
@EnabledIfSystemProperty(named = "unaided.seeds", matches = "\\d+")
class UnaidedSearchTest {
  @Test
  void printsTheFirstFailingSeedOfEachWeakening(@TempDir Path directory) throws Exception {
    String names = System.getProperty("unaided.only", ".*");
    Weakening.all().parallelStream()
        .filter(weakening -> weakening.name().matches(names))
        .forEach(weakening -> System.out.println(weakening + "\t" + search(weakening, directory)));
  }

  private static String search(Weakening weakening, Path directory) {
    long seeds = Long.getLong("unaided.seeds");
    try {
      Path own = Files.createDirectory(directory.resolve(weakening.name()));
      Class<?> weakened =
          new WeakenedBuild(weakening.edits(), own).loadClass(Seeds.class.getName());
      var failureOf = (LongFunction<?>) weakened.getConstructor().newInstance();
      for (long seed = 0; seed < seeds; seed++) {
        Object failure = failureOf.apply(seed);
        if (failure != null) {
          assertThat(new Seeds().apply(seed)).as("seed %d, with no weakening", seed).isNull();
          return "seed " + seed + "\t" + failure.toString().lines().findFirst().orElseThrow();
        }
      }
      return "none in " + seeds;
    } catch (IOException | ReflectiveOperationException e) {
      throw new IllegalStateException(e);
    }
  }

  /** The cluster simulation of whichever build loads this class. */
  public static final class Seeds implements LongFunction<Throwable> {
    @Override
    public Throwable apply(long seed) {
      return Simulation.CLUSTER.run(seed, null).failure();
    }
  }
}
