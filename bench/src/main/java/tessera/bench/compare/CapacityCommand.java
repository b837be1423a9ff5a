package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import tessera.bench.compare.Rig.Contender;
import tessera.bench.measure.Capacity;
import tessera.bench.measure.Capacity.Phase;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Load;

/** {@code tessera-bench capacity}. */
@Command(
    name = "capacity",
    sortOptions = false,
    description = "Finds the searches a second that a replica holds beside a stream of updates.")
public final class CapacityCommand implements Callable<Integer> {
  /** Searches beside the timed ones, which the watched listings settle. */
  private static final int CHECKED_PER_SECOND = 5;

  @Option(
      names = "--home",
      paramLabel = "DIR",
      description = "A checkout or release to measure, if not this one. Several take turns.")
  List<Path> homes = new ArrayList<>();

  @Option(names = "--runs", description = "Of each.")
  int rounds = 1;

  @Option(names = "--phases", split = ",", description = "Of flat, busy, held, half, idle and top.")
  Set<Phase> phases = EnumSet.of(Phase.FLAT, Phase.BUSY);

  @Option(names = "--updates", description = "A second.")
  int updatesPerSecond = 60_000;

  @Option(names = "--batch", description = "Updates in a request; 0 for the workload's own.")
  int batchSize;

  @Option(names = "--class", description = "Send only this class of search.")
  String queryClass = "";

  @Option(names = "--exports", description = "Running beside the searches, at 20,000 a second.")
  int exports;

  @Option(names = "--age", description = "How long the updates run first, with few searches.")
  Duration age = Duration.ofSeconds(40);

  @Option(names = "--warm-up", description = "How long searches then run flat out, unmeasured.")
  Duration warmUp = Duration.ofSeconds(50);

  @Option(names = "--duration", description = "Of each phase, and of each rate that is tried.")
  Duration duration = Duration.ofSeconds(60);

  @Option(names = "--tries", description = "How many rates are tried for the held one.")
  int tries = 5;

  @Option(names = "--stay", description = "Keep up the updates and searches so long, to profile.")
  Duration stay = Duration.ZERO;

  @Option(
      names = "--searches",
      converter = LoadOptions.Rate.class,
      defaultValue = "max",
      description = "A second, during --stay, and in the half phase when there is no held one.")
  double searchesPerSecond;

  @Mixin CatalogueOptions workload;
  @Mixin Rig rig = new Rig(12, 16);

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (updatesPerSecond < 0
        || batchSize < 0
        || List.of(age, warmUp, duration).stream().anyMatch(time -> time.toSeconds() < 1)) {
      throw new ParameterException(
          rig.spec.commandLine(),
          "--updates, --batch, --age, --warm-up or --duration is too small");
    }
    Catalogue catalogue = workload.catalogue();
    var load =
        new Load(
            catalogue,
            updatesPerSecond,
            batchSize,
            0,
            0,
            queryClass,
            true,
            false,
            new Load.Besides(
                exports, 20_000, 0, catalogue.mix().hasPages() ? CHECKED_PER_SECOND : 0),
            Load.Features.NONE,
            Duration.ZERO,
            duration,
            0,
            1);
    var plan = new Capacity.Plan(phases, age, warmUp, tries, stay, searchesPerSecond);
    List<Contender> contenders = new ArrayList<>();
    for (Path home : homes.isEmpty() ? List.of(Rig.HOME) : homes) {
      String name = home.toRealPath().getFileName().toString();
      boolean taken = contenders.stream().anyMatch(other -> other.name().equals(name));
      contenders.add(
          rig.tessera(taken ? name + contenders.size() : name, home, rig.javaOptions, catalogue));
    }
    int cores = rig.readers() * rig.replicaCores;
    Runs runs =
        rig.alternate(
            contenders,
            rounds,
            describe(),
            (engine, seed, progress) ->
                new Capacity(engine, load, plan, cores, seed, progress).run());
    return rig.report(runs, Table.full(runs) + Table.headlines(runs));
  }

  private String describe() {
    return "%s, %d updates/s%s%s%s, aged %d s, warmed %d s, phases of %d s"
        .formatted(
            workload.describe(),
            updatesPerSecond,
            batchSize > 0 ? " by " + batchSize : "",
            queryClass.isEmpty() ? "" : ", " + queryClass,
            exports > 0 ? ", " + exports + " exports" : "",
            age.toSeconds(),
            warmUp.toSeconds(),
            duration.toSeconds());
  }
}
