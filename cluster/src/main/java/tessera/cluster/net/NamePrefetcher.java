package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.net.UnknownHostException;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks hosts up before they are needed, so that the {@link RememberingResolver} knows those that a
 * node first calls in a takeover. A name may trail its host's move, so each is asked for again,
 * ever more rarely. For one thread.
 */
public final class NamePrefetcher<T> {
  private static final Logger LOG = LoggerFactory.getLogger(NamePrefetcher.class);
  private static final long LONGEST_INTERVAL_NANOS = MINUTES.toNanos(5);

  private record Asked(long firstNanos, long lastNanos) {
    boolean isDue(long nowNanos) {
      return nowNanos - lastNanos >= Math.min(lastNanos - firstNanos, LONGEST_INTERVAL_NANOS);
    }
  }

  private final Function<T, String> addressOf;
  private final Map<T, Asked> asked = new HashMap<>();

  /** {@code addressOf} gives a server's HOST:PORT. */
  public NamePrefetcher(Function<T, String> addressOf) {
    this.addressOf = addressOf;
  }

  /** Starts the lookups that are due, and forgets all other servers. It does not block. */
  public void keep(Collection<T> servers) {
    asked.keySet().retainAll(Set.copyOf(servers));
    long now = System.nanoTime();
    for (T server : servers) {
      Asked before = asked.getOrDefault(server, new Asked(now, now));
      if (before.isDue(now)) {
        asked.put(server, new Asked(before.firstNanos(), now));
        Thread.startVirtualThread(() -> lookUp(addressOf.apply(server)));
      }
    }
  }

  private static void lookUp(String address) {
    try {
      var _ = Address.parse(address).resolve();
    } catch (UnknownHostException | IllegalArgumentException e) {
      LOG.debug("Cannot find {}", address, e);
    }
  }
}
