package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static tessera.client.FakeCluster.HANG_UP;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.client.FakeCluster.Answer;
import tessera.client.FakeCluster.Seen;

class WritesTest {
  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void start() throws IOException {
    cluster = new FakeCluster();
    tessera = cluster.client().connect();
  }

  static Stream<Answer> openOutcomes() {
    return Stream.of(
        HANG_UP,
        problem(504, "outcome_unknown"),
        problem(500, "internal_error"),
        new Answer(503, "<html>from a proxy</html>"));
  }

  @ParameterizedTest
  @MethodSource("openOutcomes")
  void noRefusalOverrulesAnOpenOutcome(Answer first) {
    answer(first, problem(401, "unauthorized"), problem(401, "unauthorized"), written(4));
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, () -> tessera.delete("a"));
    assertThatThrownBy(unknown::repeat).isInstanceOf(OutcomeUnknownException.class);
    assertThat(unknown.repeat().seq()).isEqualTo(4);
    assertThat(cluster.seen).extracting(Seen::key).containsOnly(unknown.idempotencyKey());
    assertThat(tessera.token()).contains("t4");
  }

  @ParameterizedTest
  @MethodSource("openOutcomes")
  void aRefusalThatIsRememberedSettlesAnOpenOutcome(Answer first) {
    var refusal = new Answer(412, "{\"code\":\"precondition_failed\",\"remembered\":true}");
    // Each refusal is given again to the settle that asks whether a recovery has lost keys.
    answer(first, refusal, refusal, first, problem(401, "unauthorized"), refusal, refusal);

    assertThatThrownBy(() -> tessera.delete("a")).isInstanceOf(RefusedException.class);
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, () -> tessera.delete("b"));
    assertThatThrownBy(unknown::repeat).isInstanceOf(RefusedException.class);
  }

  @Test
  void aTryThatStillHangsKeepsTheOutcomeOpen() {
    cluster.script =
        request -> {
          Thread.sleep(request.node() == 0 ? Long.MAX_VALUE : 0);
          return problem(400, "invalid_request");
        };
    assertThatThrownBy(() -> tessera.delete("a")).isInstanceOf(OutcomeUnknownException.class);
  }

  @Test
  void aTimeoutAfterAnOpenOutcomeIsUnknown() {
    cluster.script = request -> cluster.seen.size() == 1 ? HANG_UP : problem(503, "unavailable");
    try (Tessera hasty = cluster.client().writeTimeout(Duration.ofMillis(300)).connect()) {
      assertThatThrownBy(() -> hasty.delete("a")).isInstanceOf(OutcomeUnknownException.class);
    }
  }

  @Test
  void aRepeatGetsTheTimeThatItsKeyHasLeft() {
    var nanos = new AtomicLong();
    var write =
        new Write(
            tessera.cluster, "k", List.of(Operation.delete("a")), done -> {}, nanos::get, () -> 0);
    answer(HANG_UP, problem(401, "unauthorized"), written(4));
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, write::send);
    nanos.set(Write.KEY_LIFE.minusSeconds(50).toNanos());
    assertThat(unknown.repeat().seq()).isEqualTo(4);
    assertThat(cluster.last().leftMillis()).isLessThan(50_000);

    nanos.set(Write.KEY_LIFE.toNanos());
    assertThatThrownBy(unknown::repeat).isSameAs(unknown);
  }

  @Test
  void aMachineThatSleptPastItsKeysLifeDoesNotRepeat() {
    var wallMillis = new AtomicLong();
    var write =
        new Write(
            tessera.cluster,
            "k",
            List.of(Operation.delete("a")),
            done -> {},
            System::nanoTime,
            wallMillis::get);
    cluster.script =
        request -> wallMillis.getAndSet(Write.KEY_LIFE.toMillis()) == 0 ? HANG_UP : written(4);
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, write::send);
    assertThatThrownBy(unknown::repeat).isSameAs(unknown);
    assertThat(cluster.seen).hasSize(1);
  }

  private void answer(Answer... answers) {
    Iterator<Answer> inTurn = List.of(answers).iterator();
    cluster.script = request -> inTurn.next();
  }
}
