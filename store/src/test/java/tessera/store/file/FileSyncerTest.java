package tessera.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tessera.store.env.DiskFullException;

class FileSyncerTest {
  static Stream<RuntimeException> failures() {
    return Stream.of(new IllegalStateException("input/output error"), new DiskFullException("log"));
  }

  @ParameterizedTest
  @MethodSource("failures")
  void noSyncSucceedsAfterOneThatFailed(RuntimeException failure) {
    var calls = new AtomicInteger();
    var syncer =
        new FileSyncer(
            () -> {
              if (calls.incrementAndGet() == 2) {
                throw failure;
              }
            });

    syncer.run();
    assertThatThrownBy(syncer::run).isSameAs(failure);
    assertThatThrownBy(syncer::run).isSameAs(failure);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void norBesideOneThatIsFailing() throws InterruptedException {
    var broken = new IllegalStateException("input/output error");
    var begun = new Semaphore(0);
    var mayFail = new Semaphore(0);
    var calls = new AtomicInteger();
    var syncer =
        new FileSyncer(
            () -> {
              if (calls.incrementAndGet() == 1) {
                begun.release();
                mayFail.acquireUninterruptibly();
                throw broken;
              }
            });
    var first = new FutureTask<>(syncer::run, true);
    var second = new FutureTask<>(syncer::run, true);

    Thread failing = Thread.ofPlatform().start(first);
    begun.acquireUninterruptibly();
    Thread beside = Thread.ofPlatform().start(second);
    while (beside.isAlive() && !waitsFor(beside, failing)) {
      Thread.sleep(1);
    }
    mayFail.release();

    assertThatThrownBy(first::get).cause().isSameAs(broken);
    assertThatThrownBy(second::get).cause().isSameAs(broken);
    assertThat(calls).hasValue(1);
  }

  /** A thread can also be blocked for a moment elsewhere, before it has come to the sync. */
  private static boolean waitsFor(Thread waiter, Thread owner) {
    ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(waiter.threadId());
    return info != null && info.getLockOwnerId() == owner.threadId();
  }
}
