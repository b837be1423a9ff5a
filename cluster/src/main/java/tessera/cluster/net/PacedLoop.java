package tessera.cluster.net;

import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;

/**
 * An event loop that rests briefly after each turn. Being woken costs a thread more than an ask
 * does, so a busy one had better find several waiting. An idle one is still woken at once. See
 * journal/ask-channel.md.
 */
final class PacedLoop extends SingleThreadIoEventLoop {
  private static final long REST_NANOS = 200_000;

  private PacedLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory transport) {
    super(group, executor, transport);
  }

  static EventLoopGroup group(String name, int count) {
    return new MultiThreadIoEventLoopGroup(
        count, new DefaultThreadFactory(name, true), NioIoHandler.newFactory()) {
      @Override
      protected IoEventLoop newChild(
          Executor executor, IoHandlerFactory transport, Object... none) {
        return new PacedLoop(this, executor, transport);
      }
    };
  }

  /** Netty calls this each time that it has read the ready sockets. */
  @Override
  protected boolean runAllTasks(long timeoutNanos) {
    boolean ranTasks = super.runAllTasks(timeoutNanos);
    if (!hasTasks()) {
      LockSupport.parkNanos(REST_NANOS);
    }
    return ranTasks;
  }
}
