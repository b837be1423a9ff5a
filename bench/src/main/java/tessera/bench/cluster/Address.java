package tessera.bench.cluster;

import java.time.Duration;
import tessera.client.Credentials;
import tessera.client.NodeClient;

/** A node's name in reports, its HOST:PORT, and what it wants of a client. */
public record Address(String name, String http, Credentials credentials) {
  public Address(String name, String http) {
    this(name, http, Credentials.NONE);
  }

  public NodeClient client(Duration timeout) {
    return new NodeClient(http, timeout, credentials);
  }
}
