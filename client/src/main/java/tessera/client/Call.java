package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toSet;

import java.net.ConnectException;
import java.net.http.HttpConnectTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one request to node after node, until one settles it or time runs out.
 *
 * <p>A try that hangs is not given up, since it may be a heavy one: another is started beside it.
 * That is done soon if its node answers nothing at all, and late if the node is merely busy. A read
 * that is much slower than usual is also sent to a second node once, if the budget of {@link
 * HedgePolicy} allows. Tries share the client's link, so one whose answer is arriving runs alone.
 */
final class Call {
  private static final Duration WRITE_PATIENCE = Duration.ofSeconds(2);
  private static final int BUSY_PATIENCE_FACTOR = 10;

  /** A failure is mostly a node's own, but after these many it is probably the cluster's. */
  private static final int TRIES_PER_ROUND = 3;

  /** A balancer passes each try to another node. */
  private static final int TRIES_PER_BALANCER = 3;

  /** A body of this size may be long on its way, with nothing wrong. */
  private static final int LARGE_BODY_BYTES = 64 << 10;

  private static final long NO_BYTES = Long.MIN_VALUE;

  private enum Kind {
    READ,
    WRITE,
    BRIEF
  }

  private record Try(
      NodeState node, long startNanos, AtomicLong lastBytesNanos, CompletableFuture<Reply> reply) {}

  private final Cluster cluster;
  private final Request request;
  private final Kind kind;
  private final Duration timeout;
  private final Supplier<Duration> left;
  private final long patienceNanos;
  private final List<Try> open = new ArrayList<>();
  private final BlockingQueue<Try> ended = new LinkedBlockingQueue<>();
  private final Set<NodeState> tried = new HashSet<>();
  private final Backoff backoff = new Backoff();
  private String text = "";
  private int failures;
  private boolean shed;
  private long hedgeAfterNanos = Long.MAX_VALUE;
  private @Nullable Exception lastFailure;
  private boolean mayHaveTakenEffect;

  private Call(Cluster cluster, Request request, Kind kind, Duration timeout, Duration patience) {
    this(cluster, request, kind, timeout, Transport.countdown(timeout), patience);
  }

  private Call(
      Cluster cluster,
      Request request,
      Kind kind,
      Duration timeout,
      Supplier<Duration> left,
      Duration patience) {
    this.left = left;
    this.cluster = cluster;
    this.request = request;
    this.kind = kind;
    this.timeout = timeout;
    this.patienceNanos = patience.toNanos();
  }

  static Call read(Cluster cluster, Request request) {
    return new Call(cluster, request, Kind.READ, cluster.timeouts.read(), cluster.timeouts.hedge());
  }

  /** A read that prefers the node of its text, unless that is empty. */
  static Call search(Cluster cluster, Request request, String text) {
    Call call = read(cluster, request);
    call.text = text;
    return call;
  }

  /**
   * The request must carry an idempotency key.
   *
   * @param left for how much longer to try, which must be within the life of that key
   */
  static Call write(Cluster cluster, Request request, Supplier<Duration> left) {
    return new Call(cluster, request, Kind.WRITE, cluster.timeouts.write(), left, WRITE_PATIENCE);
  }

  /** A read that gives up after a few failures for each address, which may be a balancer's. */
  static Call brief(Cluster cluster, Request request) {
    return new Call(cluster, request, Kind.BRIEF, cluster.timeouts.read(), WRITE_PATIENCE);
  }

  /**
   * The first successful answer.
   *
   * @throws RefusedException on a refusal that no other node would contradict
   * @throws UnavailableException on running out of time, or an interrupt
   */
  Reply run() {
    try {
      return tryUntilDeadline();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UnavailableException("interrupted", e);
    } finally {
      open.forEach(this::abandon);
    }
  }

  /** After a failure: whether some try may have reached a node and was not refused by it. */
  boolean mayHaveTakenEffect() {
    return mayHaveTakenEffect;
  }

  private Reply tryUntilDeadline() throws InterruptedException {
    long startNanos = System.nanoTime();
    long dueNanos = startNanos;
    if (kind == Kind.READ) {
      hedgeAfterNanos = cluster.hedges.delayNanos();
    }
    for (long now = dueNanos; !left.get().isNegative(); now = System.nanoTime()) {
      if (now - dueNanos >= 0) {
        open.stream().filter(this::isArriving).findFirst().ifPresent(this::keepOnly);
        if (open.stream().allMatch(this::isHung)) {
          startTry();
        }
        dueNanos = now + patienceNanos;
      }
      if (now - startNanos >= hedgeAfterNanos) {
        hedge();
      }
      long waitNanos =
          Math.min(
              Math.min(dueNanos - now, left.get().toNanos()), hedgeAfterNanos - (now - startNanos));
      Try done = ended.poll(waitNanos, NANOSECONDS);
      if (done != null && open.contains(done)) {
        Reply reply = settle(done);
        if (reply != null) {
          if (kind == Kind.READ) {
            cluster.hedges.readTook(System.nanoTime() - startNanos);
          }
          return reply;
        }
        dueNanos = System.nanoTime() + pauseNanos();
      }
    }
    open.forEach(unanswered -> cluster.suspect(unanswered.node));
    throw UnavailableException.after(timeout, lastFailure);
  }

  private void hedge() {
    hedgeAfterNanos = Long.MAX_VALUE;
    // A read that some node has refused or failed is being repeated anyway.
    if (open.size() == 1 && failures == 0 && ended.isEmpty() && !isArriving(open.get(0))) {
      open.get(0).node.faltered = true;
      choose(busy())
          .filter(node -> !node.suspect && cluster.hedges.trySpend())
          .ifPresent(this::send);
    }
  }

