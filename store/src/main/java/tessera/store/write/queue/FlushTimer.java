package tessera.store.write.queue;

import java.time.Duration;
import tessera.store.context.StoreContext;

/** Keeps flushes one interval apart, which makes fewer and larger segments. */
public final class FlushTimer {
  private final StoreContext context;
  private final Runnable onDue;
  private long dueNanos;
  private boolean isSet;
  private boolean isPaused;

  public FlushTimer(StoreContext context, Runnable onDue) {
    this.context = context;
    this.onDue = onDue;
    this.dueNanos = context.jobs().nanos();
  }

  /** Begins the next interval if this one is over or need not be, or else calls back at its end. */
  public boolean tryStart(boolean isUrgent) {
    long now = context.jobs().nanos();
    if ((isUrgent && !isPaused) || now - dueNanos >= 0) {
      isPaused = false;
      dueNanos = now + context.tuning().flushInterval().toNanos();
      return true;
    }
    if (!isSet) {
      isSet = true;
      context.jobs().after(Duration.ofNanos(dueNanos - now), this::ring);
    }
    return false;
  }

  /** Not even an urgent flush starts for this long. */
  void pause(Duration time) {
    dueNanos = context.jobs().nanos() + time.toNanos();
    isPaused = true;
  }

  private void ring() {
    isSet = false;
    onDue.run();
  }
}
