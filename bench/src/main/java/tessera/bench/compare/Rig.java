package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
import tessera.bench.engine.TesseraStarter;
import tessera.bench.http.Http;
import tessera.bench.measure.Catalogue;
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

  /** Loads and measures an engine that has just started. */
  interface Trial {
    Result run(Engine engine, long seed, Consumer<String> progress) throws InterruptedException;

    static Trial of(Load load) {
      return (engine, seed, progress) -> new Run(engine, load, seed, progress).run();
    }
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

  @Option(
      names = "--replicas",
      description = "How many to start beside the primary, or beside each builder.")
  int replicas = 1;

  @Option(
      names = "--partitions",
      description = "Each of their nodes gets --replica-cores, and takes searches.")
  int partitions = 1;

  @Option(names = "--primary-cores")
  int primaryCores = 6;

  @Option(names = "--replica-cores", description = "For each. They share if there are too few.")
  int replicaCores = 4;

  @Option(names = "--driver-cores")
  int driverCores = 6;

  @Option(names = "--java-options", description = "For this checkout's nodes, after -Xmx4g.")
  String javaOptions = "";

  @Option(names = "--replica-option", description = "For each replica's command line.")
  List<String> replicaOptions = new ArrayList<>();

  @Option(
      names = "--first-port",
      description = "The servers take free ones from here on; 0 for anywhere.")
  int firstPort;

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

  @Option(
      names = "--oracle",
      description = "Another build ranks as this checkout does, so judge its whole pages too.")
  boolean oracleFitsAll;

  @Mixin SecretsOption secrets;

  Rig() {}

  /** With other defaults. */
  Rig(int primaryCores, int driverCores) {
    this.primaryCores = primaryCores;
    this.driverCores = driverCores;
  }

  Contender tessera(String name, Path checkout, String options, Catalogue catalogue)
      throws IOException {
    var starter =
        new TesseraStarter(
            checkout, partitions, replicas, options, replicaOptions, catalogue.schema());
    return new Contender(
        name,
        options,
        secrets.security(),
        oracleFitsAll || Files.isSameFile(checkout, HOME)
            ? starter::start
            : (http, site) -> starter.start(http, site).ofAnotherBuild());
  }

  int readers() {
    return TesseraStarter.readers(partitions, replicas);
  }

  /** Runs each in turn, so many times, each time on a new cluster. */
  Runs alternate(List<Contender> contenders, int rounds, String traffic, Trial trial)
      throws IOException, InterruptedException {
    if (List.of(rounds, partitions, replicas, primaryCores, replicaCores, driverCores).stream()
        .anyMatch(n -> n < 1)) {
      throw new ParameterException(
          spec.commandLine(), "Runs, partitions, replicas and cores must be above 0");
    }

    Cores cores = Cores.divide(primaryCores, replicaCores, driverCores);
    cores.pinDriver();
    String layout =
        "%scores %d+%dx%d%s"
            .formatted(
                partitions > 1 ? partitions + " partitions, " : "",
                primaryCores,
                readers(),
                replicaCores,
                cores.areShared(readers()) ? " shared" : "");
    String names = String.join(" v ", contenders.stream().map(Contender::describe).toList());
    Runs runs = open(String.join(", ", names, traffic, layout));
    for (int round = 0; round < rounds; round++) {
      for (Contender contender : contenders) {
        Path logs =
            out.resolve("logs").resolve(contender.name + "-" + runs.of(contender.name).size());
        try (var http = new Http(contender.security);
            var site = new Site(scratch, logs, cores, firstPort)) {
          measure(contender.name, contender.starter.start(http, site), trial, runs);
        }
      }
    }
    return runs;
  }

  Runs open(String setting) throws IOException {
    return new Runs(Files.createDirectories(out).resolve("runs.jsonl"), setting);
  }

  void measure(String name, Engine engine, Trial trial, Runs runs)
      throws IOException, InterruptedException {
    long runSeed = seed + runs.of(name).size();
    Consumer<String> progress = line -> System.err.println(name + ": " + line);
    progress.accept(
        "primary "
            + whereIs(engine.primary())
            + ", first replica "
            + whereIs(engine.readers().getFirst()));
    Result result = trial.run(engine, runSeed, progress);
    for (Result earlier : runs.all()) {
      result = result.checkedAgainst(earlier);
    }
    result.faults().stream()
        .limit(FAULTS_SHOWN)
        .forEach(fault -> System.err.println("WRONG: " + fault));
    String run = name + "-" + runs.of(name).size();
    List<String> nodes = engine.servers().stream().map(Engine.Server::http).toList();
    Files.writeString(out.resolve(run + ".csv"), Seconds.csv(result.timeline()));
    Files.writeString(out.resolve(run + "-nodes.csv"), Seconds.csvByNode(result.timeline(), nodes));
    Files.writeString(
        out.resolve(run + "-minutes.csv"), Minutes.csv(result.timeline(), engine.places()));
    Files.writeString(out.resolve(run + "-incidents.csv"), result.inspection().incidentsCsv());
    runs.add(name, result);
    Files.writeString(out.resolve("table.txt"), Table.full(runs));
    Files.writeString(out.resolve("plot.svg"), Plot.svg(runs));
  }

  private static String whereIs(Engine.Server server) {
    return server.http() + (server.pid().isPresent() ? " pid " + server.pid().getAsLong() : "");
  }

  /** Prints the table, and returns 1 if any answer was wrong. */
  int report(Runs runs, String table) {
    System.err.println("Every figure, the plot and the logs are in " + out);
    System.out.print(table);
    return runs.all().stream().allMatch(run -> run.faults().isEmpty()) ? 0 : 1;
  }
}
