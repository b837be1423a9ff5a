package tessera.store.env;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tessera.store.env.Loop.Lane;

class ThreadLoopTest {
  private final BlockingQueue<Object> events = new LinkedBlockingQueue<>();
  private final ThreadLoop loop =
      new ThreadLoop("test", error -> events.add("fatal " + error.getMessage()));

  @AfterEach
  void close() {
    loop.close();
  }

  private Object next() throws InterruptedException {
    return events.poll(20, SECONDS);
  }

  @Test
  void tasksRunInOrderAndTimersAfterTheirDelay() throws Exception {
    for (int i = 0; i < 10_000; i++) {
      int number = i;
      loop.execute(() -> events.add(number));
    }
    long start = loop.nanos();
    loop.schedule(Duration.ofMillis(50), () -> events.add(loop.nanos() - start));
    for (int i = 0; i < 10_000; i++) {
      assertThat(next()).isEqualTo(i);
    }
    assertThat((long) next()).isGreaterThanOrEqualTo(50_000_000);
  }

  @Test
  void aBusyLaneHoldsUpNoOtherAndCallbacksRunOnTheLoop() throws Exception {
    var release = new CountDownLatch(1);
    for (int i = 0; i < 100; i++) {
      loop.offload(Lane.MERGE, () -> release.await(20, SECONDS), _ -> {}, events::add);
    }
    loop.offload(
        Lane.SYNC, () -> 1, _ -> events.add(Thread.currentThread().getName()), events::add);
    assertThat(next()).isEqualTo("test-loop-1");
    release.countDown();
  }

  @Test
  void aFlushsCallbackPassesOnlyTheTasksThatCameAfterItsJob() throws Exception {
    var mayEnd = new CountDownLatch(1);
    var mayGoOn = new Semaphore(0);
    var worker = new CompletableFuture<Thread>();
    loop.execute(mayGoOn::acquireUninterruptibly);
    loop.execute(() -> events.add("earlier"));
    loop.offload(
        Lane.FLUSH,
        () -> mayEnd.await(20, SECONDS) && worker.complete(Thread.currentThread()),
        _ -> events.add("callback"),
        events::add);
    loop.execute(() -> events.add("later"));

    mayEnd.countDown();
    while (worker.get().getState() == Thread.State.RUNNABLE) {
      Thread.sleep(1);
    }
    mayGoOn.release();

    assertThat(List.of(next(), next(), next())).containsExactly("earlier", "callback", "later");
  }

  @Test
  void aFlushShowsInTheCpuTimesOnlyWhileItRuns() throws Exception {
    var release = new CountDownLatch(1);
    loop.offload(
        Lane.FLUSH,
        () -> events.add("begun") && release.await(20, SECONDS),
        _ -> events.add(loop.cpuTimes()),
        events::add);
    assertThat(next()).isEqualTo("begun");

    loop.execute(() -> events.add(loop.cpuTimes()));
    var during = (CpuTimes) next();
    release.countDown();

    assertThat(during.flushNanos()).isPresent();
    assertThat(during.perCoreNanos()).isPositive();
    assertThat(((CpuTimes) next()).flushNanos()).isEmpty();
  }

  @Test
  void aJobsExceptionIsHandedBackButAnErrorOrAFailedTaskIsFatal() throws Exception {
    loop.offload(Lane.COPY, () -> raise(new IOException("disk")), events::add, events::add);
    assertThat(next()).isInstanceOf(IOException.class);
    loop.offload(Lane.COPY, () -> raise(new AssertionError("bug")), events::add, events::add);
    assertThat(next()).isEqualTo("fatal bug");
    loop.execute(() -> raise(new IllegalStateException("task")));
    assertThat(next()).isEqualTo("fatal task");
  }

  @Test
  void stoppingLetsAJobFinishUndisturbedAndRunsNothingMore() throws Exception {
    loop.offload(
        Lane.FLUSH,
        () -> {
          events.add("begun");
          Thread.sleep(200);
          return events.add("finished");
        },
        _ -> events.add("callback"),
        events::add);
    assertThat(next()).isEqualTo("begun");
    assertThat(loop.stop()).isTrue();
    loop.execute(() -> events.add("late"));
    assertThat(events).containsExactly("finished");
  }

  private static <T extends Throwable> Object raise(T thrown) throws T {
    throw thrown;
  }
}
