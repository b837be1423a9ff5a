package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.net.Address;
import tessera.cluster.zookeeper.EnsembleCheck.Session;

/**
 * Runs a call on every server at once, each in a new session, and takes the first answer. A lasting
 * session would wait out its timeout on a frozen server before it tried another. Only one that has
 * just answered is used again, since a takeover makes five calls in a row.
 */
final class FreshSessions {
  private static final Logger LOG = LoggerFactory.getLogger(FreshSessions.class);
  private static final long PAUSE_MILLIS = 50;
  private static final long IDLE_MILLIS = 500;
  private static final int LEAST_PATIENCE_MILLIS = 1000;
  private static final int MOST_PATIENCE_MILLIS = 8000;

  /**
   * A quorum that opens sessions is slow and not down, and a call that is cut short starts over.
   */
  private static final int MOST_PATIENCE_IN_SESSION_MILLIS = 30_000;

  private static final int MAX_OPEN_PER_SERVER = 16;

  /** Must be safe to run several times, even at once. It throws when it has learnt nothing. */
  interface Call<T> {
    T run(ZooKeeper session) throws KeeperException, InterruptedException;
  }

  private record Server(
      Address address, Semaphore openSessions, AtomicReference<@Nullable Session> idle) {}

  private final List<Server> servers;
  private final CoordinatorTls tls;
  private final EnsembleCheck ensemble;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();

  /** Twice what the last call took. One takes three syncs, on however slow disks. */
  private volatile int patienceMillis = LEAST_PATIENCE_MILLIS;

  FreshSessions(List<Address> addresses, CoordinatorTls tls) {
    this(addresses, tls, new EnsembleCheck());
  }

  FreshSessions(List<Address> addresses, CoordinatorTls tls, EnsembleCheck ensemble) {
    this.ensemble = ensemble;
    this.tls = tls;
    servers =
        addresses.stream()
            .map(
                address ->
                    new Server(
                        address, new Semaphore(MAX_OPEN_PER_SERVER), new AtomicReference<>()))
            .toList();
  }

  <T> T race(Call<T> call) throws IOException {
    var refusal = new AtomicReference<@Nullable CoordinatorRefusal>();
    var hasBegun = new AtomicBoolean();
    Call<T> noted =
        session -> {
          hasBegun.set(true);
          return call.run(session);
        };
    List<Callable<T>> runners =
        servers.stream().<Callable<T>>map(server -> () -> persist(server, noted, refusal)).toList();
    long startNanos = System.nanoTime();
    try {
      return threads.invokeAny(runners, patienceMillis, MILLISECONDS);
    } catch (TimeoutException e) {
      throw Objects.requireNonNullElseGet(
          refusal.get(), () -> new IOException("no quorum of the coordinators answered"));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof CoordinatorRefusal refused) {
        throw refused;
      }
      throw new IllegalStateException("the coordinators' answer is unusable", e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the coordinators");
    } finally {
      long tookMillis = NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      int most = hasBegun.get() ? MOST_PATIENCE_IN_SESSION_MILLIS : MOST_PATIENCE_MILLIS;
      patienceMillis = Math.clamp(2 * tookMillis, LEAST_PATIENCE_MILLIS, most);
    }
  }

  /** A server drops its clients while it votes. The end of the race interrupts this. */
  private <T> T persist(
      Server server, Call<T> call, AtomicReference<@Nullable CoordinatorRefusal> refusal)
      throws InterruptedException, CoordinatorRefusal {
    while (true) {
      try {
        return attempt(server, call);
      } catch (KeeperException | IOException e) {
        Optional<CoordinatorRefusal> refused = CoordinatorRefusal.of(e);
        if (refused.isPresent()) {
          refusal.set(refused.get());
          throw refused.get();
        }
        LOG.debug("No answer from {}: {}", server.address, e.toString());
        Thread.sleep(PAUSE_MILLIS);
      }
    }
  }

  private <T> T attempt(Server server, Call<T> call)
      throws IOException, KeeperException, InterruptedException {

    Session idle = server.idle.getAndSet(null);
    Session session = idle != null ? idle : open(server);
    try {
      if (!ensemble.passes(session, List.of(server.address))) {
        throw new IOException("another ensemble answers at the last address of " + server.address);
      }
      T answer = call.run(session);
      keepBriefly(session, server);
      return answer;
    } catch (IOException | KeeperException | InterruptedException | RuntimeException e) {
      // Closing is another write, and waits for the session's timeout if the server is frozen.
      threads.execute(() -> close(session, server));
      throw e;
    }
  }

  private Session open(Server server) throws IOException, InterruptedException {
    server.openSessions.acquire();
    try {
      return new Session(
          tls.connectString(List.of(server.address)),
          2 * patienceMillis,
          _ -> {},
          tls.clientConfig());
    } catch (IOException | RuntimeException e) {
      server.openSessions.release();
      throw e;
    }
  }

  private void keepBriefly(Session session, Server server) {
    boolean isKept = server.idle.compareAndSet(null, session);
    CompletableFuture.delayedExecutor(isKept ? IDLE_MILLIS : 0, MILLISECONDS, threads)
        .execute(
            () -> {
              if (!isKept || server.idle.compareAndSet(session, null)) {
                close(session, server);
              }
            });
  }

  private static void close(ZooKeeper session, Server server) {
    try {
      session.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      server.openSessions.release();
    }
  }
}
