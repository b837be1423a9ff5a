package tessera.acceptance;

import static org.junit.jupiter.api.Assertions.assertAll;
import static org.junit.jupiter.api.TestInstance.Lifecycle.PER_CLASS;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tessera.client.FakeCluster;
import tessera.client.FakeCluster.Answer;
import tessera.client.FakeCluster.Script;

/**
 * Each fault is written once, with its expected outcome, and the built clients for Java, Python and
 * JavaScript all meet it. {@link AllClientsIT} has the faults that take a real cluster.
 */
@TestInstance(PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class WithEachClient {
  static final String PUT = "'operations':[{'put':{'id':'a'}}]";
  static final String WRITES = "/v1/writes";

  interface Case {
    void run(FakeCluster cluster, Puppet client) throws Exception;
  }

  InstalledClients installed;
  private List<Puppet> clients = List.of();

  @BeforeAll
  void start(@TempDir Path directory) throws Exception {
    installed = InstalledClients.in(directory);
    clients = Puppet.all(installed, Map.of());
  }

  @AfterAll
  void stop() {
    clients.forEach(client -> client.stop().run());
  }

  /** Each client is connected to the primary of a cluster of its own. */
  void each(Case test) {
    eachUnconnected(
        (cluster, client) -> {
          client.connect(cluster.address(0));
          test.run(cluster, client);
        });
  }

  void eachUnconnected(Case test) {
    try (var threads = Executors.newCachedThreadPool()) {
      List<Future<?>> runs =
          clients.stream().<Future<?>>map(each -> threads.submit(() -> run(test, each))).toList();
      assertAll(runs.stream().<Executable>map(run -> run::get));
    }
  }

  /** The last is given for good. */
  static Script inTurn(Answer... answers) {
    var turns = new AtomicInteger();
    return _ -> answers[Math.min(turns.getAndIncrement(), answers.length - 1)];
  }

  /** Single quotes stand for double ones. */
  static Answer answer(int status, String body) {
    return new Answer(status, body.replace('\'', '"'));
  }

  private static void run(Case test, Puppet client) {
    try (var cluster = new FakeCluster()) {
      test.run(cluster, client);
    } catch (Exception | AssertionError failure) {
      throw new AssertionError(client.name() + ": " + failure, failure);
    } finally {
      client.result("close", "");
    }
  }
}
