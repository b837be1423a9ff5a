package tessera.server.http;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static tessera.index.Refusal.Code.INVALID_REQUEST;
import static tessera.index.Refusal.Code.UNAVAILABLE;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import tessera.cluster.api.Caller;
import tessera.index.Json;
import tessera.index.Refusal;

/**
 * Tells whether the client of a request for a change still waits for it. There are three signs that
 * it may not: its connection has ended, the deadline that it gave has passed, or this process has
 * stood still since the request can have arrived. The last is for proxies, which may keep their
 * connection after the client has closed its own.
 *
 * <p>Behind requests that were sent ahead, the connection's end may be held up on the client's
 * machine. Such a client is {@linkplain Connection#probe probed}, unless it gave a deadline.
 */
final class WaitingClient implements Caller {
  static final String DEADLINE = "Tessera-Deadline";
  private static final String NOT_APPLIED = "; it was not applied, and may be sent again";

  private final Connection connection;
  private final Exchange exchange;
  private final int pausesBefore;
  private final long wallDeadlineMillis;
  private final long clockDeadlineMillis;

  /**
   * A link that has stood still delivers a request just ahead of the news that its client has left,
   * so nothing is confirmed before this.
   */
  private final long notBeforeNanos;

  WaitingClient(Connection connection, int pausesBefore, Exchange exchange, Duration settling) {
    this.connection = connection;
    this.exchange = exchange;
    connection.answerDespiteHalfClose();
    this.pausesBefore = pausesBefore;
    this.wallDeadlineMillis = deadlineOf(exchange.headers(DEADLINE));
    this.clockDeadlineMillis = connection.clock().deadlineIn(exchange.listed(NodeClock.DEADLINES));
    this.notBeforeNanos = System.nanoTime() + settling.plus(connection.trail()).toNanos();
  }

  private static long deadlineOf(List<String> values) {
    try {
      return values.stream().mapToLong(Long::parseLong).min().orElse(Long.MAX_VALUE);
    } catch (NumberFormatException e) {
      throw INVALID_REQUEST.because(DEADLINE + ": must be a number of milliseconds since 1970");
    }
  }

  /** The answer to a request that came late. It gives the time, in case the clocks differ. */
  Optional<Response> refusalIfOverdue() {
    return overdue()
        .map(
            refusal ->
                Problem.of(refusal)
                    .toResponse(
                        Json.MAPPER.createObjectNode().put("now_ms", System.currentTimeMillis())));
  }

  @Override
  public void confirm(Runnable waiting, Consumer<Refusal> gone) {
    Runnable judge = () -> objection().ifPresentOrElse(gone, waiting);
    after(notBeforeNanos - System.nanoTime(), () -> probeIfHidden(judge, gone), gone);
  }

  private void probeIfHidden(Runnable judge, Consumer<Refusal> gone) {
    if (connection.wantsMore() || exchange.hasDeadline() || exchange.isAnswered()) {
      judge.run();
      return;
    }
    connection
        .probe()
        .ifPresentOrElse(
            wait -> after(wait.toNanos(), judge, gone),
            () ->
                gone.accept(
                    UNAVAILABLE.because(
                        "with requests sent ahead, one that waits so long needs a "
                            + DEADLINE
                            + NOT_APPLIED)));
  }

  /** Runs a task after a time, and then one more poll of the sockets. */
  private void after(long nanos, Runnable task, Consumer<Refusal> gone) {
    HttpLoop loop = connection.loop();
    Runnable poll =
        () -> {
          connection.noticePauses();
          loop.afterNextPoll(task);
        };

    try {
      var _ = loop.schedule(poll, nanos, NANOSECONDS);
    } catch (RejectedExecutionException stopped) {
      gone.accept(UNAVAILABLE.because("this node is stopping" + NOT_APPLIED));
    }
  }

  private Optional<Refusal> objection() {
    if (connection.hasClientLeft()) {
      return Optional.of(
          UNAVAILABLE.because(
              "the request's client has left, or has shut its sending side" + NOT_APPLIED));
    }
    if (connection.pauses() != pausesBefore) {
      return Optional.of(
          UNAVAILABLE.because(
              "this node stood still while it had the request, which may be out of date"
                  + NOT_APPLIED));
    }
    return exchange.refusalIfShutOut().or(this::overdue);
  }

  private Optional<Refusal> overdue() {
    if (connection.clock().millis() > clockDeadlineMillis) {
      return Optional.of(
          UNAVAILABLE.because(
              "the request is past its %s, or has none by this node's clock%s"
                  .formatted(NodeClock.DEADLINES, NOT_APPLIED)));
    }
    if (System.currentTimeMillis() > wallDeadlineMillis) {
      return Optional.of(
          UNAVAILABLE.because(
              "by this node's clock the request is past its " + DEADLINE + NOT_APPLIED));
    }
    return Optional.empty();
  }
}
