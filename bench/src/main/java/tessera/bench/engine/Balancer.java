package tessera.bench.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;
import tessera.bench.http.Request;

/** Keeps shoppers to the nodes that say they are ready, as a load balancer's health checks do. */
final class Balancer implements AutoCloseable {
  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(500);
  private static final int CHECK_TIMEOUT_SECONDS = 1;

  private final List<Server> nodes;
  private final Set<Server> unready = ConcurrentHashMap.newKeySet();
  private final List<Thread> checkers;

  Balancer(Http http, List<Server> nodes) {
    this.nodes = nodes;
    checkers =
        nodes.stream().map(node -> Thread.startVirtualThread(() -> check(http, node))).toList();
  }

  /** The node itself if it is ready or none is, and otherwise any that is. */
  Server orAnother(Server node) {
    if (!unready.contains(node)) {
      return node;
    }
    List<Server> ready = nodes.stream().filter(other -> !unready.contains(other)).toList();
    return ready.isEmpty() ? node : ready.get(ThreadLocalRandom.current().nextInt(ready.size()));
  }

  @Override
  public void close() {
    checkers.forEach(Thread::interrupt);
  }

  private void check(Http http, Server node) {
    try {
      while (true) {
        if (http.send(node.http(), Request.get("/health/ready"))
            .completeOnTimeout(Http.NO_ANSWER, CHECK_TIMEOUT_SECONDS, SECONDS)
            .join()
            .isOk()) {
          unready.remove(node);
        } else {
          unready.add(node);
        }
        Thread.sleep(BETWEEN_CHECKS);
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }
}
