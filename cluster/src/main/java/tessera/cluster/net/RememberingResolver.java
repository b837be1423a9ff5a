package tessera.cluster.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Asks the system for every name, and gives the last answer if the next fails or is late. So a host
 * that moves is followed, and name servers that fail or hang cost nothing. Any thread.
 */
final class RememberingResolver implements InetAddressResolver {
  /** Well within the shortest poll, which may have to open a connection each way. */
  private static final long PATIENCE_MILLIS = 50;

  private static final int MAX_HOSTS = 16_384;

  private interface Query<T> {
    T ask() throws UnknownHostException;
  }

  private final InetAddressResolver system;
  private final Map<String, Entry<List<InetAddress>>> byName = lastUsed();
  private final Map<InetAddress, Entry<String>> byAddress = lastUsed();

  RememberingResolver(InetAddressResolver system) {
    this.system = system;
  }

  private static <K, V> Map<K, V> lastUsed() {
    return Collections.synchronizedMap(
        new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true) {
          @Override
          protected boolean removeEldestEntry(Map.Entry<K, V> eldest) {
            return size() > MAX_HOSTS;
          }
        });
  }

  /** A JVM has one policy for all its life. */
  @Override
  public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
      throws UnknownHostException {
    Query<List<InetAddress>> query = () -> system.lookupByName(host, policy).toList();
    return byName.computeIfAbsent(host, _ -> new Entry<>(host, query)).answer().stream();
  }

  /** Many addresses have no name. The JDK then uses their digits, so those count as an answer. */
  @Override
  public String lookupByAddress(byte[] bytes) throws UnknownHostException {
    InetAddress address = InetAddress.getByAddress(bytes);
    String digits = address.getHostAddress();
    Query<String> query =
        () -> {
          try {
            return system.lookupByAddress(address.getAddress());
          } catch (UnknownHostException nameless) {
            return Optional.ofNullable(byAddress.get(address)).map(own -> own.last).orElse(digits);
          }
        };
    return byAddress.computeIfAbsent(address, _ -> new Entry<>(digits, query)).answer();
  }

  /**
   * Waits for the system's own answer. Empty if the host was never looked up, as digits are not.
   */
  Optional<List<InetAddress>> lookUpAfresh(String host) throws UnknownHostException {
    Entry<List<InetAddress>> entry = byName.get(host);
    return entry == null ? Optional.empty() : Optional.of(entry.lookUp().await());
  }

  boolean isUnconfirmed(String host) {
    Entry<List<InetAddress>> entry = byName.get(host);
    return entry != null && entry.isUnconfirmed();
  }

  /** One question to the system. {@code settled} completes once it is answered, failed or late. */
  private record Lookup<T>(CompletableFuture<T> result, CompletableFuture<Boolean> settled) {
    Lookup(CompletableFuture<T> result) {
      this(
          result,
          result.handle((_, _) -> true).completeOnTimeout(false, PATIENCE_MILLIS, MILLISECONDS));
    }

    T await() throws UnknownHostException {
      try {
        return result.join();
      } catch (CompletionException e) {
        if (e.getCause() instanceof UnknownHostException unknown) {
          throw unknown;
        }
        throw e;
      }
    }
  }

  /** Callers share a lookup until it ends, so a name server that hangs holds one thread a name. */
  private static final class Entry<T> {
    private final String subject;
    private final Query<T> query;
    private volatile @Nullable T last;
    private volatile boolean isFailing;
    private @Nullable Lookup<T> latest;

    Entry(String subject, Query<T> query) {
      this.subject = subject;
      this.query = query;
    }

    T answer() throws UnknownHostException {
      Lookup<T> lookup = lookUp();
      var _ = lookup.settled().join();
      T known = last;
      return known != null ? known : lookup.await();
    }

    synchronized boolean isUnconfirmed() {
      return isFailing || latest == null || !latest.result().isDone();
    }

    synchronized Lookup<T> lookUp() {
      if (latest == null || latest.result().isDone()) {
        var result = new CompletableFuture<T>();
        // The system's call would hold on to a virtual thread's carrier.
        Thread.ofPlatform().name("name-lookup").daemon().start(() -> ask(result));
        latest = new Lookup<>(result);
      }
      return latest;
    }

    private void ask(CompletableFuture<T> result) {
      try {
        T found = query.ask();
        last = found;
        isFailing = false;
        result.complete(found);
      } catch (UnknownHostException | RuntimeException e) {
        if (last != null && !isFailing) {
          LoggerFactory.getLogger(RememberingResolver.class)
              .warn("Keeping the last address of {}: {}", subject, e.getMessage());
        }
        isFailing = true;
        result.completeExceptionally(e);
      }
    }
  }
}
