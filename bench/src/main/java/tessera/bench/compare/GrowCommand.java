package tessera.bench.compare;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tessera.bench.cluster.Address;
import tessera.bench.cluster.ClusterLimits;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.engine.Balancer;
import tessera.bench.engine.Fleet;
import tessera.bench.engine.TesseraEngine;
import tessera.bench.grow.Subject;
import tessera.bench.grow.Trials;
import tessera.bench.http.Http;
import tessera.bench.measure.Load;
import tessera.bench.measure.Result;
import tessera.bench.measure.Run;

/** {@code tessera-bench grow}. */
@Command(
    name = "grow",
    sortOptions = false,
    description = "Measures one size of catalogue, and plots it beside the sizes measured before.")
public final class GrowCommand implements Callable<Integer> {
  private static final ClusterLimits DEFAULT_LIMITS =
      new ClusterLimits(Duration.ofSeconds(5), Duration.ofSeconds(15), Duration.ofMinutes(5), 0);

  /** A new cluster of two nodes. */
  static final class Others {
    @Option(names = "--to", required = true, description = "A node of a new cluster of two.")
    String node = "";

    @Option(names = "--coordinators", required = true, description = "That cluster's.")
    String coordinators = "";
  }

  @Mixin LoadOptions traffic;

  @ArgGroup(exclusive = false, heading = "To have the other two nodes elsewhere:%n")
  @Nullable Others others;

  @Option(names = "--host", description = "Where the measured node listens.")
  String host = "127.0.0.1";

  @Option(names = "--port", description = "For its clients. Its peers get the next.")
  int port = 7390;

  @Option(names = "--wrapper", split = " ", description = "A command that runs the measured node.")
  List<String> wrapper = new ArrayList<>();

  @Option(
      names = "--cap",
      split = " ",
      description = "A command that runs it in less memory, for a last round of searches.")
  List<String> cap = new ArrayList<>();

  @Option(names = "--label", description = "Names the curve.")
  String label = "tessera";

  @Option(names = "--class-time", description = "How long each class of search is timed.")
  Duration classTime = Duration.ofSeconds(8);

  @Option(names = "--scratch", description = "Where the nodes keep their data.")
  Path scratch = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--out", description = "For growth.jsonl, growth.svg and the node's log.")
  Path out = Path.of("bench-results", "growth");

  @Option(names = "--plot-only", description = "Measure nothing.")
  boolean plotOnly;

  @Option(names = "--seed")
  long seed = 1;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var curves = new Curves(Files.createDirectories(out).resolve("growth.jsonl"));
    List<String> faults = plotOnly ? List.of() : measureInto(curves);
    faults.stream().limit(1).forEach(fault -> System.err.println("WRONG: " + fault));
    Files.writeString(out.resolve("growth.svg"), curves.svg());
    System.out.print(curves.table());
    return faults.isEmpty() ? 0 : 1;
  }

  private List<String> measureInto(Curves curves) throws IOException, InterruptedException {
    Load load = traffic.load(0, 1);
    Path directory = Files.createTempDirectory(Files.createDirectories(scratch), "tessera-grow-");
    try {
      Result result =
          others == null
              ? measureHere(load, directory)
              : measure(load, directory, others.node, others.coordinators);
      int wrong = result.faults().size();
      curves.add(
          new Curves.Size(
              label, load.catalogue().listings(), result.figures(), result.checked(), wrong));
      Files.writeString(
          out.resolve(label + "-" + load.catalogue().listings() + ".csv"),
          Seconds.csv(result.timeline()));
      return result.faults();
    } finally {
      IOUtils.rm(directory);
    }
  }

  private Result measureHere(Load load, Path directory) throws IOException, InterruptedException {
    try (var cluster = LocalCluster.create(directory.resolve("others"), 1, DEFAULT_LIMITS)) {
      LocalProcess node = cluster.nodes().getFirst();
      String coordinators = node.command().get(node.command().indexOf("--coordinators") + 1);
      return measure(load, directory, node.address().http(), coordinators);
    }
  }

  private Result measure(Load load, Path directory, String node, String coordinators)
      throws IOException, InterruptedException {
    var address = new Address("subject", host + ":" + port);
    Path data = directory.resolve(address.name());
    List<String> command = new ArrayList<>(wrapper);
    command.addAll(
        List.of(
            Rig.HOME.resolve("bin/tessera").toString(),
            "node",
            "--name=" + address.name(),
            "--data=" + data,
            "--coordinators=" + coordinators,
            "--http=" + address.http(),
            "--peer=" + host + ":" + (port + 1),
            "--insecure"));
    Path log = out.resolve(label + "-" + load.catalogue().listings() + ".log");
    try (var http = new Http();
        var subject = new Subject(http, new LocalProcess(address, data, command, log))) {
      subject.start();
      subject.awaitReady();
      try (var fleet = new Fleet(http, TesseraEngine.find(http, node), Balancer.Rule.ROUND_ROBIN)) {
        var trials =
            new Trials(
                fleet, subject, load.catalogue().scenario(seed), classTime, System.err::println);
        return new Run(fleet, load, seed, System.err::println)
            .run(save -> trials.perform(save, cap));
      }
    }
  }
}
