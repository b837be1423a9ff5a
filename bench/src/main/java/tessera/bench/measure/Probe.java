package tessera.bench.measure;

import static java.util.concurrent.TimeUnit.SECONDS;

import tessera.bench.engine.Engine;
import tessera.bench.engine.Engine.Answer;
import tessera.bench.engine.Engine.Server;
import tessera.bench.engine.Query;
import tessera.bench.engine.Update;
import tessera.verify.oracle.Json;
import tools.jackson.databind.node.ObjectNode;

/** A listing with a word that no other has, by which to see that a write has become searchable. */
record Probe(String word) {
  private static final int ANSWER_TIMEOUT_SECONDS = 60;

  /** No workload's id begins like these. */
  static boolean isOne(String id) {
    return id.length() > 6
        && (id.startsWith("probe") || id.startsWith("loaded") || id.startsWith("resumed"));
  }

  Update put() {
    return Update.put("{\"id\":\"" + word + "\",\"title\":\"" + word + "\"}");
  }

  /** With the write's token, Tessera waits a little and answers at the moment that it can. */
  boolean isFound(Engine engine, Server server, String token) {
    ObjectNode search = Json.object().put("q", word);
    if (!token.isEmpty()) {
      search.put("token", token);
    }
    var query = new Query("probe", search.toString());
    Answer answer = engine.read(server, query).orTimeout(ANSWER_TIMEOUT_SECONDS, SECONDS).join();
    return answer.served() && !answer.body().get().path("hits").isEmpty();
  }
}
