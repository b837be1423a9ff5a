package tessera.server.read;

import java.time.Duration;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import tessera.index.Json;
import tessera.server.http.Exchange;
import tessera.server.http.Problem;
import tessera.server.http.ResponseStream;

/**
 * Sends one export at its client's pace. The event loop asks the pool for a slice whenever the
 * connection has room, so a blocked export holds no thread. The pin is released only between
 * slices, when no thread is reading through it.
 */
final class ExportStream {
  /** How often a blocked export looks whether its snapshot was revoked. */
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(50);

  /** How long one that has begun waits for memory, before it is cut. */
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private enum State {
    BETWEEN_SLICES,
    ON_THE_POOL,
    RENEWING_PIN,
    ENDED
  }

  private static final Problem KEY_REVOKED =
      new Problem(401, "unauthorized", "Authorization: this export's key was revoked", false);

  /** What an export that has begun holds of its connection and of the server. */
  private record Running(ResponseStream stream, Future<?> watch, Runnable onEnd) {}

  private final Exchange exchange;
  private final ExportText lines;
  private final WorkerPool pool;
  private final SearchMemory.Account memory;
  private final long requestBytes;
  private @Nullable Running running;
  private PinnedRead read;
  private State state = State.BETWEEN_SLICES;
  private boolean lacksMemory;

  /** When it first lacked memory for the present slice. */
  private OptionalLong waitingSinceNanos = OptionalLong.empty();

  /**
   * @param requestBytes what the parsed request takes of the heap
   */
  ExportStream(
      Exchange exchange,
      PinnedRead read,
      ExportText lines,
      WorkerPool pool,
      SearchMemory.Account memory,
      long requestBytes) {
    this.exchange = exchange;
    this.read = read;
    this.lines = lines;
    this.pool = pool;
    this.memory = memory;
    this.requestBytes = requestBytes;
  }

  /**
   * Takes over the read, on the event loop, or throws and leaves it to the caller.
   *
   * @param onEnd run once, in either case
   */
  void start(Runnable onEnd) {
    try {
      coverMemory();
      ResponseStream stream = exchange.stream("application/x-ndjson", this::proceed);
      AnswerBuffer opening = lines.opening(read.config().limits().floor().value());
      stream.send(opening.json().bytes(), opening.length());
      running = new Running(stream, exchange.repeat(WATCH_INTERVAL, this::proceed), onEnd);
    } catch (Throwable failure) {
      state = State.ENDED;
      memory.close();
      onEnd.run();
      throw failure;
    }
    proceed();
  }

  private ResponseStream stream() {
    return Objects.requireNonNull(running).stream();
  }

  /** Whichever thread has the export calls it. */
  private void coverMemory() {
    lacksMemory = true;
    memory.cover(requestBytes + lines.heldBytes());
    memory.coverReplies(lines.replyBytes());
    lacksMemory = false;
  }

  private void proceed() {
    if (running != null) {
      proceed(stream().hasRoom());
    }
  }

  private void proceed(boolean hasRoom) {
    if (state != State.BETWEEN_SLICES) {
      return;
    }
    if (cutIfKeyIsRevoked()) {
      return;
    }
    try {
      lacksMemory = false;
      read.check();
      coverMemory();
      if (hasRoom) {
        pool.execute(this::produce);
        state = State.ON_THE_POOL;
      } else {
        waitingSinceNanos = OptionalLong.empty();
      }
    } catch (Throwable failure) {
      interrupt(failure);
    }
  }

  /** The only method that runs on the pool. */
  private void produce() {
    Runnable next;
    try {
      AnswerBuffer slice = lines.nextSlice(read, this::coverMemory);
      ResponseStream.Piece piece = stream().prepare(slice.json().bytes(), slice.length());
      next = () -> deliver(piece);
    } catch (Throwable failure) {
      next = () -> interrupt(failure);
    }
    if (!exchange.onLoop(next)) {
      read.release();
    }
  }

  private void deliver(ResponseStream.Piece slice) {
    state = State.BETWEEN_SLICES;
    if (cutIfKeyIsRevoked()) {
      return;
    }
    boolean hadRoom = stream().hasRoom();
    try {
      read.check();
      stream().queue(slice);
    } catch (Throwable failure) {
      interrupt(failure);
      return;
    }
    lines.markSent();
    waitingSinceNanos = OptionalLong.empty();
    if (lines.isDone()) {
      end();
      read.release();
      stream().finish();
    } else {
      // In this order, so that the next slice is made while the kernel takes this one.
      proceed(hadRoom);
      stream().flush();
    }
  }

  private boolean cutIfKeyIsRevoked() {
    boolean isRevoked = !exchange.isStillAdmitted();
    if (isRevoked) {
      read.release();
      cut(KEY_REVOKED);
    }
    return isRevoked;
  }

  private void interrupt(Throwable failure) {
    if (read.isRenewable()) {
      state = State.RENEWING_PIN;
      lines.rewind();
      read.renew(this::resume, this::cut);
    } else if (lacksMemory && mayWait()) {
      // That drops its plans, and the watch has it try again.
      state = State.BETWEEN_SLICES;
      lines.rewind();
    } else {
      cut(read.fail(failure));
    }
  }

  private boolean mayWait() {
    long sinceNanos = waitingSinceNanos.orElse(System.nanoTime());
    waitingSinceNanos = OptionalLong.of(sinceNanos);
    return System.nanoTime() - sinceNanos < PATIENCE.toNanos();
  }

  private void resume(PinnedRead renewed) {
    read = renewed;
    state = State.BETWEEN_SLICES;
    var _ = exchange.onLoop(this::proceed);
  }

  private void cut(Problem problem) {
    end();
    var line = new AnswerBuffer();
    byte[] error = Json.MAPPER.writeValueAsBytes(problem.toJson());
    line.append("{\"error\":").json().append(error, 0, error.length);
    stream().send(line.append("}\n").json().bytes(), line.length());
    stream().cut(problem);
  }

  private void end() {
    state = State.ENDED;
    lines.dropReplies();
    memory.close();
    Objects.requireNonNull(running).watch().cancel(false);
    running.onEnd().run();
  }
}
