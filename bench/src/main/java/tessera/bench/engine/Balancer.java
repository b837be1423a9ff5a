package tessera.bench.engine;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import tessera.bench.engine.Engine.Server;
import tessera.bench.http.Http;
import tessera.bench.http.Request;

/** Keeps shoppers to the nodes that say they are ready, as a load balancer's health checks do. */
public final class Balancer implements AutoCloseable {
  /** How shoppers are shared among those. */
  public enum Rule {
    ROUND_ROBIN,
    /** The one of two that has fewer reads unanswered, as Envoy and HAProxy can choose. */
    LEAST_REQUESTS
  }

  private static final Duration BETWEEN_CHECKS = Duration.ofMillis(500);
  private static final int CHECK_TIMEOUT_SECONDS = 1;

  private final List<Server> nodes;
  private final Set<Server> unready = ConcurrentHashMap.newKeySet();
  private final Rule rule;
  private final Map<Server, AtomicInteger> unanswered = new ConcurrentHashMap<>();
  private final List<Thread> checkers;

  Balancer(Http http, List<Server> nodes, Rule rule) {
    this.rule = rule;
    this.nodes = nodes;
    checkers =
        nodes.stream().map(node -> Thread.startVirtualThread(() -> check(http, node))).toList();
  }

  /** Who gets the shopper whose turn falls on this node. */
  Server choose(Server inTurn) {
    Server first = orAnother(inTurn);
    if (rule == Rule.ROUND_ROBIN) {
      return first;
    }
    Server second = orAnother(anyOf(nodes));
    return unanswered(second).get() < unanswered(first).get() ? second : first;
  }

  AtomicInteger unanswered(Server node) {
    return unanswered.computeIfAbsent(node, _ -> new AtomicInteger());
  }

  private static Server anyOf(List<Server> some) {
    return some.get(ThreadLocalRandom.current().nextInt(some.size()));
  }

  /** The node itself if it is ready or none is, and otherwise any that is. */
  private Server orAnother(Server node) {
    if (!unready.contains(node)) {
      return node;
    }
    List<Server> ready = nodes.stream().filter(other -> !unready.contains(other)).toList();
    return ready.isEmpty() ? node : anyOf(ready);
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
