package tessera.store.upkeep;

import java.time.Duration;
import java.util.List;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop.Lane;
import tessera.store.file.DataFile;
import tessera.store.file.FileOutput;
import tessera.store.file.Host;
import tessera.store.file.Room;

/**
 * Finds out whether a quota that keeps writes waiting has been raised. No portable call tells, so
 * it writes a scratch file that is a little too large for the quota as it was.
 */
final class QuotaProbe {
  private static final Duration INTERVAL = Duration.ofSeconds(30);

  private final Host host;
  private long waitingSinceNanos;
  private boolean running;

  QuotaProbe(Host host) {
    this.host = host;
    this.waitingSinceNanos = host.jobs().nanos();
  }

  void consider() {
    Room room = host.room();
    long now = host.jobs().nanos();
    if (running || !room.waitsForQuota()) {
      waitingSinceNanos = now;
    } else if (now - waitingSinceNanos >= INTERVAL.toNanos()) {
      waitingSinceNanos = now;
      room.forgetRefusal();
      try {
        probe(host.directory().createScratch(), room.pastQuotaBytes());
      } catch (DiskFullException full) {
        host.absorb(full);
      }
    }
  }

  private void probe(DataFile scratch, long sizeBytes) {
    running = true;
    host.jobs()
        .run(
            Lane.UPKEEP,
            List.of(scratch),
            () -> fill(scratch, sizeBytes),
            _ -> {
              host.room().forgetQuota();
              end(scratch);
            },
            failure -> {
              host.absorb(failure);
              end(scratch);
            });
  }

  private long fill(DataFile scratch, long sizeBytes) {
    FileOutput out = new FileOutput(scratch, host.jobs()::isStopped);
    // The quota is learnt afresh from a write that fails, and so only to within its size.
    byte[] zeros = new byte[Math.toIntExact(host.room().marginBytes() / 4)];
    for (long at = 0; at < sizeBytes; at += zeros.length) {
      out.write(zeros, 0, zeros.length);
      out.flush();
    }
    return out.written().lengthBytes();
  }

  private void end(DataFile scratch) {
    running = false;
    host.directory().discard(scratch);
  }
}
