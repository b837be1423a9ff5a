package tessera.server.read;

import static java.net.http.HttpResponse.BodyHandlers.discarding;

import java.io.IOException;
import java.net.http.HttpRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Tries the way by which a {@link ReadProxy} passes reads on. A node that has left the rotation
 * gets no reads, so their failures could not show when it may return. Thread-safe.
 */
final class StandInProbe {
  private static final Duration REST = Duration.ofMillis(500);
  private static final Duration TIMEOUT = Duration.ofSeconds(2);

  private final ReadProxy proxy;
  private final AtomicBoolean isProbing = new AtomicBoolean();
  private volatile Optional<String> failure = Optional.empty();

  StandInProbe(ReadProxy proxy) {
    this.proxy = proxy;
  }

  /**
   * Why no node answered the last probe, if none did. It starts the next, unless one is running.
   */
  Optional<String> lastFailure(String path) {
    if (isProbing.compareAndSet(false, true)) {
      Thread.startVirtualThread(() -> probeAndRest(path));
    }
    return failure;
  }

  private void probeAndRest(String path) {
    try {
      failure = probe(path);
      Thread.sleep(REST);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    } finally {
      isProbing.set(false);
    }
  }

  private Optional<String> probe(String path) throws InterruptedException {
    List<String> tried = new ArrayList<>();
    Optional<String> last = Optional.empty();
    do {
      Optional<String> node = proxy.nodes().choose(tried, ThreadLocalRandom.current());
      if (node.isEmpty()) {
        break;
      }
      tried.add(node.get());
      last = failureAt(node.get(), path);
    } while (last.isPresent());
    return last;
  }

  private Optional<String> failureAt(String node, String path) throws InterruptedException {
    try {
      HttpRequest request =
          proxy.newRequest().uri(proxy.uriOf(node, path)).timeout(TIMEOUT).build();
      int status = proxy.http().send(request, discarding()).statusCode();
      return status == 200 ? Optional.empty() : Optional.of(node + " answers with " + status);
    } catch (IOException broken) {
      return Optional.of(node + " has failed: " + broken);
    }
  }
}
