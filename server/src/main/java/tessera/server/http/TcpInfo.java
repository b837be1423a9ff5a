package tessera.server.http;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.invoke.MethodType.methodType;
import static java.time.temporal.ChronoUnit.MICROS;

import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SocketChannel;
import java.time.Duration;

/** Asks Linux about a connection, which the JDK has no call for. */
record TcpInfo(Duration roundTrip, boolean hasPeerClosed) {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(1);
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;

  private static final int ESTABLISHED = 1;

  /** Of {@code tcpi_rtt}, in microseconds, in {@code struct tcp_info}. */
  private static final int RTT_OFFSET = 68;

  private static final TcpInfo UNKNOWN = new TcpInfo(Duration.ZERO, false);
  private static final MethodHandle DESCRIPTOR = findDescriptor();
  private static final MethodHandle GET_OPTION =
      Linker.nativeLinker()
          .downcallHandle(
              Linker.nativeLinker().defaultLookup().findOrThrow("getsockopt"),
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS, ADDRESS));

  /** Links now what a first request would otherwise wait for. */
  static void load() {}

  /** Zero and false if they are not known. Call it on the channel's loop. */
  static TcpInfo of(Channel channel) {
    if (!IS_LINUX || !channel.isOpen()) {
      return UNKNOWN;
    }
    try (Arena arena = Arena.ofConfined()) {
      int descriptor = (int) DESCRIPTOR.invokeExact(socketOf(channel));
      MemorySegment info = arena.allocate(RTT_OFFSET + Integer.BYTES, Integer.BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_INT, (int) info.byteSize());
      int failed = (int) GET_OPTION.invokeExact(descriptor, IPPROTO_TCP, TCP_INFO, info, length);
      return failed != 0
          ? UNKNOWN
          : new TcpInfo(
              Duration.of(info.get(JAVA_INT, RTT_OFFSET), MICROS),
              info.get(JAVA_BYTE, 0) != ESTABLISHED);
    } catch (Throwable impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** What has arrived and not been read. Call it on the channel's loop. */
  static long unreadBytes(Channel channel) {
    try {
      return ((SocketChannel) socketOf(channel)).socket().getInputStream().available();
    } catch (IOException closed) {
      return 0;
    }
  }

  private static SelectableChannel socketOf(Channel channel) {
    return ((AbstractNioChannel) channel).unsafe().ch();
  }

  /** How long to wait for what the peer's kernel sends in reply. */
  Duration patience() {
    Duration ample = roundTrip.multipliedBy(3).dividedBy(2);
    return ample.compareTo(LONGEST_WAIT) < 0 ? ample : LONGEST_WAIT;
  }

  private static MethodHandle findDescriptor() {
    try {
      return MethodHandles.lookup()
          .findVirtual(Class.forName("sun.nio.ch.SelChImpl"), "getFDVal", methodType(int.class))
          .asType(methodType(int.class, SelectableChannel.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("the JVM needs the options of bin/jvm.options", e);
    }
  }
}
