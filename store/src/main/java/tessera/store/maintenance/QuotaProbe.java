package tessera.store.maintenance;

import java.time.Duration;
import java.util.List;
import tessera.store.context.StoreContext;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.space.DiskSpace;

/**
 * Finds out whether a quota that keeps writes waiting has been raised. No portable call tells, so
 * it writes a scratch file that is a little too large for the quota as it was.
 */
final class QuotaProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  private final StoreContext context;
  private long waitingSinceNanos;
  private boolean running;

  QuotaProbe(StoreContext context) {
    this.context = context;
    this.waitingSinceNanos = context.jobs().nanos();
  }

  void consider() {
    DiskSpace space = context.space();
    long now = context.jobs().nanos();
    if (running || !space.waitsForQuota()) {
      waitingSinceNanos = now;
    } else if (now - waitingSinceNanos >= INTERVAL.toNanos()) {
      waitingSinceNanos = now;
      space.forgetRefusal();
      try {
        probe(context.directory().createScratch(), space.pastQuotaBytes());
      } catch (DiskFullException full) {
        context.absorb(full);
      }
    }
  }

  private void probe(DataFile scratch, long sizeBytes) {
    running = true;
    context
        .jobs()
        .run(
            Lane.MAINTENANCE,
            List.of(scratch),
            () -> fill(scratch, sizeBytes),
            _ -> {
              context.space().forgetQuota();
              end(scratch);
            },
            failure -> {
              context.absorb(failure);
              end(scratch);
            });
  }

  private long fill(DataFile scratch, long sizeBytes) {
    FileOutput out = new FileOutput(scratch, context.jobs()::isStopped);
    // The quota is learnt afresh from a write that fails, and so only to within its size.
    byte[] zeros = new byte[Math.toIntExact(context.space().marginBytes() / 4)];
    for (long at = 0; at < sizeBytes; at += zeros.length) {
      out.write(zeros, 0, zeros.length);
      out.flush();
    }
    return out.written().lengthBytes();
  }

  private void end(DataFile scratch) {
    running = false;
    context.directory().discard(scratch);
  }
}
