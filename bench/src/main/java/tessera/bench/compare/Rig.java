package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import tessera.bench.cluster.SecretsOption;
import tessera.bench.cluster.Security;
import tessera.bench.engine.Cores;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Site;
import tessera.bench.engine.TesseraEngine;
import tessera.bench.http.Http;
import tessera.bench.measure.Load;
import tessera.bench.measure.Result;
import tessera.bench.measure.Run;

/** The flags that say where engines run and where results go, and the running itself. */
final class Rig {
  static final Path HOME = Path.of(System.getProperty("tessera.home", "."));

  private static final int FAULTS_SHOWN = 3;

  /** Starts an engine, with nothing in it. */
  interface Starter {
    Engine start(Http http, Site site) throws IOException, InterruptedException;
  }

  record Contender(String name, String javaOptions, Security security, Starter starter) {
    Contender(String name, String javaOptions, Starter starter) {
      this(name, javaOptions, Security.NONE, starter);
    }

    String describe() {
      return (name + " " + javaOptions).strip() + (security.tls() == null ? "" : " with TLS");
    }
  }

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--replicas", description = "How many to start beside the primary.")
  int replicas = 1;

  @Option(names = "--primary-cores")
  int primaryCores = 6;

  @Option(names = "--replica-cores", description = "For each. They share if there are too few.")
  int replicaCores = 4;

  @Option(names = "--driver-cores")
  int driverCores = 6;

  @Option(names = "--java-options", description = "For this checkout's nodes, after -Xmx4g.")
  String javaOptions = "";

  @Option(names = "--scratch", description = "Where the engines keep their data during a run.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--out",
      description = "For results and logs. Like runs already there are shown too.")
  Path out = Path.of("bench-results", Long.toString(Instant.now().getEpochSecond()));

  @Option(
      names = "--seed",
      description = "Of an engine's first run. Each later run takes the next.")
  long seed = 1;

  @Mixin SecretsOption secrets;

  Contender tessera(String name, Path checkout, String options) throws IOException {
    return new Contender(
        name,
        options,
        secrets.security(),
        (http, site) -> TesseraEngine.start(http, site, checkout, replicas, options));
  }

  /** Runs each in turn, so many times, each time on a new cluster. Returns the exit code. */
  int alternate(List<Contender> contenders, int rounds, LoadOptions traffic)
      throws IOException, InterruptedException {
    if (List.of(rounds, replicas, primaryCores, replicaCores, driverCores).stream()
        .anyMatch(n -> n < 1)) {
      throw new ParameterException(spec.commandLine(), "Runs, replicas and cores must be above 0");
    }
    Load load = traffic.load(0, 1);
    Cores cores = Cores.divide(primaryCores, replicaCores, driverCores);
    cores.pinDriver();
    String layout =
        "cores %d+%dx%d%s"
            .formatted(
                primaryCores, replicas, replicaCores, cores.areShared(replicas) ? " shared" : "");
    String names = String.join(" v ", contenders.stream().map(Contender::describe).toList());
    Runs runs = open(String.join(", ", names, traffic.describe(), layout));
    for (int round = 0; round < rounds; round++) {
      for (Contender contender : contenders) {
        Path logs =
            out.resolve("logs").resolve(contender.name + "-" + runs.of(contender.name).size());
        try (var http = new Http(contender.security);
            var site = new Site(scratch, logs, cores)) {
          measure(contender.name, contender.starter.start(http, site), load, runs);
        }
      }
    }
    return report(runs);
  }

  Runs open(String setting) throws IOException {
    return new Runs(Files.createDirectories(out).resolve("runs.jsonl"), setting);
  }

  void measure(String name, Engine engine, Load load, Runs runs)
      throws IOException, InterruptedException {
    long runSeed = seed + runs.of(name).size();
    Result result =
        new Run(engine, load, runSeed, line -> System.err.println(name + ": " + line)).run();
    for (Result earlier : runs.all()) {
      result = result.checkedAgainst(earlier);
    }
    result.faults().stream()
        .limit(FAULTS_SHOWN)
        .forEach(fault -> System.err.println("WRONG: " + fault));
    Path seconds = out.resolve(name + "-" + runs.of(name).size() + ".csv");
    Files.writeString(seconds, Seconds.csv(result.timeline()));
    runs.add(name, result);
    Files.writeString(out.resolve("table.txt"), Table.full(runs));
    Files.writeString(out.resolve("plot.svg"), Plot.svg(runs));
  }

  /** Prints the table, and returns 1 if any answer was wrong. */
  int report(Runs runs) {
    System.err.println("Every figure, the plot and the logs are in " + out);
    System.out.print(Table.brief(runs));
    return runs.all().stream().allMatch(run -> run.faults().isEmpty()) ? 0 : 1;
  }
}
