package tessera.cluster.backup;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.BackupService;
import tessera.cluster.api.BackupService.Started;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.env.BackupMessage.AskBackup;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.read.SnapshotSelector;
import tessera.index.Refusal;
import tessera.index.Refusal.Code;
import tessera.store.checkpoint.Backup;
import tessera.store.env.Loop.Lane;
import tessera.store.file.Checksums;
import tessera.store.id.LogId;

/** The backups that clients are reading from this node. Their state belongs to the loop. */
public final class BackupSessions {
  private static final Logger LOG = LoggerFactory.getLogger(BackupSessions.class);
  private static final int MOST = 2;
  static final Duration IDLE_LIMIT = Timeouts.DEFAULT.backup().idle();
  private static final Duration WATCH_INTERVAL = Duration.ofMillis(250);
  private static final Duration CATCH_UP = Timeouts.DEFAULT.backup().catchUp();
  private static final ReadConsistency FRESH =
      new ReadConsistency(List.of(), OptionalLong.empty(), true, CATCH_UP).withChanges();

  private record Held(Backup backup, long usedAt) {}

  private final LocalNode self;
  private final SnapshotSelector reads;
  private final Map<Long, Held> held = new TreeMap<>();
  private int beginning;

  public BackupSessions(LocalNode self, SnapshotSelector reads) {
    this.self = self;
    this.reads = reads;
  }

  /** Any thread. */
  CompletableFuture<Started> start() {
    return reads
        .read(FRESH)
        .thenCompose(
            caughtUp -> {
              caughtUp.close();
              CompletableFuture<Started> result = new CompletableFuture<>();
              self.loop().execute(() -> begin(self.store().images()::backUp, result));
              return result;
            });
  }

  /** In a partition: starts a backup of the state after a round, once this node has that. */
  CompletableFuture<Started> startAt(long round) {
    CompletableFuture<Started> result = new CompletableFuture<>();
    beginAt(round, self.now(), result);
    return result;
  }

  /** Starts a backup of all that this node has, however little that is. */
  CompletableFuture<Started> startOfWholeLog() {
    CompletableFuture<Started> result = new CompletableFuture<>();
    if (self.store().recovery().isDamaged()
        || !self.store().recovery().repairs().wanted().isEmpty()) {
      result.completeExceptionally(Code.UNAVAILABLE.because("this node is damaged"));
    } else if (self.store().recovery().hasFallback()) {
      refuseForAnother(result);
    } else if (self.store().log().last().equals(LogId.START)) {
      result.completeExceptionally(Code.UNAVAILABLE.because("this node is empty"));
    } else {
      begin(self.store().images()::backUpWholeLog, result);
    }
    return result;
  }

  private void beginAt(long round, long since, CompletableFuture<Started> result) {
    if (self.store().rounds().committed() >= round) {
      begin(done -> self.store().images().backUpRound(round, done), result);
    } else if (self.passed(CATCH_UP, since)) {
      result.completeExceptionally(Code.TOO_STALE.because("this node is behind"));
    } else {
      self.loop().schedule(WATCH_INTERVAL, () -> beginAt(round, since, result));
    }
  }

  boolean holds(long id) {
    return held.containsKey(id);
  }

  /** The limit is checked first, since an image is as large as a checkpoint. */
  private void begin(
      Consumer<Consumer<Optional<Backup>>> backUp, CompletableFuture<Started> result) {
    if (self.store().disk().isShort()) {
      refuseForAnother(result);
    } else if (held.size() + beginning < MOST) {
      beginning++;
      backUp.accept(made -> hold(made, result));
    } else {
      result.completeExceptionally(
          Code.OVERLOADED.because(
              "this node is already sending "
                  + MOST
                  + " backups; one whose client has died lapses in a minute"));
    }
  }

  private void hold(Optional<Backup> made, CompletableFuture<Started> result) {
    beginning--;
    if (made.isEmpty() || self.store().disk().isShort()) {
      made.ifPresent(Backup::release);
      refuseForAnother(result);
    } else {
      long id = self.nextId();
      held.put(id, new Held(made.get(), self.now()));
      watch(id);
      result.complete(
          new Started(
              new BackupService.Id(self.member().incarnation(), id), made.get().contents()));
    }
  }

  private static void refuseForAnother(CompletableFuture<Started> result) {
    result.completeExceptionally(
        Code.UNAVAILABLE.because("this node is short of disk or is copying; ask another"));
  }

  void read(AskBackup ask, Consumer<byte[]> done, Consumer<Refusal> refused) {
    Held found =
        held.computeIfPresent(ask.backup(), (_, old) -> new Held(old.backup(), self.now()));
    if (found == null) {
      refused.accept(
          Code.SNAPSHOT_EXPIRED.because(
              "the node no longer has the backup: it was left unread, or the node restarted or"
                  + " ran short of disk"));
      return;
    }
    found
        .backup()
        .read(
            ask.file(),
            ask.offset(),
            Math.clamp(ask.length(), 0, BackupService.MAX_READ_BYTES),
            bytes -> {
              if (bytes.isEmpty()) {
                refused.accept(Code.NOT_FOUND.because("the backup has no such file or offset"));
              } else if (ask.digest()) {
                self.loop()
                    .offload(
                        Lane.COPY,
                        () -> Checksums.sha256(bytes.get()),
                        done,
                        failure -> refused.accept(Code.UNAVAILABLE.because(failure.toString())));
              } else {
                done.accept(bytes.get());
              }
            });
  }

  private void watch(long id) {
    Held found = held.get(id);
    if (found == null) {
      return;
    }
    boolean idle = self.passed(IDLE_LIMIT, found.usedAt());
    if (idle || self.store().disk().isShort()) {
      LOG.warn(
          "Giving up the backup of snapshot {}: {}",
          found.backup().contents().snapshot().seq(),
          idle ? "nobody has read it for a minute" : "the disk is nearly full");
      release(id);
    } else {
      self.loop().schedule(WATCH_INTERVAL, () -> watch(id));
    }
  }

  void release(long id) {
    Optional.ofNullable(held.remove(id)).ifPresent(gone -> gone.backup().release());
  }
}
