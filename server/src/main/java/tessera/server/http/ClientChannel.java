package tessera.server.http;

import io.netty.channel.Channel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.List;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/** A client's connection. Netty shows the JDK's socket only to a subclass. */
final class ClientChannel extends NioSocketChannel {
  /** The listening socket that makes them. */
  static final class Acceptor extends NioServerSocketChannel {
    @Override
    protected int doReadMessages(List<Object> accepted) throws IOException {
      SocketChannel socket = javaChannel().accept();
      if (socket == null) {
        return 0;
      }
      try {
        accepted.add(new ClientChannel(this, socket));
        return 1;
      } catch (RuntimeException failure) {
        IOUtils.closeWhileHandlingException(socket);
        // Netty goes on listening after this kind.
        throw new IOException("cannot set up an accepted connection", failure);
      }
    }
  }

  ClientChannel(@Nullable Channel acceptor, SocketChannel socket) {
    super(acceptor, socket);
  }

  /** Takes one of these. */
  static SocketChannel socketOf(Channel channel) {
    return ((ClientChannel) channel).javaChannel();
  }
}
