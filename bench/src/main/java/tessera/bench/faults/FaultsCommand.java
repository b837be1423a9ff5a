package tessera.bench.faults;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.SecretsOption;
import tessera.bench.traffic.Plan;

/** {@code bin/tessera-bench faults}. */
@Command(
    name = "faults",
    sortOptions = false,
    description =
        "Plays faults on a cluster under load, checks its answers, and times its outages.")
public final class FaultsCommand implements Callable<Integer> {
  private static final int MACHINE_LACKS_SOMETHING = 3;
  private static final int BATCHES_PER_SECOND = 50;
  private static final int EXPORTS = 1;
  private static final Duration EXPORT_TIME = Duration.ofSeconds(30);
  private static final Duration MAX_PIN_AGE = Duration.ofMinutes(5);

  @Spec CommandSpec spec;

  @Parameters(
      paramLabel = "KIND[:TARGET]",
      completionCandidates = KindNames.class,
      description = "Of ${COMPLETION-CANDIDATES}. Without any, all but long-pause.")
  @Nullable List<String> chosen;

  @Option(names = "--dir", required = true, description = "A new directory, which is kept.")
  Path directory;

  @Option(
      names = "--targets",
      split = ",",
      description = "For a kind that names none. There is also replica, which has no children.")
  List<Target> targets =
      List.of(Target.PRIMARY, Target.BUILDER, Target.STANDBY, Target.RELAY, Target.COORDINATOR);

  @Option(names = "--repeats", description = "How often each fault is played.")
  int repeats = 1;

  @Option(names = "--replicas", description = "Beside the primary. A relay needs 5.")
  int replicas = 5;

  @Option(
      names = "--partitions",
      description =
          "Each has a builder and that many replicas. Not every kind is played on several.")
  int partitions = 1;

  @Option(names = "--listings", description = "How many to load first.")
  long listings = 50_000;

  @Option(names = "--updates", description = "Lines written a second, in 50 batches.")
  int updatesPerSecond = 2_000;

  @Option(names = "--reads", description = "Searches and gets a second, over all nodes.")
  int readsPerSecond = 200;

  @Option(names = "--checked", description = "The share of searches that the oracle answers too.")
  double checkedShare = 1;

  @Option(names = "--hold", description = "How long each fault lasts. Otherwise its kind decides.")
  @Nullable Duration hold;

  @Option(names = "--heal-within", description = "After this long the run fails.")
  Duration healLimit = Duration.ofSeconds(60);

  @Option(names = "--max-lag")
  Duration maxLag = Duration.ofSeconds(5);

  @Option(names = "--pin-lease")
  Duration pinLease = Duration.ofSeconds(15);

  @Option(names = "--seed", description = "Decides the writes, and the faults' order and details.")
  long seed = 1;

  @Mixin SecretsOption secrets;

  @Override
  public Integer call() throws IOException, InterruptedException {
    List<Aim> aims = aims();
    List<Kind> kinds = aims.stream().map(Aim::kind).toList();
    requireSound(aims);
    Set<String> lacks = Sandbox.lacks(kinds);
    if (!lacks.isEmpty()) {
      System.err.println("These faults need " + String.join("; ", lacks) + ".");
      return MACHINE_LACKS_SOMETHING;
    }
    Optional<Sandbox> sandbox = Sandbox.current();
    if (sandbox.isEmpty() && Sandbox.isNeededBy(kinds)) {
      return Sandbox.runInside(spec.root().commandLine().getParseResult().originalArgs());
    }
    ClusterLimits limits = new ClusterLimits(maxLag, pinLease, MAX_PIN_AGE, 0);
    Timing timing = new Timing(maxLag, Optional.ofNullable(hold), healLimit);
    try (LocalCluster cluster =
            LocalCluster.create(directory, partitions, replicas, limits, secrets.security());
        Stage stage = new Stage(cluster)) {
      stage.prepareFor(kinds, sandbox);
      FaultReport report =
          new FaultRun(stage, timing, System.err::println).run(aims, repeats, plan(), limits);
      System.out.print(report);
      return report.passed() ? 0 : 1;
    }
  }

  private Plan plan() {
    return new Plan(
        seed,
        listings,
        updatesPerSecond,
        updatesPerSecond / BATCHES_PER_SECOND,
        readsPerSecond,
        checkedShare,
        EXPORTS,
        EXPORT_TIME,
        0);
  }

  private List<Aim> aims() {
    Stream<String> names =
        chosen != null
            ? chosen.stream()
            : Stream.of(Kind.values()).filter(kind -> kind != Kind.LONG_PAUSE).map(Kind::toString);
    return names.flatMap(name -> aimsNamed(name).stream()).distinct().toList();
  }

  private List<Aim> aimsNamed(String name) {
    List<Aim> aims =
        Stream.of(Kind.values())
            .flatMap(kind -> kind.targets().stream().map(target -> new Aim(kind, target)))
            .filter(aim -> aim.kind().suits(partitions))
            .filter(aim -> partitions > 1 || aim.target() != Target.BUILDER)
            .filter(
                aim ->
                    aim.toString().equals(name)
                        || (aim.kind().toString().equals(name) && targets.contains(aim.target())))
            .toList();
    if (aims.isEmpty() && chosen != null) {
      throw refusal(
          "'" + name + "' is no fault of such a cluster, or cannot be aimed at any of " + targets);
    }
    return aims;
  }

  private void requireSound(List<Aim> aims) {
    for (Aim aim : aims) {
      int needed =
          switch (aim.target()) {
            case RELAY -> 5;
            case REPLICA -> 4;
            case PRIMARY, BUILDER, STANDBY, COORDINATOR, CLUSTER ->
                aim.kind() == Kind.TWO_NODES ? 3 : 2;
          };
      if (replicas < needed) {
        throw refusal(aim + " needs --replicas " + needed + " or more");
      }
    }
    if (repeats < 1
        || listings < 1
        || readsPerSecond < 1
        || updatesPerSecond < BATCHES_PER_SECOND) {
      throw refusal(
          "--repeats, --listings and --reads must be 1 or more, and --updates 50 or more");
    }
  }

  private ParameterException refusal(String message) {
    return new ParameterException(spec.commandLine(), message);
  }

  static final class KindNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Stream.of(Kind.values()).map(Kind::toString).iterator();
    }
  }
}
