package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import tessera.bench.engine.Balancer;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Fleet;
import tessera.bench.engine.TesseraEngine;
import tessera.bench.http.Http;
import tessera.bench.measure.Load;
import tessera.bench.measure.Mix;
import tessera.bench.measure.Run;

/** {@code tessera-bench run}. */
@Command(
    name = "run",
    sortOptions = false,
    description = "Measures Tessera alone, on this machine or on others, and checks its answers.")
public final class RunCommand implements Callable<Integer> {
  private static final String NAME = "tessera";
  private static final int LONE_SATURATING_UPDATES = 8_000;

  @Mixin LoadOptions traffic;
  @Mixin Rig rig;

  @Option(names = "--home", paramLabel = "DIR", description = "The checkout or release to start.")
  Path home = Rig.HOME;

  @Option(names = "--write-anywhere", description = "Without --to: send writes to all the nodes.")
  boolean writesAnywhere;

  @Option(names = "--runs")
  int rounds = 1;

  @Option(
      names = "--to",
      paramLabel = "HOST:PORT",
      description = "Start nothing: drive, once, the new cluster that this node is in.")
  @Nullable String node;

  @Option(names = "--alone", description = "With --to: send everything to that node, and no other.")
  boolean alone;

  @Option(names = "--balance", description = "With --to: ${COMPLETION-CANDIDATES}.")
  Balancer.Rule balance = Balancer.Rule.ROUND_ROBIN;

  @Option(
      names = "--slices",
      description = "With --to: how many drivers there are. Rates are for each.")
  int slices = 1;

  @Option(
      names = "--slice",
      description = "Which this is. Slice 0 loads, and the others wait for it.")
  int slice;

  @Option(
      names = "--loaders",
      description = "How many slices, from 0 on, share the first load of a market.")
  int loaders = 1;

  @Option(
      names = "--ledger",
      paramLabel = "FILE",
      description =
          "With --to: kept for this slice, so that another run can go on without loading.")
  @Nullable Path ledger;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Load load = node == null ? traffic.load(0, 1) : traffic.load(slice, slices);
    boolean isLoaded = ledger != null && Files.exists(ledger);
    if (loaders < 1
        || loaders > load.slices()
        || (loaders > 1 && !isLoaded && load.catalogue().mix() != Mix.MARKET)) {
      throw new ParameterException(
          rig.spec.commandLine(), "--loaders is from 1 to --slices, and above 1 only for market");
    }
    if (node == null) {
      var tessera = rig.tessera(NAME, home, rig.javaOptions, load.catalogue());
      Runs runs = rig.alternate(List.of(tessera), rounds, traffic.describe(), trial(load));
      return rig.report(runs, Table.brief(runs));
    }
    try (var http = new Http(rig.secrets.security())) {
      if (alone) {
        return drive(alone(http, node), load);
      }
      try (var fleet = new Fleet(http, TesseraEngine.find(http, node), balance)) {
        return drive(fleet, load);
      }
    }
  }

  private Rig.Trial trial(Load load) {
    return (engine, seed, progress) ->
        Rig.Trial.of(load)
            .run(
                writesAnywhere ? ((TesseraEngine) engine).writingAnywhere() : engine,
                seed,
                progress);
  }

  private int drive(Engine engine, Load load) throws IOException, InterruptedException {
    String layout =
        ", %d replicas, slice %d of %d".formatted(engine.replicas().size(), slice, slices);
    Runs runs = rig.open(traffic.describe() + layout);
    var loading = new Run.Loading(loaders, Optional.ofNullable(ledger));
    // A cluster that is loaded once keeps its seed.
    rig.measure(
        NAME,
        engine,
        (_, seed, progress) ->
            new Run(engine, load, loading, ledger == null ? seed : rig.seed, progress).run(),
        runs);
    return rig.report(runs, Table.brief(runs));
  }

  private static Engine alone(Http http, String node) {
    var server = new Engine.Server(node, OptionalLong.empty());
    return new TesseraEngine(http, server, List.of(server), true, LONE_SATURATING_UPDATES);
  }
}
