package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import tessera.kafka.Change.Revision;

/**
 * Tells which records win against an earlier one with their key and the version in their field.
 *
 * <p>A record that comes a second time looks the same to the cluster, and must not win, or it would
 * undo the writes with no version since. So one wins only where this task has seen the earlier one
 * change the index.
 */
final class Ties {
  private static final int MOST_REVISIONS = 50_000;

  private record Last(long offset, long checksum, boolean won) {}

  private final Map<Revision, Last> applied = new LinkedHashMap<>();

  void noteApplied(Change change) {
    applied.put(change.revision(), last(change, false));
    if (applied.size() > MOST_REVISIONS) {
      applied.remove(applied.keySet().iterator().next());
    }
  }

  boolean hasApplied(Revision revision) {
    return applied.containsKey(revision);
  }

  /** Call it in the order of the records. A winner wins again, since its write may have failed. */
  boolean wins(Change change) {
    Last known = applied.get(change.revision());
    Last own = last(change, true);
    if (known != null && own.offset > known.offset && own.checksum != known.checksum) {
      applied.put(change.revision(), own);
      return true;
    }
    return own.equals(known);
  }

  private static Last last(Change change, boolean won) {
    var checksum = new CRC32C();
    checksum.update(change.unversioned().toString().getBytes(UTF_8));
    return new Last(change.record().originalKafkaOffset(), checksum.getValue(), won);
  }
}
