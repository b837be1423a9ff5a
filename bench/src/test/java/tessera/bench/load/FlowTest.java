package tessera.bench.load;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FlowTest {
  @Test
  void aTaskStartsWithoutWaitingForThoseBefore() throws Exception {
    CountDownLatch allStarted = new CountDownLatch(20);
    Flow.Task awaitTheRest =
        (_, _) -> {
          allStarted.countDown();
          allStarted.await();
        };
    Flow.of(new Flow.Pace(Arrivals.even(1000), 20, 20), awaitTheRest).join();
    assertThat(allStarted.getCount()).isZero();
  }

  @Test
  void aTaskThatStartsLateKeepsItsDueTime() throws Exception {
    long[] dueNanos = new long[3];
    Flow.Task slow =
        (number, due) -> {
          dueNanos[(int) number] = due;
          Thread.sleep(50);
        };
    Flow.of(new Flow.Pace(Arrivals.even(1000), 1, 3), slow).join();
    assertThat(dueNanos[2] - dueNanos[0]).isEqualTo(2_000_000);
  }

  @Test
  void aFailedTaskEndsTheRunAndIsReported() {
    Flow.Task fail =
        (_, _) -> {
          throw new IllegalArgumentException("planted");
        };
    assertThatThrownBy(Flow.of(new Flow.Pace(Arrivals.even(1000), 1, Long.MAX_VALUE), fail)::join)
        .hasMessage("planted");
  }

  @Test
  void whatWasDueBehindAStalledRequestIsCountedAsUnsent() throws Exception {
    var started = new CountDownLatch(1);
    var stalled = new CountDownLatch(1);
    long[] firstDueNanos = new long[1];
    Flow flow =
        Flow.of(
            new Flow.Pace(Arrivals.even(1000), 1, Long.MAX_VALUE),
            (_, due) -> {
              firstDueNanos[0] = due;
              started.countDown();
              stalled.await();
            });
    started.await();
    var second =
        new Timings.Window(firstDueNanos[0], firstDueNanos[0] + SECONDS.toNanos(1) - 1_000);
    flow.close();
    Thread.sleep(500);
    stalled.countDown();
    flow.join();
    assertThat(flow.unsent(second)).isEqualTo(999);
  }

  @Test
  void randomArrivalsFollowTheSwell() {
    var arrivals = Arrivals.atRandom(10_000, seconds -> seconds < 1 ? 1 : 2, 1);
    long[] nanos = LongStream.generate(arrivals::nextNanos).limit(30_000).toArray();
    assertThat(nanos[10_000] / 1e9).isBetween(0.97, 1.03);
    assertThat(nanos[29_999] / 1e9).isBetween(1.96, 2.04);
  }
}
