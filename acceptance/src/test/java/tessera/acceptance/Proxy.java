package tessera.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.stream.Stream;
import tessera.bench.cluster.Await;

/** A real reverse proxy on loopback, with its default settings, in front of one node. */
final class Proxy implements AutoCloseable {
  enum Kind {
    /** Under a path prefix, which makes it decode and tidy the path. */
    NGINX(
        "nginx",
        "/shop",
        "-p DIR -e stderr -c DIR/config",
        """
        daemon off;
        master_process off;
        pid pid;
        events {}
        http {
          access_log off;
          client_body_temp_path temp;
          proxy_temp_path temp;
          fastcgi_temp_path temp;
          uwsgi_temp_path temp;
          scgi_temp_path temp;
          server {
            listen 127.0.0.1:PORT;
            location /shop/ {
              proxy_pass http://NODE/;
              # Or nginx would spool a whole export to its disk before the test could cut it.
              proxy_max_temp_file_size 0;
            }
          }
        }
        """),
    HAPROXY(
        "haproxy",
        "",
        "-db -f DIR/config",
        """
        listen shop
          mode http
          bind 127.0.0.1:PORT
          timeout connect 10s
          timeout client 60s
          timeout server 60s
          timeout check 10s
          option httpchk
          server node NODE check inter 100ms
        """),
    VARNISH("varnishd", "", "-F -n DIR/work -T none -a 127.0.0.1:PORT -b NODE", "");

    private final String program;
    private final String prefix;
    private final String arguments;
    private final String config;

    Kind(String program, String prefix, String arguments, String config) {
      this.program = program;
      this.prefix = prefix;
      this.arguments = arguments;
      this.config = config;
    }

    String config() {
      return config;
    }
  }

  private final Kind kind;
  private final int port;
  private final Process process;

  Proxy(Kind kind, Path directory, String node) throws IOException, InterruptedException {
    this(kind, kind.config, directory, node);
  }

  /** With another configuration, in which {@code PORT} is filled in. */
  Proxy(Kind kind, String config, Path directory, String node)
      throws IOException, InterruptedException {
    Path program = Path.of("/usr/sbin", kind.program);
    assumeTrue(Files.isExecutable(program), "no " + program);
    this.kind = kind;
    try (var free = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      port = free.getLocalPort();
    }
    // Started by root, Varnish does its work as another user.
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwxr-xr-x"));
    Files.writeString(directory.resolve("config"), fill(config, directory, node));
    Stream<String> arguments =
        Stream.of(kind.arguments.split(" ", -1)).map(word -> fill(word, directory, node));
    process =
        new ProcessBuilder(Stream.concat(Stream.of(program.toString()), arguments).toList())
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("log").toFile())
            .start();
    try {
      Await.until(kind + " to listen", Testbed.PATIENCE, this::isListening);
    } catch (RuntimeException | InterruptedException e) {
      close();
      throw e;
    }
  }

  int port() {
    return port;
  }

  void signal(String name) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid()).start().waitFor())
        .isZero();
    if (name.equals("STOP")) {
      // On a busy machine, its other threads work on until one has been scheduled to take the
      // signal.
      Await.until("the proxy to stand still", Testbed.PATIENCE, this::standsStill);
    }
  }

  private boolean standsStill() {
    try (Stream<Path> threads = Files.list(Path.of("/proc/" + process.pid() + "/task"))) {
      return threads.allMatch(each -> contentOf(each.resolve("stat").toFile()).contains(") T "));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String url(String target) {
    return "http://127.0.0.1:" + port + kind.prefix + target;
  }

  private String fill(String template, Path directory, String node) {
    return template
        .replace("PORT", String.valueOf(port))
        .replace("NODE", node)
        .replace("DIR", directory.toString());
  }

  private boolean isListening() {
    try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  @Override
  public void close() {
    process.destroy();
    var _ = process.onExit().join();
  }
}
