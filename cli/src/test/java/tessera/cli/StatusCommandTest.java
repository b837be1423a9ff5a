package tessera.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandTest {
  @ParameterizedTest
  @CsvSource({"+++, 0", "++-, 1", "++++-, 0", "+++--, 1", "+, 0", "---, 0"})
  void aWaitEndsOnlyWhenACoordinatorCouldBeStoppedToo(String up, int status) throws IOException {
    assertThat(statusOfAWait(up, 200)).isEqualTo(status);
  }

  @Test
  void aWaitGoesOnWhileTheNodeIsOutOfTheRotation() throws IOException {
    assertThat(statusOfAWait("+++", 503)).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "primary, cannot commit: no standby takes its log, 1",
    "builder, cannot go on: it lacks a round, 1",
    "primary, has no link to b, 0",
    "replica, cannot read the cluster's formats, 0"
  })
  void aWaitGoesOnWhileALeaderCannotCommit(String role, String trouble, int status)
      throws IOException {
    String cluster =
        """
        {"serving":true,"can_fail_over":true,"nodes":[{"name":"a","role":"%s","trouble":"%s"}]}"""
            .formatted(role, trouble);
    assertThat(statusOfAWaitThatIsTold(cluster, 200)).isEqualTo(status);
  }

  private static int statusOfAWait(String up, int readiness) throws IOException {
    return statusOfAWaitThatIsTold(
        up.chars()
            .mapToObj(each -> "{\"address\":\"h:1\",\"up\":" + (each == '+') + "}")
            .collect(
                joining(",", "{\"serving\":true,\"can_fail_over\":true,\"coordinators\":[", "]}")),
        readiness);
  }

  private static int statusOfAWaitThatIsTold(String json, int readiness) throws IOException {
    byte[] answer = json.getBytes(UTF_8);
    var node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean asksReadiness = exchange.getRequestURI().getPath().equals("/health/ready");
            exchange.sendResponseHeaders(asksReadiness ? readiness : 200, answer.length);
            exchange.getResponseBody().write(answer);
          }
        });
    node.start();
    try {
      var nowhere = new PrintWriter(Writer.nullWriter());
      String to = "--to=127.0.0.1:" + node.getAddress().getPort();
      return Main.commandLine().setOut(nowhere).setErr(nowhere).execute("status", to, "--wait=1ms");
    } finally {
      node.stop(0);
    }
  }
}