  private boolean isArriving(Try pending) {
    long lastNanos = pending.lastBytesNanos.get();
    return kind == Kind.READ
        && lastNanos != NO_BYTES
        && !pending.reply.isDone()
        && System.nanoTime() - lastNanos < patienceNanos * BUSY_PATIENCE_FACTOR;
  }

  private void keepOnly(Try arriving) {
    List<Try> others =
        open.stream().filter(other -> !other.equals(arriving) && !other.reply.isDone()).toList();
    open.removeAll(others);
    others.forEach(this::abandon);
  }

  private boolean isHung(Try pending) {
    if (isArriving(pending)) {
      return false;
    }
    long waitedNanos = System.nanoTime() - pending.startNanos;
    if (waitedNanos >= patienceNanos && isSilent(pending)) {
      cluster.suspect(pending.node);
      return true;
    }
    return waitedNanos >= patienceNanos * BUSY_PATIENCE_FACTOR;
  }

  /**
   * A balancer's other answers may be other nodes'. They still count for a read or a large batch,
   * whose repeats would add much to the load of a cluster that is only busy.
   */
  private boolean isSilent(Try pending) {
    return pending.node.isSilentSince(pending.startNanos)
        || (!pending.node.listed && kind == Kind.WRITE && !isLarge());
  }

  private boolean isLarge() {
    return request.body().length >= LARGE_BODY_BYTES;
  }

  private long pauseNanos() {
    int known = cluster.nodes.all().size();
    failures++;
    if (kind == Kind.BRIEF && failures >= known * TRIES_PER_BALANCER && open.isEmpty()) {
      throw new UnavailableException("could not reach the cluster", lastFailure);
    }
    boolean pause = shed || failures % Math.min(TRIES_PER_ROUND, known) == 0;
    shed = false;
    return pause ? backoff.nextNanos() : 0;
  }

  private void startTry() throws InterruptedException {
    cluster.requireOpen();
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    Set<NodeState> busy = busy();
    if (cluster.nodes.isRoundOver(tried, busy)) {
      tried.retainAll(busy);
    }
    choose(tried).ifPresent(this::send);
  }

  private Set<NodeState> busy() {
    return open.stream().map(Try::node).filter(this::isFull).collect(toSet());
  }

  /** An address that the cluster does not list may be a balancer's. */
  private boolean isFull(NodeState node) {
    return node.listed
        || open.stream().filter(each -> each.node.equals(node)).count() >= TRIES_PER_BALANCER;
  }

  private Optional<NodeState> choose(Set<NodeState> except) {
    if (kind == Kind.WRITE) {
      return cluster.nodes.forWrite(except);
    }
    return text.isEmpty() ? cluster.nodes.forRead(except) : cluster.nodes.forText(text, except);
  }

  private void send(NodeState node) {
    long nowNanos = System.nanoTime();
    var lastBytesNanos = new AtomicLong(NO_BYTES);
    Request marked = failures == 0 && open.isEmpty() ? request : request.asRetry();
    CompletableFuture<Reply> answer =
        cluster.transport.start(
            node.address, marked, left, () -> lastBytesNanos.set(System.nanoTime()));
    var sent = new Try(node, nowNanos, lastBytesNanos, answer);
    if (isLarge()) {
      cluster.soundUnlessDone(node, answer);
    }
    tried.add(node);
    open.add(sent);
    node.requests.incrementAndGet();
    Future<?> unused = sent.reply.whenComplete((reply, failure) -> ended.add(sent));
  }

  /** The try's answer if it succeeded, or null if another try might. */
  private @Nullable Reply settle(Try done) {
    open.remove(done);
    NodeState node = done.node;
    node.requests.decrementAndGet();
    Reply reply;
    try {
      reply = done.reply.join();
    } catch (CompletionException e) {
      Throwable cause = e.getCause();
      mayHaveTakenEffect |=
          !(cause instanceof ConnectException || cause instanceof HttpConnectTimeoutException);
      lastFailure = new UnavailableException("no answer from " + node.address, cause);
      cluster.suspect(node);
      return null;
    }
    if (!cluster.admits(node, reply)) {
      // It may be a node's answer that a proxy has cut or replaced.
      mayHaveTakenEffect |= reply.isOk();
      lastFailure =
          new UnavailableException(
              cluster.transport.identity.describeStranger(node.address, reply), null);
      return null;
    }
    node.answered();
    if (reply.isOk()) {
      sample(done);
      return reply;
    }
    var refusal = new RefusedException(node.address, reply);
    mayHaveTakenEffect |= refusal.leavesOutcomeOpen();
    // A full disk may be waiting for the very deletes that wait for this key.
    if (cluster.takesAsFinal(node, refusal) || (request.settles() && refusal.isForFullDisk())) {
      sample(done);
      throw refusal;
    }
    lastFailure = refusal;
    steer(node, refusal);
    return null;
  }

  private void steer(NodeState node, RefusedException refusal) {
    if (refusal.code().equals("lagging")) {
      cluster.suspect(node);
    } else if (kind == Kind.READ) {
      node.refusedRead();
    } else if (refusal.code().equals("overloaded")) {
      // Every node would pass the write to the same primary.
      tried.remove(node);
      shed = true;
    } else {
      cluster.doubt();
    }
  }

  private void abandon(Try pending) {
    mayHaveTakenEffect = true;
    pending.reply.cancel(true);
    pending.node.requests.decrementAndGet();
    sample(pending);
  }

  private void sample(Try over) {
    if (kind == Kind.READ) {
      over.node.readTook(System.nanoTime() - over.startNanos);
    }
  }
}
