package tessera.server.http;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A server's event loops, and which of them have reads to spare. */
final class HttpLoops extends MultiThreadIoEventLoopGroup {
  private final Set<HttpLoop> behind = ConcurrentHashMap.newKeySet();

  HttpLoops(int threads, IoHandlerFactory transport) {
    super(threads, new DefaultThreadFactory("http"), transport);
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory transport, Object... unused) {
    return new HttpLoop(this, executor, transport);
  }

  void setBehind(HttpLoop loop, boolean isBehind) {
    if (isBehind) {
      behind.add(loop);
    } else {
      behind.remove(loop);
    }
  }

  void wakeIdle(int most) {
    int woken = 0;
    for (EventExecutor loop : this) {
      if (woken < most && ((HttpLoop) loop).wakeIfIdle()) {
        woken++;
      }
    }
  }

  @Nullable Runnable takeFromBehind(long nowNanos) {
    if (!behind.isEmpty()) {
      for (HttpLoop loop : behind) {
        Runnable read = loop.giveUpRead(nowNanos);
        if (read != null) {
          return read;
        }
      }
    }
    return null;
  }
}
