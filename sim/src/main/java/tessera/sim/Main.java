package tessera.sim;

import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.sim.Simulation.Outcome;

/** The command {@code bin/tessera-sim}. */
@Command(
    name = "tessera-sim",
    description = "Runs the store or a whole cluster under simulated faults. Exits 1 on a failure.",
    sortOptions = false)
public final class Main implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(
      paramLabel = "cluster|partitions|followers|chains|store",
      description = "What to simulate.")
  private Simulation simulation;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Run this one seed and print its trace.")
  private @Nullable Long seed;

  @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (1000).")
  private long count = 1000;

  @Option(names = "--from", paramLabel = "N", description = "The first of them (0).")
  private long firstSeed;

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "How many at once (one a core, if the heap allows).")
  private int threads = Campaign.usualThreads();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  public static void main(String[] arguments) {
    System.exit(commandLine().execute(arguments));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() {
    if (count < 1 || threads < 1) {
      throw new ParameterException(spec.commandLine(), "--seeds and --threads must be at least 1");
    }
    PrintWriter out = spec.commandLine().getOut();
    boolean passed = seed == null ? runRange(out) : runOne(seed, out);
    out.flush();
    return passed ? 0 : 1;
  }

  private boolean runOne(long chosen, PrintWriter out) {
    Outcome outcome = simulation.run(chosen, out::println);
    out.printf("%n%s%n%n", outcome.coverage());
    if (outcome.failure() != null) {
      outcome.failure().printStackTrace(out);
    }
    String verdict = outcome.failure() == null ? "passed" : "FAILED";
    out.printf("seed %d %s; fingerprint %016x%n", chosen, verdict, outcome.fingerprint());
    return outcome.failure() == null;
  }

  private boolean runRange(PrintWriter out) {
    long startNanos = System.nanoTime();
    Campaign campaign =
        Campaign.run(
            simulation,
            firstSeed,
            count,
            threads,
            failed -> out.printf("seed %d FAILED: %s%n", failed.seed(), failed.failure()));
    List<String> problems = campaign.problems();
    out.printf("%s%n%n", campaign.coverage());
    problems.forEach(out::println);
    out.printf(
        "%,d seeds in %.1f s on %d threads: %s%n",
        campaign.seedsRun(),
        (System.nanoTime() - startNanos) / 1e9,
        threads,
        problems.isEmpty() ? "passed" : problems.size() + " FAILED");
    return problems.isEmpty();
  }
}
