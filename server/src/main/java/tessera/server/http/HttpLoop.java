package tessera.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import tessera.index.io.BackgroundWork;

/**
 * An event loop that works in rounds: it reads every ready socket, answers queued reads for a
 * while, and then sends all that it has answered.
 *
 * <p>Reading ahead shows how long each request waits, which a socket's buffer would hide. Keeping
 * like work together spares the processor's caches, and the client is woken once for many answers.
 *
 * <p>Clients reuse the connection that answered last, which is one of the busiest loop, so most
 * requests come to one or two loops. A loop with more than one read therefore calls idle ones.
 */
public final class HttpLoop extends SingleThreadIoEventLoop {
  private static final long ROUND_NANOS = MILLISECONDS.toNanos(1);
  private static final long LONGEST_ROUND_NANOS = MILLISECONDS.toNanos(10);

  /** Shorter waits are usual on a busy node, and background work could never wait them all out. */
  private static final long BACKLOG_NANOS = MILLISECONDS.toNanos(2);

  /** Late reads let the others pass, so a slow second is better waited out than shed. */
  private static final long TOLERATED_BACKLOG_NANOS = MILLISECONDS.toNanos(250);

  private static final ThreadLocal<@Nullable HttpLoop> OF_THREAD = new ThreadLocal<>();

  private final HttpLoops group;
  private final ReadQueue reads =
      new ReadQueue(System.nanoTime(), ReadQueue.LATE_NANOS, () -> TOLERATED_BACKLOG_NANOS);
  private final Queue<Runnable> deferred = new ArrayDeque<>();
  private final Queue<Runnable> flushes = new ArrayDeque<>();
  private final Queue<Runnable> answersOfOthers = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> beforePoll = new ArrayDeque<>();
  private final Queue<Runnable> afterPoll = new ArrayDeque<>();

  /** Whether the last round ended with work left. */
  private boolean unfinished;

  private long answeredUntilNanos;
  private boolean isInRead;
  private boolean behind;
  private boolean hasBacklog;
  private volatile boolean idle = true;

  HttpLoop(HttpLoops group, Executor executor, IoHandlerFactory transport) {
    super(group, executor, transport);
    this.group = group;
  }

  /**
   * For a long read to call now and then, so that it holds up no other. If this thread is a loop,
   * it reads its sockets, sends the answers that are ready, and calls other loops to its queue.
   */
  public static void attendSockets() {
    HttpLoop loop = OF_THREAD.get();
    if (loop != null && loop.isInRead) {
      var _ = loop.runIo();
      runAll(loop.answersOfOthers);
      runAll(loop.flushes);
      loop.callForHelpIfBehind();
    }
  }

  /** Whether a read is on the stack, with the thread's buffers. Call it on the loop. */
  boolean isInRead() {
    return isInRead;
  }

  /** Has an answer that another thread made written, or returns false if the loop has stopped. */
  boolean writeSoon(Runnable write) {
    answersOfOthers.add(write);
    try {
      execute(() -> runAll(answersOfOthers));
      return true;
    } catch (RejectedExecutionException stopped) {
      return !answersOfOthers.remove(write);
    }
  }

  /** Queues a read, or returns false if it is to be refused at once. */
  boolean enqueue(ReadQueue.Entry read) {
    return reads.offer(read);
  }

  /** Runs a task in this round, once the current handler has returned. Call it on the loop. */
  void defer(Runnable task) {
    deferred.add(task);
  }

  /** Runs a task at the end of this round. Call it on the loop. */
  void flushLater(Runnable flush) {
    flushes.add(flush);
  }

  /** Runs a task once the sockets have been read again. Call it on the loop. */
  void afterNextPoll(Runnable task) {
    beforePoll.add(task);
  }

  /** Returns whether it was idle. */
  boolean wakeIfIdle() {
    if (!idle) {
      return false;
    }
    idle = false;
    try {
      execute(() -> {});
      return true;
    } catch (RejectedExecutionException stopped) {
      return false;
    }
  }

  @Nullable Runnable giveUpRead(long nowNanos) {
    return reads.take(nowNanos);
  }

  /** Netty asks this before it lets the thread sleep. */
  @Override
  protected boolean hasTasks() {
    return unfinished
        || isInRead
        || !deferred.isEmpty()
        || !beforePoll.isEmpty()
        || !afterPoll.isEmpty()
        || super.hasTasks();
  }

  /** Netty calls this each time that it has read the ready sockets. */
  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    idle = false;
    runAll(afterPoll);
    boolean ranTasks = super.runAllTasks(timeoutNanos);
    runAll(deferred);
    runAll(flushes);
    callForHelpIfBehind();
    unfinished = answerReads();
    runAll(flushes);
    afterPoll.addAll(beforePoll);
    beforePoll.clear();
    idle = !unfinished;
    return ranTasks;
  }

  @Override
  protected void run() {
    OF_THREAD.set(this);
    try {
      super.run();
    } finally {
      setBehind(false);
    }
  }

  private void callForHelpIfBehind() {
    int queued = reads.size() + (isInRead ? 1 : 0);
    setBehind(queued > 1);
    if (behind) {
      group.wakeIdle(queued / 2);
    }
    setBacklog(behind && reads.longestWaitNanos(System.nanoTime()) > BACKLOG_NANOS);
  }

  /** Returns whether the round's time ran out. */
  private boolean answerReads() {
    long startNanos = System.nanoTime();
    // Clients that ask again as soon as they are refused must not get all of the loop's time.
    long busyNanos = unfinished ? startNanos - answeredUntilNanos : 0;
    long lengthNanos = Math.clamp(busyNanos / 2, ROUND_NANOS, LONGEST_ROUND_NANOS);
    long nowNanos = startNanos;
    while (nowNanos - startNanos < lengthNanos) {
      Runnable read = reads.take(nowNanos);
      if (read == null) {
        setBehind(false);
        read = group.takeFromBehind(nowNanos);
      }
      if (read == null) {
        return false;
      }
      isInRead = true;
      safeExecute(read);
      isInRead = false;
      runAll(deferred);
      nowNanos = System.nanoTime();
    }
    answeredUntilNanos = nowNanos;
    return true;
  }

  private void setBehind(boolean now) {
    if (behind != now) {
      behind = now;
      group.setBehind(this, now);
      setBacklog(false);
    }
  }

  private void setBacklog(boolean now) {
    if (hasBacklog != now) {
      hasBacklog = now;
      BackgroundWork.setBacklog(now);
    }
  }

  private static void runAll(Queue<Runnable> tasks) {
    for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
      safeExecute(task);
    }
  }
}
