package tessera.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class DrainTest extends ServerFixture {
  @Test
  void aDrainingNodeIsUnreadyAndAnswersEveryRequestThatItHasBegun() throws Exception {
    stock(1, 0);
    byte[] write = Wire.request("POST /v1/writes", "{\"put\":{\"id\":\"late\"}}").getBytes(UTF_8);
    try (var thread = Executors.newSingleThreadExecutor();
        Wire slow = connect();
        Wire idle = connect()) {
      ok(idle.send(Wire.request("GET /health/ready", "")).answer().reply());
      ok(slow.send(Wire.request("GET /health/ready", "")).answer().reply());
      slow.send(new String(write, 0, write.length - 5, UTF_8));

      Future<?> drain =
          thread.submit(
              () -> {
                server.drain(Duration.ZERO);
                return null;
              });
      await("it to be unready", () -> isUnready());
      ok(client.get("k0"));
      service.departure.complete(true);
      await("it to take no connections", () -> refusesConnections());

      assertThat(idle.isClosedByServer()).isTrue();
      assertThat(drain).isNotDone();
      ok(slow.send(new String(write, write.length - 5, 5, UTF_8)).answer().reply());
      drain.get();
    }
  }

  private boolean isUnready() {
    try {
      return call("GET /health/ready", "").status() == 503;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private boolean refusesConnections() {
    try (Wire _ = connect()) {
      return false;
    } catch (IOException refused) {
      return true;
    }
  }
}
