package tessera.server.http;

/** What a {@link HttpListener} serves. Called from every event loop at once. */
public interface Application {
  /** Chooses before the body is read. The path is still percent-encoded. */
  Endpoint endpointFor(String method, String path);

  /** Hears of every exchange as it ends. The code is {@code ok} or a problem's. */
  void answered(String route, String code, long elapsedNanos);

  /** False for the node's own rehearsals. */
  default boolean isMetered() {
    return true;
  }
}
