package tessera.cluster.env;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static tessera.cluster.env.Timeouts.DEFAULT;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class TimeoutsTest {
  @Test
  void aTakeoverMayNotBeginWhileThePrimaryStillTakesWrites() {
    assertThatThrownBy(() -> withSilence(ofSeconds(1), ofMillis(300)))
        .hasMessageContaining("writes stop before a takeover");
  }

  @Test
  void norAfterTwoLostHeartbeats() {
    assertThatThrownBy(() -> withSilence(ofSeconds(2), ofMillis(299)))
        .hasMessageContaining("3 heartbeats");
  }

  private static Timeouts withSilence(Duration silence, Duration afterHangUp) {
    return new Timeouts(
        DEFAULT.tree(),
        new Timeouts.Failover(silence, afterHangUp, ofSeconds(1), DEFAULT.failover().stuck()),
        DEFAULT.lease(),
        DEFAULT.handover(),
        DEFAULT.registry(),
        DEFAULT.watch(),
        DEFAULT.backup(),
        DEFAULT.forwarding(),
        DEFAULT.survey());
  }
}
