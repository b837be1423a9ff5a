package tessera.server.http;

import static tessera.index.Refusal.Code.OVERLOADED;

import java.time.Duration;

/** Serves the connections that come past the limit: it tells each why, and has it closed. */
record ExcessConnections(Application usual, HttpLimits usualLimits) implements Application {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  HttpLimits limits() {
    return new HttpLimits(usualLimits.overflowConnections(), 0, PATIENCE, PATIENCE, PATIENCE);
  }

  @Override
  public Endpoint endpointFor(String method, String path) {
    String detail =
        "this node has its limit of "
            + usualLimits.connections()
            + " connections, or no heap free for more";
    Response refusal = Problem.of(OVERLOADED, detail).toResponse();
    return new Endpoint(usual.endpointFor(method, path).route(), _ -> refusal, 0, _ -> {});
  }

  @Override
  public void answered(String route, String code, long elapsedNanos) {
    usual.answered(route, code, elapsedNanos);
  }
}
