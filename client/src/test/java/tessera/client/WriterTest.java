package tessera.client;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tessera.client.Writer.Options;

class WriterTest {
  private static final Written WRITTEN = new Written(1, "t1", List.of(), List.of());

  private final List<Operation> applied = Collections.synchronizedList(new ArrayList<>());

  @Test
  void oneBatchInFlightKeepsTheWholeOrder() {
    List<Operation> given = patches(50_000, 1000);
    try (var writer = new Writer(this::applySlowly, Options.DEFAULT)) {
      given.forEach(writer::add);
    }
    assertThat(applied.equals(given)).isTrue();
  }

  @Test
  void severalInFlightKeepEachListingsOrder() {
    List<Operation> given = patches(30_000, 5000);
    try (var writer = new Writer(this::applySlowly, Options.DEFAULT.batchesInFlight(8))) {
      given.forEach(writer::add);
      writer.flush();
      assertThat(applied.stream().collect(groupingBy(Operation::id)))
          .isEqualTo(given.stream().collect(groupingBy(Operation::id)));
    }
  }

  @Test
  void aSecondBatchWaitsUntilTheLinkHasShownThatItIsQuick() throws InterruptedException {
    var sending = new Semaphore(0);
    var answer = new CompletableFuture<Written>();
    Function<List<Operation>, Written> slow =
        batch -> {
          sending.release();
          return answer.join();
        };
    try (var writer = new Writer(slow, Options.DEFAULT.batchesInFlight(8))) {
      writer.delete("a");
      sending.acquire();
      writer.delete("b");
      boolean overtook = sending.tryAcquire(300, TimeUnit.MILLISECONDS);
      answer.complete(WRITTEN);
      assertThat(overtook).isFalse();
    }
  }

  @Test
  void anInvalidOperationFailsAloneAndIsNotOverlooked() {
    List<Operation> given = new ArrayList<>(patches(1000, 1000));
    List<Operation> valid = List.copyOf(given);
    given.add(700, Operation.delete("bad"));
    try (var writer = new Writer(this::applySlowly, Options.DEFAULT)) {
      List<CompletableFuture<Written>> outcomes = given.stream().map(writer::submit).toList();
      assertThatThrownBy(writer::flush).hasMessage("listing bad: no");
      assertThat(outcomes.stream().filter(CompletableFuture::isCompletedExceptionally))
          .containsExactly(outcomes.get(700));
      assertThat(applied).isEqualTo(valid);
    }

    List<String> heard = new ArrayList<>();
    Options listening = Options.DEFAULT.onInvalid((operation, why) -> heard.add(operation.id()));
    try (var writer = new Writer(this::applySlowly, listening)) {
      given.forEach(writer::add);
    }
    assertThat(heard).containsExactly("bad");
  }

  @Test
  void nothingOvertakesABatchWhoseOutcomeIsUnknown() {
    var unknown = new OutcomeUnknownException("key", () -> WRITTEN, new RuntimeException());
    var sending = new Semaphore(0);
    var answer = new CompletableFuture<Written>();
    var writer =
        new Writer(
            batch -> {
              applied.addAll(batch);
              sending.release();
              answer.join();
              throw unknown;
            },
            Options.DEFAULT);
    CompletableFuture<Written> first = writer.submit(Operation.delete("a"));
    sending.acquireUninterruptibly();
    CompletableFuture<Written> second = writer.submit(Operation.delete("b"));
    answer.complete(WRITTEN);

    assertThatThrownBy(writer::flush).isSameAs(unknown);
    assertThatThrownBy(first::join).hasCause(unknown);
    assertThatThrownBy(second::join).hasCauseInstanceOf(UnavailableException.class);
    assertThatThrownBy(() -> writer.delete("c")).hasMessage("the writer has stopped");
    assertThatThrownBy(writer::close).hasMessage("the writer has stopped").hasCause(unknown);
    assertThat(applied).extracting(Operation::id).containsExactly("a");
  }

  @Test
  void closeThrowsAFailureThatAnotherThreadMetFirst() {
    var outage = new UnavailableException("down", null);
    var writer =
        new Writer(
            batch -> {
              throw outage;
            },
            Options.DEFAULT);
    writer.delete("a");
    assertThatThrownBy(CompletableFuture.runAsync(writer::flush)::join).hasCause(outage);
    assertThatThrownBy(writer::close).hasCause(outage);
  }

  @Test
  void anInvalidOperationIsNotHiddenByAnotherThreadsFlush() {
    var writer = new Writer(this::applySlowly, Options.DEFAULT);
    writer.delete("bad");
    assertThatThrownBy(CompletableFuture.runAsync(writer::flush)::join).hasMessageContaining("bad");
    assertThatThrownBy(writer::flush).hasMessage("listing bad: no");
    writer.delete("good");
    writer.flush();
    writer.delete("bad");
    assertThatThrownBy(CompletableFuture.runAsync(writer::flush)::join).hasMessageContaining("bad");
    assertThatThrownBy(writer::close).hasMessage("listing bad: no");
  }

  @Test
  void anInvalidOperationIsNotThrownToEveryLaterThread() {
    var writer = new Writer(this::applySlowly, Options.DEFAULT);
    writer.delete("bad");
    assertThatThrownBy(writer::flush).hasMessage("listing bad: no");
    CompletableFuture.runAsync(writer::flush, task -> new Thread(task).start()).join();
    assertThatThrownBy(CompletableFuture.runAsync(writer::close)::join).hasMessageContaining("bad");
  }

  private Written applySlowly(List<Operation> batch) {
    LockSupport.parkNanos(ThreadLocalRandom.current().nextInt(2_000_000));
    if (batch.stream().anyMatch(operation -> operation.id().equals("bad"))) {
      String problem = FakeCluster.problem(400, "invalid_request").body();
      throw new RefusedException("node", 400, Reply.JSON.readTree(problem));
    }
    applied.addAll(batch);
    return WRITTEN;
  }

  private static List<Operation> patches(int count, int listings) {
    var random = new Random(1);
    return IntStream.range(0, count)
        .mapToObj(n -> Operation.patch("a" + random.nextInt(listings), Map.of("stock", n)))
        .toList();
  }
}
