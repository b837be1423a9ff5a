package tessera.sim.store;

import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import tessera.store.Store;
import tessera.store.env.Disk;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.log.LogRecord;
import tessera.store.part.Blob;

/** Replays a recording as a standby does, on any disk and loop. Belongs to that loop. */
final class Replayer {
  private static final int PIECES = 3;

  private final Recording recording;
  private final Disk disk;
  private final Loop loop;
  final Store store;

  Replayer(Recording recording, Disk disk, Loop loop) {
    this.recording = recording;
    this.disk = disk;
    this.loop = loop;
    store =
        Store.open(
            disk,
            loop,
            new SplittableRandom(1),
            Recording.tuning(recording.output().length == 0),
            damage -> {
              throw damage;
            });
  }

  /** Durably brings a new store to the old state. */
  void replayInputs() {
    store.identity().join(StoreProcess.CLUSTER_ID);
    store.identity().promise(Epoch.NONE.next());
    while (recording.beforeMerge().isAfter(store.log().last().position())) {
      store.log().append(recording.record(store.log().last().position().next()));
    }
    store.log().syncNow();
    store.log().commit(recording.beforeMerge());
  }

  /** Goes on from wherever the log ends, until the inputs' files are gone. */
  CompletableFuture<Void> replayMerge() {
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(() -> step(() -> awaitDeletion(done)));
    return done;
  }

  private void step(Runnable then) {
    store.log().commit(store.log().last().position());
    LogPosition next = store.log().last().position().next();
    if (next.value() > recording.records().size()) {
      then.run();
      return;
    }
    LogRecord record = recording.record(next);
    Blob lacking =
        record.needs().stream().filter(blob -> !store.blobs().holds(blob)).findFirst().orElse(null);
    if (lacking == null) {
      store.log().append(record);
      store.log().sync(() -> step(then));
    } else {
      byte[] output = recording.output();
      int from = (int) store.blobs().received(lacking);
      int to = Math.min(output.length, from + Math.ceilDiv(output.length, PIECES));
      store.blobs().write(lacking, Arrays.copyOfRange(output, from, to), () -> step(then));
    }
  }

  long logFileCount() {
    return disk.list().stream().filter(name -> name.startsWith("log-")).count();
  }

  /** The merge and the reclaim may have a log file each. */
  private void awaitDeletion(CompletableFuture<Void> done) {
    if (logFileCount() <= 2) {
      done.complete(null);
    } else {
      loop.schedule(Duration.ofMillis(10), () -> awaitDeletion(done));
    }
  }
}
