package tessera.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class RetransmitDetectorTest {
  @Test
  @EnabledOnOs(OS.LINUX)
  void onlyWhatFollowsASilenceWaitsForARoundTrip() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    try (var server =
            ServerSocketChannel.open()
                .bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var socket = SocketChannel.open(server.getLocalAddress())) {
      var channel = new NioSocketChannel(socket);
      channel.pipeline().addLast(new RetransmitDetector());
      loops.register(channel).sync();
      Callable<Duration> trail = () -> RetransmitDetector.trailOn(channel);

      assertThat(loops.submit(trail).get()).isPositive();
      assertThat(loops.submit(trail).get()).isZero();
      Thread.sleep(Duration.ofMillis(200));
      channel.pipeline().fireChannelRead("a request");
      assertThat(loops.submit(trail).get()).isPositive();
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
    }
  }
}
