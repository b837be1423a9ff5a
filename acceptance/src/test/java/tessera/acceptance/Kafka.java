package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.spi.ToolProvider;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import tessera.bench.cluster.Await;

/** A broker and a Connect worker on loopback, with the sink's archive as the worker's plug-in. */
final class Kafka implements AutoCloseable {
  private static final Path BUILT = Release.THIS.home().resolve("kafka/target");

  private final Path directory;
  private final String workerSettings;
  private final List<Integer> ports = FreePorts.inARow(3);
  private final List<Process> processes = new ArrayList<>();
  private Process broker;
  private Process worker;

  Kafka(Path directory) throws IOException, InterruptedException {
    this(directory, "", "");
  }

  Kafka(Path directory, String brokerSettings, String workerSettings)
      throws IOException, InterruptedException {
    this.workerSettings = workerSettings;
    this.directory = Files.createDirectories(directory);
    Files.writeString(
        directory.resolve("broker.properties"),
        """
        process.roles=broker,controller
        node.id=1
        listeners=PLAINTEXT://127.0.0.1:%1$d,CONTROLLER://127.0.0.1:%2$d
        controller.listener.names=CONTROLLER
        controller.quorum.voters=1@127.0.0.1:%2$d
        log.dirs=data
        offsets.topic.replication.factor=1
        offsets.topic.num.partitions=1
        transaction.state.log.replication.factor=1
        transaction.state.log.min.isr=1
        transaction.state.log.num.partitions=1
        group.initial.rebalance.delay.ms=0
        %3$s
        """
            .formatted(ports.get(0), ports.get(1), brokerSettings));
    String id = "--cluster-id=" + Uuid.randomUuid();
    assertThat(java("kafka.tools.StorageTool", "format", id, "-c", "broker.properties").waitFor())
        .isZero();
    startBroker();
    Path archive = BUILT.resolve("tessera-kafka-" + System.getProperty("tessera.version") + ".zip");
    String[] unpack = {"-xf", archive.toString(), "-C", directory.resolve("plugins").toString()};
    assertThat(ToolProvider.findFirst("jar").orElseThrow().run(System.out, System.err, unpack))
        .isZero();
    startWorker();
  }

  Map<String, Object> client() {
    return Map.of("bootstrap.servers", "127.0.0.1:" + ports.get(0));
  }

  String connect() {
    return "http://127.0.0.1:" + ports.get(2);
  }

  void awaitWorker() throws InterruptedException {
    Await.until("the worker", Testbed.PATIENCE, this::isWorkerHealthy);
  }

  /** The first file of a partition's log. */
  Path logOf(TopicPartition partition) {
    return directory.resolve("data/%s/%020d.log".formatted(partition, 0));
  }

  void killBroker() throws InterruptedException {
    broker.destroyForcibly().waitFor();
  }

  void startBroker() throws IOException {
    broker = java("kafka.Kafka", "broker.properties");
  }

  void killWorker() throws InterruptedException {
    worker.destroyForcibly().waitFor();
  }

  void startWorker() throws IOException {
    Files.writeString(
        directory.resolve("worker.properties"),
        """
        bootstrap.servers=127.0.0.1:%d
        listeners=%s
        group.id=workers
        plugin.path=%s
        plugin.discovery=service_load
        key.converter=org.apache.kafka.connect.storage.StringConverter
        value.converter=org.apache.kafka.connect.storage.StringConverter
        config.storage.topic=configs
        config.storage.replication.factor=1
        offset.storage.topic=offsets
        offset.storage.replication.factor=1
        offset.storage.partitions=1
        status.storage.topic=statuses
        status.storage.replication.factor=1
        status.storage.partitions=1
        offset.flush.interval.ms=500
        scheduled.rebalance.max.delay.ms=0
        consumer.session.timeout.ms=10000
        %s
        """
            .formatted(ports.get(0), connect(), directory.resolve("plugins"), workerSettings));
    worker = java("org.apache.kafka.connect.cli.ConnectDistributed", "worker.properties");
  }

  @Override
  public void close() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  private boolean isWorkerHealthy() {
    try {
      return new ProcessBuilder("curl", "-sfo", "/dev/null", connect() + "/health")
              .start()
              .onExit()
              .join()
              .exitValue()
          == 0;
    } catch (IOException noCurl) {
      throw new IllegalStateException(noCurl);
    }
  }

  private Process java(String main, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/java",
                "-Xmx768m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                BUILT + "/kafka-itself/*",
                main));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(main + ".log").toFile()))
            .start();
    processes.add(process);
    return process;
  }
}
