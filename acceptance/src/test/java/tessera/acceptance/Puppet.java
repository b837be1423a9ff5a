package tessera.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import tessera.index.Json;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * A client in any language, which does what a line of JSON says. Each order runs as a thread or a
 * task of its own, and its answer has its {@code number}, and a {@code result} or a {@code
 * failure}.
 *
 * <p>The member {@code do} is {@code connect}, {@code close}, {@code write}, {@code dry_run},
 * {@code settle}, {@code get}, {@code search}, {@code export}, {@code changes} or {@code token}, as
 * the clients have them, or one of these:
 *
 * <ul>
 *   <li>{@code session}: later orders go through a new session, perhaps from a {@code token}.
 *   <li>{@code take}: the next ids of the last export.
 *   <li>{@code put_back}: gets a listing, and puts it.
 * </ul>
 */
record Puppet(
    String name, Function<ObjectNode, CompletableFuture<JsonNode>> client, Runnable stop) {
  /** Those for Java, Python and JavaScript. */
  static List<Puppet> all(InstalledClients clients, Map<String, String> environment)
      throws IOException {
    return List.of(
        JavaPuppet.start(),
        start(clients, "puppet.py", environment),
        start(clients, "puppet.mjs", environment));
  }

  private static Puppet start(
      InstalledClients clients, String file, Map<String, String> environment) throws IOException {
    ProcessBuilder command = clients.command(file);
    command.environment().putAll(environment);
    Process process = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    var orders = new PrintWriter(process.outputWriter(UTF_8), true);
    var numbers = new AtomicInteger();
    Map<Integer, CompletableFuture<JsonNode>> awaited = new ConcurrentHashMap<>();
    var end = new CompletableFuture<JsonNode>();
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try {
                process
                    .inputReader(UTF_8)
                    .lines()
                    .map(line -> Json.MAPPER.readTree(line).asObject())
                    .forEach(each -> awaited.remove(each.remove("number").asInt()).complete(each));
              } finally {
                end.completeExceptionally(new IllegalStateException(file + " has ended"));
              }
            });
    return new Puppet(
        file,
        order -> {
          int number = numbers.incrementAndGet();
          var answer = new CompletableFuture<JsonNode>();
          awaited.put(number, answer);
          orders.println(order.put("number", number));
          return answer.applyToEither(end, Function.identity());
        },
        process::destroyForcibly);
  }

  /** Single quotes stand for double ones. */
  CompletableFuture<JsonNode> begin(String action, String members) {
    return client.apply(InBothLayouts.json("{" + members + "}").asObject().put("do", action));
  }

  JsonNode answer(String action, String members) {
    return begin(action, members).join();
  }

  JsonNode result(String action, String members) {
    JsonNode answer = answer(action, members);
    assertThat(answer.has("result")).as("%s: %s: %s", name, action, answer).isTrue();
    return answer.get("result");
  }

  /** A refusal's code, {@code unavailable}, {@code unknown}, {@code misuse}, or else the answer. */
  String failure(String action, String members) {
    JsonNode answer = answer(action, members);
    return answer.path("failure").asString(answer.toString());
  }

  void connect(String address) {
    connect(address, "");
  }

  /** The timeouts are 90 s, but for a {@code read_timeout_s} or a {@code write_timeout_s}. */
  void connect(String address, String options) {
    result("connect", "'addresses':['" + address + "']" + (options.isEmpty() ? "" : "," + options));
  }

  List<String> take(int count) {
    return result("take", "'count':" + count).valueStream().map(JsonNode::asString).toList();
  }
}
