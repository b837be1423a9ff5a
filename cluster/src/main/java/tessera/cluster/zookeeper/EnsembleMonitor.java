package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static tessera.cluster.net.RememberingResolverProvider.isUnconfirmed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.client.FourLetterWordMain;
import org.apache.zookeeper.common.X509Exception.SSLContextException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.group.Coordinator.Server;
import tessera.cluster.net.Address;

/**
 * Finds out which of the ensemble's servers are up, since an ensemble that has lost one works as
 * well as ever until it loses the next. It asks with {@code srvr}, which ZooKeeper allows by
 * default and which, unlike a session, costs the ensemble no write. Thread-safe.
 */
final class EnsembleMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(EnsembleMonitor.class);
  private static final int PATIENCE_MILLIS = 1000;
  private static final long REPEAT_NANOS = SECONDS.toNanos(2);

  /** A result this recent is given while the next check runs, which a frozen server makes slow. */
  private static final long USABLE_NANOS = SECONDS.toNanos(12);

  private final List<Address> addresses;
  private final CoordinatorTls tls;
  private final EnsembleCheck ensemble;
  private CompletableFuture<List<Server>> latest = CompletableFuture.completedFuture(List.of());
  private CompletableFuture<List<Server>> before = latest;
  private long startedNanos = System.nanoTime() - USABLE_NANOS;

  EnsembleMonitor(List<Address> addresses, CoordinatorTls tls, EnsembleCheck ensemble) {
    this.ensemble = ensemble;
    this.addresses = addresses;
    this.tls = tls;
  }

  synchronized CompletableFuture<List<Server>> servers() {
    long ageNanos = System.nanoTime() - startedNanos;
    if (ageNanos >= REPEAT_NANOS && latest.isDone()) {
      CompletableFuture<List<Server>> next = checkAll();
      before = ageNanos < USABLE_NANOS ? latest : next;
      latest = next;
      startedNanos = System.nanoTime();
    }
    return latest.isDone() ? latest : before;
  }

  private CompletableFuture<List<Server>> checkAll() {
    List<CompletableFuture<Server>> checks = addresses.stream().map(this::check).toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> checks.stream().map(CompletableFuture::join).toList());
  }

  private CompletableFuture<Server> check(Address address) {
    return CompletableFuture.supplyAsync(() -> isUp(address), Thread::startVirtualThread)
        .completeOnTimeout(false, PATIENCE_MILLIS, MILLISECONDS)
        .thenApply(up -> new Server(address.toString(), up));
  }

  /**
   * The answer does not say whose it is. So a server at a remembered address counts only if it is
   * of this ensemble, and is not counted under another name.
   */
  private boolean mayStillBeAt(Address remembered) throws IOException {
    InetSocketAddress place = remembered.resolve();
    for (Address other : addresses) {
      if (!other.equals(remembered)
          && leadsTo(other, place)
          && (!isUnconfirmed(other.host())
              || addresses.indexOf(other) < addresses.indexOf(remembered))) {
        return false;
      }
    }
    return new FreshSessions(List.of(remembered), tls, ensemble).race(_ -> true);
  }

  private static boolean leadsTo(Address address, InetSocketAddress place) {
    try {
      return address.resolve().equals(place);
    } catch (UnknownHostException nowhere) {
      return false;
    }
  }

  /** A server outside a quorum answers with one sentence, which names no mode. */
  private boolean isUp(Address address) {
    try {
      return FourLetterWordMain.send4LetterWord(
                  address.host(), address.port(), "srvr", tls.clientConfig(), PATIENCE_MILLIS)
              .contains("Mode: ")
          && (!isUnconfirmed(address.host()) || mayStillBeAt(address));
    } catch (IOException | SSLContextException | RuntimeException e) {
      LOG.debug("No answer from the coordinator at {}", address, e);
      return false;
    }
  }
}
