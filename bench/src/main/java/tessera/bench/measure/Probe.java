package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A listing with a word that no other has, by which to see that a write has become searchable. */
record Probe(String word) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int ANSWER_TIMEOUT_SECONDS = 60;

  Update put() {
    return Update.put("{\"id\":\"" + word + "\",\"title\":\"" + word + "\"}");
  }

  /**
   * Searches until it is found, or the deadline passes. With the write's token Tessera answers at
   * the moment that it can; the peers, which have none, are polled.
   */
  boolean awaitOn(Engine engine, Server server, String token, long deadlineNanos)
      throws InterruptedException {
    ObjectNode search = Json.object().put("q", word);
    if (!token.isEmpty()) {
      search.put("token", token);
    }
    var query = new Query("probe", search.toString());
    while (true) {
      Answer answer = engine.read(server, query).orTimeout(ANSWER_TIMEOUT_SECONDS, SECONDS).join();
      if (answer.served() && !answer.body().get().path("hits").isEmpty()) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }
}
