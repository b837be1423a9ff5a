package tessera.acceptance;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import tessera.verify.history.ExportTrace;

/** An export of everything that is read at a trickle, after its first cursor, until let go. */
final class HeldExport {
  private static final long MILLIS_PER_LINE = 20;

  private final CountDownLatch underWay = new CountDownLatch(1);
  private final CountDownLatch letGo = new CountDownLatch(1);
  private final FutureTask<ExportTrace> reading;
  private final long millisPerLine;
  private volatile long snapshot;

  HeldExport(Testbed bed, String node) throws InterruptedException {
    this(bed, node, MILLIS_PER_LINE);
  }

  private HeldExport(Testbed bed, String node, long millisPerLine) throws InterruptedException {
    this.millisPerLine = millisPerLine;
    reading = new FutureTask<>(() -> bed.driver.export(node, Testbed.fresh(), this::pace));
    Thread.ofVirtual().start(reading);
    assertThat(underWay.await(Testbed.PATIENCE.toSeconds(), SECONDS)).as("it started").isTrue();
  }

  /**
   * One that asks for no further line, since a client that waited for a paused node would time out
   * and leave.
   */
  static HeldExport stopped(Testbed bed, String node) throws InterruptedException {
    return new HeldExport(bed, node, Long.MAX_VALUE);
  }

  long snapshot() {
    return snapshot;
  }

  /** Reads the rest at full speed. */
  ExportTrace finish() throws Exception {
    letGo.countDown();
    return reading.get(Testbed.PATIENCE.toSeconds(), SECONDS);
  }

  private boolean pace(ExportTrace soFar) throws InterruptedException {
    if (letGo.getCount() > 0 && !soFar.cursors().isEmpty()) {
      snapshot = soFar.opening().seq();
      underWay.countDown();
      boolean _ = letGo.await(millisPerLine, MILLISECONDS);
    }
    return true;
  }
}
