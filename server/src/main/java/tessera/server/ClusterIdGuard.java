package tessera.server;

import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.secrets.Access;
import tessera.server.http.Exchange;
import tessera.server.http.Guard;
import tessera.server.http.Problem;
import tessera.server.http.Response;

/**
 * Refuses a request that is meant for another cluster. That comes before its key is looked at,
 * since a client would take the refusal of its key for its own cluster's.
 *
 * @param clusterId 0 until the node has joined one, and has its state
 */
record ClusterIdGuard(LongSupplier clusterId, AccessPolicy next) implements AccessPolicy {
  private static final String HEADER = "Tessera-Cluster";
  private static final Response FOREIGN =
      new Problem(421, "wrong_cluster", HEADER + ": this node belongs to another cluster", true)
          .toResponse();
  private static final Response UNJOINED =
      Problem.of(UNAVAILABLE, "this node has not joined a cluster yet, or is still copying")
          .toResponse();

  @Override
  public Guard guard(Access needed) {
    Guard then = next.guard(needed);
    return exchange -> {
      Response refusal = refusalOf(exchange);
      return refusal != null ? refusal : then.refusalOf(exchange);
    };
  }

  private @Nullable Response refusalOf(Exchange exchange) {
    for (String meant : exchange.headers(HEADER)) {
      long own = clusterId.getAsLong();
      if (own == 0) {
        return UNJOINED;
      }
      if (!meant.equals(Long.toString(own))) {
        return FOREIGN;
      }
    }
    return null;
  }
}
