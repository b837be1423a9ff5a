package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/**
 * Tells which records may share the version in their field with an earlier record of their key.
 * Those must win the tie. Others must not, or a second delivery would undo writes with no version.
 */
final class Ties {
  private static final int MOST_KEYS = 50_000;

  private record Newest(long version, long offset, long checksum) {}

  private final Map<String, Newest> byId = new LinkedHashMap<>();
  private long greatestForgotten = -1;
  private long greatest = -1;

  /** Takes note of records that this task has not seen. */
  void follow(long greatestVersion) {
    greatest = Math.max(greatest, greatestVersion);
    greatestForgotten = greatest;
    byId.clear();
  }

  long greatestVersion() {
    return greatest;
  }

  /** Call it for each record, in order. */
  boolean mayTie(Change change) {
    var own = new Newest(change.version(), change.record().originalKafkaOffset(), checksum(change));
    Newest known = byId.get(change.id());
    boolean mayTie = own.version <= greatestForgotten;
    if (known != null && own.version <= known.version) {
      // A record that comes a second time may not have been written the first.
      mayTie =
          own.version < known.version
              || own.checksum != known.checksum
              || own.offset <= known.offset;
    }
    if (known == null || own.version >= known.version) {
      remember(change.id(), own);
    }
    return mayTie;
  }

  private void remember(String id, Newest newest) {
    byId.put(id, newest);
    greatest = Math.max(greatest, newest.version);
    if (byId.size() > MOST_KEYS) {
      Iterator<Newest> oldest = byId.values().iterator();
      greatestForgotten = Math.max(greatestForgotten, oldest.next().version);
      oldest.remove();
    }
  }

  private static long checksum(Change change) {
    var checksum = new CRC32C();
    checksum.update(change.unversioned().toString().getBytes(UTF_8));
    return checksum.getValue();
  }
}
