package tessera.store.manifest;

import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.LogPosition;
import tessera.store.keys.KeyRun;
import tessera.store.log.Edit;
import tessera.store.log.Log;
import tessera.store.log.LogRecord;
import tessera.store.log.SeqJump;
import tessera.store.part.Part;
import tessera.store.part.PartId;

/**
 * Which runs of keys a log shares with the history that a jump of seq gives up. Every epoch up to
 * the next jump inherits what is committed. A record that is not known to be may have been dropped
 * there, and its key then used.
 */
final class SharedKeys {
  private SharedKeys() {}

  /** See {@link tessera.store.keys.KeyLosses.Loss}. The jump opens this epoch. */
  static long beforeMillis(Manifest committed, Log log, Epoch epoch) {
    boolean followsAnotherJump =
        SeqJump.isForcedBetween(SeqJump.forcedAfter(committed.id().epoch()), epoch);
    if (followsAnotherJump
        || !committed.isReadable()
        || !committed.config().formats().hasLog(Formats.SIXTH_LOG)) {
      return 0;
    }
    long millis =
        committed.keyRuns().stream().mapToLong(run -> run.newestMillis() + 1).max().orElse(0);
    for (LogPosition at = committed.position().next();
        !at.isAfter(log.last().position());
        at = at.next()) {
      LogRecord record = log.read(at);
      if (record.edit() instanceof Edit.Copy || record.edit() instanceof Edit.DecideCopy) {
        // Its runs may be merged ones, or an image's, which lie in files of their own.
        return 0;
      }
      for (Part part : record.edit().parts()) {
        if (part.id().kind() == PartId.Kind.KEYS && !(record.edit() instanceof Edit.Merge)) {
          millis = Math.min(millis, new KeyRun(part, log.locate(record, part)).oldestMillis());
        }
      }
    }
    return millis;
  }
}
