package tessera.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Self;
import tessera.index.Refusal.Code;
import tessera.store.Backup;

/** The backups that clients are reading from this node. Their state belongs to the loop. */
final class HeldBackups implements Backups {
  private static final Logger LOG = LoggerFactory.getLogger(HeldBackups.class);
  private static final int MOST = 2;
  private static final Duration IDLE_LIMIT = Duration.ofMinutes(1);
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(250);
  private static final ReadTerms FRESH =
      new ReadTerms(List.of(), OptionalLong.empty(), true, Duration.ofSeconds(5));

  private record Held(Backup backup, long usedAt) {}

  private final Self self;
  private final Reads reads;
  private final Map<Long, Held> held = new TreeMap<>();

  HeldBackups(Self self, Reads reads) {
    this.self = self;
    this.reads = reads;
  }

  @Override
  public CompletableFuture<Started> start() {
    return reads
        .read(FRESH)
        .thenCompose(
            caughtUp -> {
              caughtUp.close();
              CompletableFuture<Started> result = new CompletableFuture<>();
              self.loop().execute(() -> self.store().backUp(made -> hold(made, result)));
              return result;
            });
  }

  @Override
  public CompletableFuture<byte[]> read(long id, String file, long offset, int length) {
    CompletableFuture<byte[]> result = new CompletableFuture<>();
    self.loop().execute(() -> read(id, file, offset, length, result));
    return result;
  }

  @Override
  public void end(long id) {
    self.loop().execute(() -> release(id));
  }

  private void hold(Optional<Backup> made, CompletableFuture<Started> result) {
    if (made.isEmpty()) {
      result.completeExceptionally(
          Code.UNAVAILABLE.because("this node is short of disk or is copying; ask another"));
    } else if (held.size() == MOST) {
      made.get().release();
      result.completeExceptionally(
          Code.OVERLOADED.because(
              "this node is already sending "
                  + MOST
                  + " backups; one whose client has died lapses in a minute"));
    } else {
      long id = self.nextId();
      held.put(id, new Held(made.get(), self.now()));
      watch(id);
      result.complete(new Started(id, made.get().contents()));
    }
  }

  private void read(long id, String file, long offset, int length, CompletableFuture<byte[]> to) {
    Held found = held.computeIfPresent(id, (_, old) -> new Held(old.backup(), self.now()));
    if (found == null) {
      to.completeExceptionally(
          Code.SNAPSHOT_EXPIRED.because(
              "this node no longer has the backup: it was left unread, or the node restarted or"
                  + " ran short of disk"));
      return;
    }
    found
        .backup()
        .read(
            file,
            offset,
            length,
            bytes ->
                bytes.ifPresentOrElse(
                    to::complete,
                    () ->
                        to.completeExceptionally(
                            Code.NOT_FOUND.because("the backup has no such file or offset"))));
  }

  private void watch(long id) {
    Held found = held.get(id);
    if (found == null) {
      return;
    }
    boolean idle = self.passed(IDLE_LIMIT, found.usedAt());
    if (idle || self.store().isShortOfDisk()) {
      LOG.warn(
          "Giving up the backup of snapshot {}: {}",
          found.backup().contents().snapshot().seq(),
          idle ? "nobody has read it for a minute" : "the disk is nearly full");
      release(id);
    } else {
      self.loop().schedule(WATCH_INTERVAL, () -> watch(id));
    }
  }

  private void release(long id) {
    Optional.ofNullable(held.remove(id)).ifPresent(gone -> gone.backup().release());
  }
}
