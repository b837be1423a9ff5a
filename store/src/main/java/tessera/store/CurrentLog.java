package tessera.store;

import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tessera.store.log.Log;
import tessera.store.maintenance.Maintenance;
import tessera.store.manifest.Manifest;
import tessera.store.manifest.ManifestLog;
import tessera.store.write.epoch.LogWriter;

/**
 * The log that a store has open, and the writer that may be appending to it. A recovery replaces
 * the log, so the store's parts ask for it here each time.
 */
final class CurrentLog {
  private volatile @Nullable Maintenance maintenance;
  private @Nullable LogWriter writer;

  /** The one before it must have been stopped. */
  void replace(Maintenance recovered) {
    maintenance = recovered;
  }

  void start() {
    maintenance().start(this::leads);
  }

  /** Any thread. */
  Maintenance maintenance() {
    return Objects.requireNonNull(maintenance);
  }

  ManifestLog manifestLog() {
    return maintenance().manifestLog();
  }

  Log log() {
    return manifestLog().log();
  }

  /** The newest committed state. Any thread. */
  Manifest committed() {
    return manifestLog().committed();
  }

  void leadWith(LogWriter opened) {
    writer = opened;
  }

  /** The last that was opened, which may since have been closed. */
  Optional<LogWriter> writer() {
    return Optional.ofNullable(writer);
  }

  /** Tells the background work and the writer that further records are committed. */
  void onCommit() {
    maintenance().onCommit();
    if (writer != null && writer.isOpen()) {
      writer.onCommit();
    }
  }

  void requireNoWriter() {
    if (leads()) {
      throw new IllegalStateException("a writer is open");
    }
  }

  private boolean leads() {
    return writer != null && writer.isOpen();
  }
}
