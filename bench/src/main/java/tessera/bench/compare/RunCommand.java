package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.bench.engine.Balancer;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Fleet;
import tessera.bench.engine.TesseraEngine;
import tessera.bench.http.Http;
import tessera.bench.measure.Load;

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

  @Override
  public Integer call() throws IOException, InterruptedException {
    Load load = node == null ? traffic.load(0, 1) : traffic.load(slice, slices);
    if (node == null) {
      var tessera = rig.tessera(NAME, home, rig.javaOptions, load.catalogue());
      Runs runs = rig.alternate(List.of(tessera), rounds, traffic.describe(), Rig.Trial.of(load));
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

  private int drive(Engine engine, Load load) throws IOException, InterruptedException {
    String layout =
        ", %d replicas, slice %d of %d".formatted(engine.replicas().size(), slice, slices);
    Runs runs = rig.open(traffic.describe() + layout);
    rig.measure(NAME, engine, Rig.Trial.of(load), runs);
    return rig.report(runs, Table.brief(runs));
  }

  private static Engine alone(Http http, String node) {
    var server = new Engine.Server(node, OptionalLong.empty());
    return new TesseraEngine(http, server, List.of(server), true, LONE_SATURATING_UPDATES);
  }
}
