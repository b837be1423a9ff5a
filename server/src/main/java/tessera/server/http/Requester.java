package tessera.server.http;

import java.time.Duration;
import java.util.concurrent.Future;

/** Whoever waits for a read: a client, or a node that gathers one. Any thread may call it. */
public interface Requester {
  /** Whether it has gone. Cheap. */
  boolean isAbandoned();

  /**
   * Runs a task when it has gone.
   *
   * @return what calls that off, which must be run, since a connection outlasts its requests
   */
  Runnable whenAbandoned(Runnable task);

  /** Queues a task for the kind of thread on which the read began; false if that has stopped. */
  boolean onLoop(Runnable task);

  /** Runs a task after a time, unless it is cancelled. */
  Future<?> after(Duration delay, Runnable task);

  /** Sets aside the memory for an answer that has grown large, or throws {@code overloaded}. */
  void reserveAnswer(int bytes);

  void respond(Response response);

  default void refuse(Problem problem) {
    respond(problem.toResponse());
  }
}
