package tessera.client;

import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.function.Consumer;
import tessera.client.ClusterIdentity.Origin;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/**
 * What a client's sessions share: the connections, and a view of the nodes that is kept current.
 */
final class Cluster implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration TICK = Duration.ofMillis(500);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(3);
  private static final int TICKS_PER_REFRESH = 20;

  final NodeSelector nodes;
  final Transport transport;
  final Timeouts timeouts;
  final HedgePolicy hedges = new HedgePolicy();
  final UnsettledWrites unsettled = new UnsettledWrites();
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, daemons("tessera-client"));
  private volatile boolean doubted;
  private int ticks;

  /**
   * @param hedge how long a node may be silent before a read is also sent to another
   */
  record Timeouts(Duration read, Duration write, Duration hedge) {}

  Cluster(Collection<String> seeds, Credentials credentials, Timeouts timeouts) {
    this.nodes = new NodeSelector(seeds);
    this.transport = new Transport(credentials, CONNECT_TIMEOUT);
    this.timeouts = timeouts;
    timer.setRemoveOnCancelPolicy(true);
  }

  static ThreadFactory daemons(String name) {
    return task -> {
      var thread = new Thread(task, name);
      thread.setDaemon(true);
      return thread;
    };
  }

  /** Learns from the seeds which cluster this is and what nodes it has, and keeps that current. */
  void discover() {
    if (nodes.all().size() > 1) {
      requireOneCluster();
    }
    try {
      JsonNode described = Call.brief(this, Request.CLUSTER).run().json();
      described.required("nodes");

      if (transport.identity.id() != null) {
        nodes.update(described);
      }
    } catch (JacksonException e) {
      throw new UnavailableException("the address is not a Tessera node's HTTP address", null);
    }
    Future<?> unused = every(TICK, this::tick);
  }

  /** Whether the answer may be this cluster's. If not, its node is kept away from. */
  boolean admits(NodeState node, Reply reply) {
    Origin origin = transport.identity.of(reply);
    if (origin == Origin.OWN) {
      node.proven = true;
    } else if (origin == Origin.FOREIGN) {
      suspect(node);
    }
    node.reached = origin != Origin.FOREIGN;
    return origin != Origin.FOREIGN;
  }

  /**
   * Whether the refusal settles its request. It names no cluster, and a listed address may lead to
   * any program. So one that has not shown whose it is must do that now, or is kept away from.
   */
  boolean takesAsFinal(NodeState node, RefusedException refusal) {
    if (!refusal.isFinal()) {
      return false;
    }
    if (nodes.isSeed(node) || (node.proven && !refusal.isUnread()) || showsItIsOwn(node)) {
      return true;
    }
    suspect(node);
    node.reached = false;
    return false;
  }

  private boolean showsItIsOwn(NodeState node) {
    Reply reply = ask(node, Request.STATUS).exceptionally(silence -> null).join();
    return reply != null && admits(node, reply) && transport.identity.of(reply) == Origin.OWN;
  }

  /**
   * Otherwise the cluster would be that of whichever seed answered first. All are asked before the
   * client names a cluster, since a deposed one would then not say that it is.
   */
  private void requireOneCluster() {
    Map<NodeState, CompletableFuture<Reply>> answers = new HashMap<>();
    nodes.all().forEach(seed -> answers.put(seed, ask(seed, Request.STATUS)));
    answers.forEach(
        (seed, answer) -> {
          Reply reply = answer.exceptionally(silence -> null).join();
          if (reply == null || ClusterIdentity.isDeposed(reply)) {
            suspect(seed);
          } else if (!admits(seed, reply) && ClusterIdentity.namesACluster(reply)) {
            List<String> own =
                nodes.all().stream().filter(each -> each.proven).map(each -> each.address).toList();
            throw new UnavailableException(
                String.join(", ", own) + " and " + seed.address + " belong to different clusters",
                null);
          }
        });
  }

  /** Keeps requests from the node until it passes a health check. */
  void suspect(NodeState node) {
    if (!node.reached && !node.suspect) {
      // A firewall may hide them all, and no request has time to find that out one by one.
      nodes.all().stream().filter(other -> !other.reached).forEach(other -> other.faltered = true);
    }
    node.suspect = true;
    node.proven = false;
    doubt();
  }

  /** If the answer is slow to come, finds out whether its node is alive. */
  void soundUnlessDone(NodeState node, Future<Reply> answer) {
    Runnable sound =
        () -> {
          if (!answer.isDone()) {
            Future<?> unused = ask(node, Request.READY).thenAccept(reply -> noteAlive(node, reply));
          }
        };
    Future<?> unused = timer.schedule(sound, TICK.toMillis(), MILLISECONDS);
  }

  private static void noteAlive(NodeState node, Reply ready) {
    if (ready.isOk()) {
      node.answered();
    }
  }

  /** Has the list of nodes, and with it the primary, read again soon. */
  void doubt() {
    doubted = true;
  }

  /** Reads from the snapshot again and again, until cancelled or the snapshot has expired. */
  Future<?> keepPinned(long snapshot, String token, Duration period) {
    Request touch = Request.search(Query.NOTHING.at(snapshot).with("token", token).toString());
    var gone = new CompletableFuture<Reply>();
    Consumer<Reply> onReply =
        reply -> {
          if (reply.status() == HTTP_GONE) {
            gone.complete(reply);
          }
        };
    Future<?> task =
        every(period, () -> nodes.forRead(Set.of()).ifPresent(node -> check(node, touch, onReply)));
    Future<?> unused = gone.thenRun(() -> task.cancel(false));
    return task;
  }

  private Future<?> every(Duration period, Runnable task) {
    return timer.scheduleWithFixedDelay(task, period.toMillis(), period.toMillis(), MILLISECONDS);
  }

  /** Sends a request that nobody waits for, and passes on its answer if one comes in time. */
  private void check(NodeState node, Request request, Consumer<Reply> onReply) {
    Future<?> unused =
        ask(node, request)
            .whenComplete(
                (answer, failure) -> {
                  if (failure != null) {
                    node.suspect = true;
                    node.proven = false;
                  } else if (admits(node, answer)) {
                    onReply.accept(answer);
                  }
                });
  }

  private CompletableFuture<Reply> ask(NodeState node, Request request) {
    CompletableFuture<Reply> reply =
        transport.start(node.address, request, () -> CHECK_TIMEOUT, () -> {});
    Future<?> unused =
        timer.schedule(() -> reply.cancel(true), CHECK_TIMEOUT.toMillis(), MILLISECONDS);
    return reply;
  }

  void requireOpen() {
    if (timer.isShutdown()) {
      throw new IllegalStateException("the client is closed");
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    transport.close();
  }

  private void tick() {
    for (NodeState node : nodes.all()) {
      if (node.suspect) {
        check(node, Request.READY, reply -> reinstate(node, reply));
      } else if (node.faltered) {
        node.faltered = false;
        check(node, Request.READY, reply -> suspectIfUnready(node, reply));
      }
    }
    if (++ticks % TICKS_PER_REFRESH == 0 || doubted) {
      // The doubt stands until an answer names a primary.
      doubted = true;
      nodes.forRead(Set.of()).ifPresent(this::refreshFrom);
    }
    nodes.unprovenPrimary().ifPresent(this::refreshFrom);
  }

  private void suspectIfUnready(NodeState node, Reply ready) {
    if (ready.status() == HTTP_UNAVAILABLE) {
      node.suspect = true;
    }
  }

  private void reinstate(NodeState node, Reply ready) {
    if (ready.isOk()) {
      node.suspect = false;
      doubt();
    }
  }

  private void refreshFrom(NodeState node) {
    check(node, Request.CLUSTER, reply -> refresh(node, reply));
  }

  private void refresh(NodeState source, Reply cluster) {
    if (cluster.isOk() && source.proven) {
      nodes.update(cluster.json());
      doubted = nodes.all().stream().noneMatch(node -> node.primary && !node.suspect);
    }
  }
}
