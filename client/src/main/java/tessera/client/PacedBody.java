package tessera.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.http.HttpTimeoutException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A response body that is taken from the socket only as it is read. Unlike the JDK's own stream, it
 * times out on silence, and gives all that arrived before a cut: the last line says why it was cut.
 */
final class PacedBody extends InputStream implements Flow.Subscriber<List<ByteBuffer>> {
  private sealed interface Signal {}

  private record Data(List<ByteBuffer> buffers) implements Signal {}

  private record End(@Nullable Throwable failure) implements Signal {}

  private final Duration timeout;
  private final CompletableFuture<Flow.Subscription> subscription = new CompletableFuture<>();
  // Room for the one batch that was asked for, and the response's end.
  private final BlockingQueue<Signal> signals = new ArrayBlockingQueue<>(2);
  private final Queue<ByteBuffer> unread = new ArrayDeque<>();
  private @Nullable End end;

  PacedBody(Duration timeout) {
    this.timeout = timeout;
  }

  @Override
  public void onSubscribe(Flow.Subscription started) {
    subscription.complete(started);
    started.request(1);
  }

  @Override
  public void onNext(List<ByteBuffer> buffers) {
    signals.add(new Data(buffers));
  }

  @Override
  public void onError(Throwable failure) {
    signals.add(new End(failure));
  }

  @Override
  public void onComplete() {
    signals.add(new End(null));
  }

  @Override
  public int read() throws IOException {
    ByteBuffer buffer = nextBuffer();
    return buffer == null ? -1 : Byte.toUnsignedInt(buffer.get());
  }

  @Override
  public int read(byte[] into, int offset, int length) throws IOException {
    ByteBuffer buffer = nextBuffer();
    if (buffer == null) {
      return -1;
    }
    int count = Math.min(length, buffer.remaining());
    buffer.get(into, offset, count);
    return count;
  }

  @Override
  public void close() {
    Future<?> unused = subscription.thenAccept(Flow.Subscription::cancel);
  }

  private @Nullable ByteBuffer nextBuffer() throws IOException {
    while (true) {
      unread.removeIf(buffer -> !buffer.hasRemaining());
      if (!unread.isEmpty()) {
        return unread.peek();
      }
      if (end != null) {
        if (end.failure() != null) {
          throw new IOException("the response was cut short", end.failure());
        }
        return null;
      }
      Signal signal = nextSignal();
      if (signal instanceof Data data) {
        unread.addAll(data.buffers());
        subscription.join().request(1);
      } else {
        end = (End) signal;
      }
    }
  }

  private Signal nextSignal() throws IOException {
    try {
      Signal signal = signals.poll(timeout.toNanos(), NANOSECONDS);
      if (signal == null) {
        throw new HttpTimeoutException("the node was silent for " + timeout.toMillis() + " ms");
      }
      return signal;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while reading a response");
    }
  }
}
