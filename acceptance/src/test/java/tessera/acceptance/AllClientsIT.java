package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;
import static org.junit.jupiter.api.io.CleanupMode.ON_SUCCESS;
import static tessera.acceptance.InBothLayouts.json;
import static tessera.acceptance.Launcher.tessera;
import static tessera.acceptance.Testbed.PATIENCE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.bench.cluster.Await;
import tessera.bench.cluster.LocalCluster;
import tessera.bench.cluster.LocalProcess;
import tessera.bench.cluster.Security;
import tessera.client.NodeClient;
import tessera.client.Query;
import tessera.client.Tessera;
import tessera.client.Writer;
import tessera.cluster.secrets.SecretsFile;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** The clients for Java, Python and JavaScript meet the same faults, over TLS. */
@TestInstance(PER_CLASS)
@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AllClientsIT {
  private static final int EXPORTED = 20_000;

  private final List<Puppet> clients = new ArrayList<>();
  private InstalledClients installed;
  private LocalCluster cluster;
  private Path ca;
  private String key;

  @BeforeAll
  void start(@TempDir(cleanup = ON_SUCCESS) Path directory) throws Exception {
    installed = InstalledClients.in(directory.resolve("project"));
    Path secrets = directory.resolve("secrets");
    tessera(0, "secrets", "create", secrets);
    ca = Files.writeString(directory.resolve("ca.pem"), tessera(0, "secrets", "ca", secrets));
    key = SecretsFile.read(secrets).strongestKey().secret();
    cluster =
        LocalCluster.create(
            directory.resolve("cluster"), 2, Testbed.limits(60, 600, 0), Security.of(secrets));
    clients.addAll(Puppet.all(installed, Map.of("NODE_EXTRA_CA_CERTS", ca.toString())));
  }

  @AfterAll
  void stop() {
    clients.forEach(client -> client.stop().run());
    if (cluster != null) {
      cluster.close();
    }
  }

  /** Each is given just the primary, so it must find the others to outlive that. */
  @BeforeEach
  void connect() throws InterruptedException {
    awaitHealth();
    connect(90);
  }

  @Test
  void aTokenCarriesAWriteToAnotherClient() {
    for (int i = 0; i < 30; i++) {
      String listing = "{'id':'a/../é 😀','stock':%d,'code':9007199254740993}".formatted(i);
      JsonNode written = clients.get(i % 3).result("write", put(listing));
      String get = "'id':'a/../é 😀','token':" + written.get("token");
      assertThat(clients.get((i + 1) % 3).result("get", get).toString())
          .isEqualTo(json(listing).toString());
    }
    assertThat(each(client -> client.answer("get", "'id':'a','token':'nonsense'")))
        .containsOnly(json("{'failure':'invalid_request'}"));
  }

  @Test
  void aRefusalAndADryRunChangeNothing() {
    for (Puppet client : clients) {
      restock(client);
      String sale = sale(client).replace("'add'", "'if':{'stock':9},'add'");
      assertThat(client.answer("write", sale)).isEqualTo(json("{'failure':'precondition_failed'}"));
      assertThat(client.answer("dry_run", sale)).isEqualTo(client.answer("write", sale));
      client.result("dry_run", sale(client));
      client.result("write", put("{'id':'later'}"));
      assertThat(stock(client)).isZero();
    }
  }

  @Test
  void aPythonClientIsSafeAcrossAFork() throws Exception {
    installed.run("forks.py", primary().address().http(), ca.toString(), key);
  }

  @Test
  void eachWriteIsAppliedOnceWhilePrimariesArePausedAndKilled() throws Exception {
    var isSelling = new AtomicBoolean(true);
    Map<Future<?>, AtomicInteger> sales = new HashMap<>();
    try (var threads = Executors.newCachedThreadPool()) {
      for (Puppet client : clients) {
        var sold = new AtomicInteger();
        sales.put(threads.submit(() -> sell(client, sold, isSelling)), sold);
      }
      try {
        awaitSales(sales);
        LocalProcess paused = primary();
        paused.pause();
        awaitSales(sales);
        // The tries that wait in its sockets arrive now, and must do nothing.
        paused.resume();
        awaitHealth();
        LocalProcess killed = primary();
        killed.kill();
        awaitSales(sales);
        killed.start();
      } finally {
        isSelling.set(false);
      }
      for (Future<?> seller : sales.keySet()) {
        seller.get();
      }
    }
  }

  @Test
  void aDoubtIsEndedByARepeatASettleOrTheNextWrite() throws Exception {
    clients.forEach(AllClientsIT::restock);
    List<String> keys = doubtfulSales();
    for (int i = 0; i < clients.size(); i++) {
      String repeat = sale(clients.get(i)) + ",'key':" + keys.get(i);
      JsonNode first = untilKnown(clients.get(i), "write", repeat);
      assertThat(untilKnown(clients.get(i), "write", repeat)).isEqualTo(first);
      assertThat(stock(clients.get(i))).isOne();
    }

    keys = doubtfulSales();
    for (int i = 0; i < clients.size(); i++) {
      // Any process can settle it.
      Puppet other = clients.get((i + 1) % clients.size());
      boolean wasApplied = !untilKnown(other, "settle", "'key':" + keys.get(i)).isNull();
      JsonNode repeated = untilKnown(clients.get(i), "settle", "'key':" + keys.get(i));
      assertThat(repeated.isNull()).isNotEqualTo(wasApplied);
      assertThat(stock(clients.get(i))).isEqualTo(wasApplied ? 2 : 1);
    }

    keys = doubtfulSales();
    for (int i = 0; i < clients.size(); i++) {
      Puppet client = clients.get(i);
      String restock = put("{'id':'%s','stock':0}".formatted(client.name()));
      untilKnown(client, "write", restock + ",'key':'restock-" + client.name() + "'");
      untilKnown(client, "settle", "'key':" + keys.get(i));
      assertThat(stock(client)).isZero();
    }
  }

  @Test
  void anExportAndItsChangesAreExactWhileEachNodeFails() throws Exception {
    List<String> expected;
    try (Tessera loader =
        Tessera.builder(primary().address().http())
            .credentials(cluster.security().credentials())
            .connect()) {
      try (Writer writer = loader.writer()) {
        // Far more than sockets buffer, so that the nodes are still sending when they fail.
        IntStream.range(0, EXPORTED)
            .forEach(n -> writer.put(Map.of("id", "e" + n, "note", "%2000d".formatted(n))));
      }
      clients.forEach(AllClientsIT::restock);
      expected = loader.export(Query.all().fresh()).stream().map(each -> each.id()).toList();
    }
    clients.forEach(AllClientsIT::restock);
    List<String> tokens = each(client -> client.result("export", "'request':{}").toString());
    clients.getFirst().result("write", put("{'id':'e7','stock':1}"));

    Map<Puppet, List<String>> exported = new HashMap<>();
    clients.forEach(client -> exported.put(client, new ArrayList<>()));
    for (LocalProcess node : cluster.nodes()) {
      node.kill();
      each(client -> exported.get(client).addAll(client.take(4123)));
      node.start();
      awaitHealth();
    }
    LocalProcess paused = cluster.nodes().stream().filter(n -> !isPrimary(n)).findAny().get();
    paused.pause();
    each(client -> exported.get(client).addAll(client.take(EXPORTED)));
    paused.resume();

    for (int i = 0; i < clients.size(); i++) {
      Puppet client = clients.get(i);
      assertThat(exported.get(client).equals(expected)).as(client.name()).isTrue();
      client.result("write", put("{'id':'e8','stock':1}"));
      client.result("changes", "'since':" + tokens.get(i));
      assertThat(client.take(EXPORTED)).contains("e7", "e8").doesNotContain("e9");
    }
  }

  /** With its standbys paused the primary takes a write, and cannot commit it. */
  private List<String> doubtfulSales() throws Exception {
    awaitHealth();
    connect(5);
    List<LocalProcess> standbys = cluster.nodes().stream().filter(n -> !isPrimary(n)).toList();
    // A client that has written knows the primary's clock, so its next try is taken at once.
    each(client -> untilKnown(client, "write", put("{'id':'clock'}")));
    for (LocalProcess standby : standbys) {
      standby.pause();
    }
    List<JsonNode> answers = each(client -> client.answer("write", sale(client)));
    for (LocalProcess standby : standbys) {
      standby.resume();
    }
    assertThat(answers).allMatch(answer -> answer.path("failure").asString("").equals("unknown"));
    awaitHealth();
    return answers.stream().map(answer -> answer.required("key").toString()).toList();
  }

  /** For clients whose timeout is short. */
  private static JsonNode untilKnown(Puppet client, String action, String members) {
    return Eventually.first(
        client.name() + " to " + action,
        () -> client.answer(action, members).optional("result").stream().toList());
  }

  private static void sell(Puppet client, AtomicInteger sold, AtomicBoolean isSelling) {
    restock(client);
    while (isSelling.get()) {
      client.result("write", sale(client));
      assertThat(stock(client)).as(client.name()).isEqualTo(sold.incrementAndGet());
    }
  }

  private static void awaitSales(Map<Future<?>, AtomicInteger> sales) throws InterruptedException {
    for (var seller : sales.entrySet()) {
      int goal = seller.getValue().get() + 10;
      Await.until(
          "10 sales", PATIENCE, () -> seller.getValue().get() >= goal || seller.getKey().isDone());
    }
  }

  private static String put(String listing) {
    return "'operations':[{'put':" + listing + "}]";
  }

  private static String sale(Puppet client) {
    return "'operations':[{'patch':{'id':'%s'},'add':{'stock':1}}]".formatted(client.name());
  }

  private static void restock(Puppet client) {
    client.result("write", put("{'id':'%s','stock':0}".formatted(client.name())));
  }

  private static int stock(Puppet client) {
    return client.result("get", "'id':'" + client.name() + "'").required("stock").asInt();
  }

  private <T> List<T> each(Function<Puppet, T> action) {
    return clients.stream().gather(Gatherers.mapConcurrent(clients.size(), action)).toList();
  }

  private void connect(int writeTimeoutSeconds) {
    String options =
        "'ca':'%s','key':'%s','write_timeout_s':%d".formatted(ca, key, writeTimeoutSeconds);
    String address = primary().address().http();
    clients.forEach(client -> client.connect(address, options));
  }

  private void awaitHealth() throws InterruptedException {
    for (LocalProcess node : cluster.nodes()) {
      Await.until(
          node.name() + " to serve in a cluster that can fail over",
          PATIENCE,
          () ->
              ask(node, "/v1/status").path("serving").asBoolean(false)
                  && ask(node, "/v1/cluster").path("can_fail_over").asBoolean(false));
    }
  }

  private LocalProcess primary() {
    return Eventually.first(
        "a primary", () -> cluster.nodes().stream().filter(this::isPrimary).toList());
  }

  private boolean isPrimary(LocalProcess node) {
    return ask(node, "/v1/status").path("role").asString("").equals("primary");
  }

  private JsonNode ask(LocalProcess node, String path) {
    try (var client = new NodeClient(node.address().http(), cluster.security().credentials())) {
      return client.send("GET", path, "").json();
    } catch (IOException starting) {
      return MissingNode.getInstance();
    }
  }
}
