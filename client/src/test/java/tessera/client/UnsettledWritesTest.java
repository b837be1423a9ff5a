package tessera.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static tessera.client.FakeCluster.problem;
import static tessera.client.FakeCluster.written;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tessera.client.FakeCluster.Answer;

/** Each test starts with a write, under the key "old", whose thread was interrupted. */
class UnsettledWritesTest {
  private static final String SETTLE = "/v1/writes/settle";
  private static final Answer SETTLED =
      new Answer(409, "{\"code\":\"settled\",\"remembered\":true}");
  private static final List<Operation> BATCH = List.of(Operation.delete("a"));

  @AutoClose FakeCluster cluster;
  @AutoClose Tessera tessera;

  @BeforeEach
  void interruptAWrite() throws IOException {
    cluster = new FakeCluster();
    tessera = cluster.client().writeTimeout(Duration.ofSeconds(3)).connect();
    Thread writer = Thread.currentThread();
    cluster.script =
        request -> {
          writer.interrupt();
          Thread.sleep(Long.MAX_VALUE);
          return FakeCluster.HANG_UP;
        };
    assertThatThrownBy(() -> tessera.write("old", BATCH))
        .isInstanceOf(OutcomeUnknownException.class);
    assertThat(Thread.interrupted()).isTrue();
    cluster.seen.clear();
  }

  @Test
  void itIsSettledOnceBeforeTheNextWriteOfAnySession() {
    settleWith(SETTLED);
    tessera.session().write("new", BATCH);
    tessera.write("newer", BATCH);
    assertSent(SETTLE + " old", "/v1/writes new", "/v1/writes newer");
  }

  @Test
  void noWriteIsSentWhileItCannotBeSettled() {
    settleWith(problem(504, "outcome_unknown"));
    assertThatThrownBy(() -> tessera.write(BATCH)).isInstanceOf(UnavailableException.class);
    assertThat(cluster.seen).isNotEmpty().allMatch(request -> request.target().equals(SETTLE));

    settleWith(written(7));
    tessera.session().write("new", BATCH);
    assertThat(tessera.token()).contains("t7");
  }

  @Test
  void aRepeatThatIsTurnedAwayLeavesItOpen() {
    cluster.script = request -> problem(401, "unauthorized");
    assertThatThrownBy(() -> tessera.write("old", BATCH))
        .isInstanceOf(OutcomeUnknownException.class);
    settleWith(SETTLED);
    tessera.write("new", BATCH);
    assertSent("/v1/writes old", SETTLE + " old", "/v1/writes new");
  }

  @ParameterizedTest
  @ValueSource(longs = {1_000, 120_000})
  void aRepeatIsRefusedOnlyIfKeysAreKeptSinceItsFirstTry(long keptMillis) {
    var nanos = new AtomicLong();
    var write = new Write(tessera.cluster, "old", BATCH, done -> {}, nanos::get, () -> 0);
    Thread writer = Thread.currentThread();
    cluster.script =
        request -> {
          writer.interrupt();
          Thread.sleep(Long.MAX_VALUE);
          return FakeCluster.HANG_UP;
        };
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, write::send);
    assertThat(Thread.interrupted()).isTrue();
    nanos.set(Duration.ofMinutes(1).toNanos());

    var settlement =
        new Answer(
            409,
            "{\"code\":\"settled\",\"remembered\":true,\"keys_kept_ms\":%d}".formatted(keptMillis));
    cluster.script = request -> request.target().equals(SETTLE) ? settlement : SETTLED;

    assertThatThrownBy(unknown::repeat)
        .isInstanceOf(keptMillis < 60_000 ? OutcomeUnknownException.class : RefusedException.class);
  }

  @Test
  void otherThreadsLetAWriteByFilterBeRepeatedAndThenPassIt() throws Exception {
    var passed = new CountDownLatch(1);
    cluster.script =
        request -> {
          if (request.target().equals(SETTLE)) {
            return SETTLED;
          }
          if (request.key().equals("filter")) {
            passed.await();
          }
          passed.countDown();
          return written(9);
        };
    var filter = List.of(Operation.deleteWhere(Filter.where("seller", "s1")));
    // Its clocks stand still, so its time for a repeat cannot run out.
    var write = new Write(tessera.cluster, "filter", filter, done -> {}, () -> 0, () -> 0);
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, write::send);

    var other = new FutureTask<>(() -> tessera.write("new", BATCH));
    var thread = new Thread(other);
    thread.start();
    while (thread.getState() == Thread.State.RUNNABLE) {
      Thread.onSpinWait();
    }
    unknown.repeat();

    assertThat(other.get().seq()).isEqualTo(9);
    assertThat(cluster.seen)
        .noneMatch(seen -> seen.target().equals(SETTLE) && seen.key().equals("filter"));
  }

  @Test
  void aWriteByFilterThatIsNotRepeatedIsSettled() throws Exception {
    tessera.cluster.unsettled.remove("old");
    cluster.script = request -> problem(504, "outcome_unknown");
    var nanos = new AtomicLong();
    var filter = List.of(Operation.deleteWhere(Filter.where("seller", "s1")));
    var write = new Write(tessera.cluster, "filter", filter, done -> {}, nanos::get, () -> 0);
    assertThatThrownBy(write::send).isInstanceOf(OutcomeUnknownException.class);
    settleWith(SETTLED);

    nanos.set(Duration.ofSeconds(5).toNanos());
    CompletableFuture.runAsync(() -> tessera.write("new", BATCH), task -> new Thread(task).start())
        .get();

    assertThat(cluster.seen)
        .map(seen -> seen.target() + " " + seen.key())
        .containsSubsequence(SETTLE + " filter", "/v1/writes new");
  }

  @Test
  void aFullDiskHoldsWritesOnlyUntilNoTryCanStartAndTheOldOneIsNotSentAgain() {
    tessera.cluster.unsettled.remove("old");
    cluster.script = request -> problem(504, "outcome_unknown");
    var nanos = new AtomicLong();
    var write = new Write(tessera.cluster, "put", BATCH, done -> {}, nanos::get, () -> 0);
    var unknown = catchThrowableOfType(OutcomeUnknownException.class, write::send);
    settleWith(
        new Answer(
            504, "{\"code\":\"outcome_unknown\",\"detail\":\"the primary's disk is full\"}"));
    assertThatThrownBy(() -> tessera.write(BATCH)).isInstanceOf(UnavailableException.class);
    assertThat(cluster.seen)
        .noneMatch(seen -> seen.target().equals("/v1/writes") && !seen.key().equals("put"));

    nanos.set(Duration.ofSeconds(10).toNanos());
    assertThat(tessera.write("new", BATCH).seq()).isEqualTo(9);

    settleWith(SETTLED);
    assertThatThrownBy(unknown::repeat).isInstanceOf(RefusedException.class);
  }

  private void settleWith(Answer answer) {
    cluster.script = request -> request.target().equals(SETTLE) ? answer : written(9);
  }

  private void assertSent(String... targetsAndKeys) {
    assertThat(cluster.seen)
        .map(seen -> seen.target() + " " + seen.key())
        .containsExactly(targetsAndKeys);
  }
}
