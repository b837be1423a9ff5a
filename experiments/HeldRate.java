package tessera.bench.engine;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.net.HttpURLConnection;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import tessera.bench.measure.Catalogue;
import tessera.bench.measure.Mix;
import tessera.bench.measure.Scenario;
import tessera.bench.workload.Corpus;
import tessera.bench.workload.Variant;

/**
 * A driver so light that it can share two cores with a primary, and that shows each second by
 * itself. It checks no answer. Compile it against the jars of the bench module.
 *
 * <pre>
 * schema
 * load PORT
 * feed PORT UPDATES_A_SECOND FIRST_UPDATE
 * search FILE      FILE holds "PORT RATE", is read each second, and a rate of -1 is flat out
 * </pre>
 */
public final class HeldRate {
  static final Catalogue CATALOGUE =
      new Catalogue(
          Mix.valueOf(System.getProperty("mix", "MARKET")),
          EnumSet.noneOf(Variant.class),
          Long.getLong("listings", 1_500_000),
          Corpus.NONE);
  static final Scenario SCENARIO = CATALOGUE.scenario(1);
  static final int BATCH = 150;
  static final int FLAT_OUT_CONNECTIONS = 32;
  static final int MOST_CONNECTIONS = 1_500;

  public static void main(String[] args) throws Exception {
    switch (args[0]) {
      case "schema" -> System.out.println(TesseraEngine.schemaFile(CATALOGUE.schema()));
      case "load" -> write(args[1], SCENARIO::load, 0, CATALOGUE.listings(), 1e9);
      case "feed" ->
          write(
              args[1],
              SCENARIO::update,
              Long.parseLong(args[3]),
              Long.MAX_VALUE,
              Double.parseDouble(args[2]));
      default -> search(Path.of(args[1]));
    }
  }

  static void write(String port, LongFunction<Update> lines, long first, long end, double rate) {
    var next = new AtomicLong(first);
    long start = System.nanoTime();
    System.setProperty("http.maxConnections", "64");
    try (var pool = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 48; i++) {
        pool.submit(
            () -> {
              for (long n; (n = next.getAndAdd(BATCH)) < end; ) {
                LockSupport.parkNanos(start + (long) ((n - first) * 1e9 / rate) - System.nanoTime());
                byte[] body =
                    LongStream.range(n, Math.min(end, n + BATCH))
                        .mapToObj(number -> lines.apply(number).line())
                        .collect(joining("\n"))
                        .getBytes(UTF_8);
                while (!isSaved(port, body)) {
                  Thread.sleep(100);
                }
                if ((n - first) % (2_000 * BATCH) == 0) {
                  System.out.println(LocalTime.now() + " " + n);
                }
              }
              return null;
            });
      }
    }
  }

  static boolean isSaved(String port, byte[] batch) {
    try {
      var uri = URI.create("http://127.0.0.1:" + port + "/v1/writes");
      var http = (HttpURLConnection) uri.toURL().openConnection();
      http.setDoOutput(true);
      http.setRequestProperty("content-type", "application/x-ndjson");
      http.getOutputStream().write(batch);
      http.getInputStream().readAllBytes();
      return true;
    } catch (java.io.IOException refused) {
      return false;
    }
  }

  static final class Shopper {
    final SocketChannel channel;
    final int port;
    long dueNanos;
    int bytesLeft;
    boolean isServed;

    Shopper(int port, Selector selector) throws Exception {
      this.port = port;
      channel = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      channel.register(selector, SelectionKey.OP_READ, this);
    }

    void send(long n, long due) throws Exception {
      dueNanos = due;
      bytesLeft = -1;
      String body = SCENARIO.query(n).argument();
      String request =
          "POST /v1/search HTTP/1.1\r\nhost: 127.0.0.1\r\ncontent-type: application/json\r\n"
              + ("content-length: " + body.getBytes(UTF_8).length + "\r\n\r\n" + body);
      channel.write(ByteBuffer.wrap(request.getBytes(UTF_8)));
    }

    /** Returns whether the answer is whole. Its head must come in one piece. */
    boolean receive(ByteBuffer buffer) throws Exception {
      int count = channel.read(buffer.clear());
      if (count < 0) {
        channel.close();
        isServed = false;
        return bytesLeft != 0;
      }
      if (bytesLeft < 0) {
        byte[] start = new byte[Math.min(count, 400)];
        buffer.get(0, start);
        String head = new String(start, ISO_8859_1);
        int at = head.indexOf("content-length: ") + 16;
        isServed = head.startsWith("200", 9);
        bytesLeft =
            head.indexOf("\r\n\r\n") + 4 + Integer.parseInt(head, at, head.indexOf('\r', at), 10);
      }
      return (bytesLeft -= count) == 0;
    }
  }

  static void search(Path orders) throws Exception {
    var selector = Selector.open();
    var idle = new ArrayDeque<Shopper>();
    var buffer = ByteBuffer.allocateDirect(1 << 17);
    var random = new Random();
    long n = random.nextInt(1 << 30);
    long due = System.nanoTime();
    int busy = 0;
    for (int[] micros = new int[1 << 18]; ; ) {
      String[] order = Files.readString(orders).strip().split(" ");
      int port = Integer.parseInt(order[0]);
      double rate = Double.parseDouble(order[1]);
      int served = 0;
      int refused = 0;
      long latest = 0;
      for (long end = System.nanoTime() + 1_000_000_000, now; (now = System.nanoTime()) < end; ) {
        due = rate > 0 ? due : now;
        while (rate < 0 ? busy < FLAT_OUT_CONNECTIONS : due < now && busy < MOST_CONNECTIONS) {
          Shopper shopper = idle.isEmpty() ? new Shopper(port, selector) : idle.pop();
          if (shopper.port != port || !shopper.channel.isOpen()) {
            shopper.channel.close();
            continue;
          }
          // Times run from the sending, so that this driver's own stalls do not count.
          latest = Math.max(latest, now - due);
          shopper.send(n++, System.nanoTime());
          busy++;
          due += rate > 0 ? (long) (random.nextExponential() * 1e9 / rate) : 0;
        }
        selector.select(1);
        for (SelectionKey key : selector.selectedKeys()) {
          var shopper = (Shopper) key.attachment();
          if (key.isValid() && shopper.receive(buffer)) {
            busy--;
            idle.push(shopper);
            micros[served] = (int) ((System.nanoTime() - shopper.dueNanos) / 1000);
            served += shopper.isServed ? 1 : 0;
            refused += shopper.isServed ? 0 : 1;
          }
        }
        selector.selectedKeys().clear();
      }
      Arrays.sort(micros, 0, served);
      System.out.printf(
          "%.12s %d offered %5.0f served %5d refused %4d over20 %4d p50 %5.1f p99 %6.1f late %3d%n",
          LocalTime.now(),
          port,
          rate,
          served,
          refused,
          Arrays.stream(micros, 0, served).filter(time -> time > 20_000).count(),
          micros[served / 2] / 1e3,
          micros[served * 99 / 100] / 1e3,
          latest / 1_000_000);
    }
  }
}
