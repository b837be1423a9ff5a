package tessera.bench.grow;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.lucene.util.IOUtils;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Engine.Stats;
import tessera.bench.engine.Proc;
import tessera.bench.http.Http;
import tessera.bench.http.Request;
import tessera.client.Reply;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The node that is measured. Closing it kills it. */
public final class Subject implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofMinutes(30);
  private static final Pattern HISTOGRAM_TOTAL = Pattern.compile("(?m)^Total +\\d+ +(\\d+)");

  private final Http http;
  private final LocalProcess process;
  private final Thread killOnExit = new Thread(this::killQuietly);

  public Subject(Http http, LocalProcess process) {
    this.http = http;
    this.process = process;
    Runtime.getRuntime().addShutdownHook(killOnExit);
  }

  public void start() throws IOException {
    process.start();
  }

  /** Behind a command that replaces itself with the node's. */
  void start(List<String> wrapper) throws IOException {
    process.start(wrapper);
  }

  /** It is ready once its segments are in memory and its code is warm. */
  public void awaitReady() throws InterruptedException {
    await("be ready", () -> get("/health/ready").isOk());
  }

  /** It answers reads, and can be a standby, once it has caught up with the log. */
  void awaitServing() throws InterruptedException {
    await("serve", () -> status().path("serving").asBoolean());
  }

  Server server() {
    return new Server(process.address().http(), OptionalLong.empty());
  }

  void kill() throws InterruptedException {
    process.kill();
  }

  void wipe() throws IOException {
    IOUtils.rm(process.data());
  }

  /** It listens once it has recovered its store. */
  void awaitListening() throws InterruptedException {
    await("listen", () -> get("/health/live").isOk());
  }

  void awaitRole(String role) throws InterruptedException {
    await("be " + role, () -> hasRole(role));
  }

  void takeOver() throws InterruptedException {
    Request handover =
        Request.post("/v1/cluster/handover", "{\"successor\":\"" + process.name() + "\"}");
    await(
        "take over",
        () -> http.send(server().http(), handover).join().isOk() && hasRole("primary"));
  }

  void awaitSpare() throws InterruptedException {
    await("be dispensable", () -> get("/v1/cluster").json().path("can_fail_over").asBoolean());
  }

  double cpuSeconds() {
    return Proc.cpuSeconds(process.pid());
  }

  /** Private memory: the heap, the loaded segments and their journals. */
  double memoryBytes() {
    return Proc.refine(Stats.UNKNOWN, process.pid()).memoryBytes();
  }

  /** What is left after a full collection, which this causes. */
  long liveHeapBytes() throws IOException {
    Path jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd");
    Process asking =
        new ProcessBuilder(jcmd.toString(), Long.toString(process.pid()), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String histogram = new String(asking.getInputStream().readAllBytes(), UTF_8);
    Files.writeString(Path.of(process.log() + ".heap"), histogram);
    Matcher total = HISTOGRAM_TOTAL.matcher(histogram);
    if (!total.find()) {
      throw new IOException("jcmd answered: " + histogram);
    }
    return Long.parseLong(total.group(1));
  }

  long largestFileBytes() throws IOException {
    try (Stream<Path> files = Files.list(process.data())) {
      return files.map(Path::toFile).mapToLong(File::length).max().orElse(0);
    }
  }

  @Override
  public void close() {
    killQuietly();
    Runtime.getRuntime().removeShutdownHook(killOnExit);
  }

  private void killQuietly() {
    try {
      kill();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean hasRole(String role) {
    return status().path("role").asString("").equals(role);
  }

  private JsonNode status() {
    Reply status = get("/v1/status");
    return status.isOk() ? status.json() : MissingNode.getInstance();
  }

  private Reply get(String path) {
    return http.send(server().http(), Request.get(path)).join();
  }

  private void await(String what, Await.Condition condition) throws InterruptedException {
    Await.until(
        process.name() + " to " + what,
        PATIENCE,
        () -> {
          if (!process.isAlive()) {
            throw new IllegalStateException(process.name() + " has ended; see " + process.log());
          }
          return condition.holds();
        });
  }
}
