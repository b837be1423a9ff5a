package tessera.server.read;

import java.time.Duration;
import java.util.concurrent.Future;
import tessera.index.Json;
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

  private enum State {
    BETWEEN_SLICES,
    ON_THE_POOL,
    RENEWING_PIN,
    ENDED
  }

  private final ExportLines lines;
  private final Pool pool;
  private final Runnable onEnd;
  private final ResponseStream stream;
  private final Future<?> watch;
  private Read read;
  private State state = State.BETWEEN_SLICES;

  /** Takes over the read, on the event loop. */
  ExportStream(Read read, ExportLines lines, Pool pool, Runnable onEnd) {
    this.read = read;
    this.lines = lines;
    this.pool = pool;
    this.onEnd = onEnd;
    this.stream = read.exchange().stream("application/x-ndjson", this::proceed);
    this.watch = read.exchange().repeat(WATCH_INTERVAL, this::proceed);
  }

  void start() {
    Answer opening = lines.opening();
    stream.send(opening.json().bytes(), opening.length());
    proceed();
  }

  private void proceed() {
    proceed(stream.hasRoom());
  }

  private void proceed(boolean hasRoom) {
    if (state != State.BETWEEN_SLICES) {
      return;
    }
    try {
      read.check();
      if (hasRoom) {
        pool.execute(this::produce);
        state = State.ON_THE_POOL;
      }
    } catch (RuntimeException failure) {
      interrupt(failure);
    }
  }

  /** The only method that runs on the pool. */
  private void produce() {
    Runnable next;
    try {
      Answer slice = lines.nextSlice(read.index(), read.versions());
      next = () -> deliver(slice);
    } catch (Throwable failure) {
      next = () -> interrupt(failure);
    }
    if (!read.exchange().onLoop(next)) {
      read.release();
    }
  }

  private void deliver(Answer slice) {
    state = State.BETWEEN_SLICES;
    boolean hadRoom = stream.hasRoom();
    try {
      read.check();
      stream.queue(slice.json().bytes(), slice.length());
    } catch (Throwable failure) {
      interrupt(failure);
      return;
    }
    lines.markSent();
    if (lines.isDone()) {
      end();
      read.release();
      stream.finish();
    } else {
      // In this order, so that the next slice is made while the kernel takes this one.
      proceed(hadRoom);
      stream.flush();
    }
  }

  private void interrupt(Throwable failure) {
    if (read.isRenewable()) {
      state = State.RENEWING_PIN;
      lines.rewind();
      read.renew(this::resume, this::cut);
    } else {
      cut(read.fail(failure));
    }
  }

  private void resume(Read renewed) {
    read = renewed;
    state = State.BETWEEN_SLICES;
    var _ = read.exchange().onLoop(this::proceed);
  }

  private void cut(Problem problem) {
    end();
    var line = new Answer();
    byte[] error = Json.MAPPER.writeValueAsBytes(problem.toJson());
    line.append("{\"error\":").json().append(error, 0, error.length);
    stream.send(line.append("}\n").json().bytes(), line.length());
    stream.cut(problem);
  }

  private void end() {
    state = State.ENDED;
    watch.cancel(false);
    onEnd.run();
  }
}
