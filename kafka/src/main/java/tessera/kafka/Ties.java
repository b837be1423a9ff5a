package tessera.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.SinkRecord;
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

  private record Last(
      TopicPartition partition, long offset, long millis, long checksum, boolean won) {
    boolean isAfter(Last other) {
      return partition.equals(other.partition) ? offset > other.offset : millis > other.millis;
    }
  }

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

  boolean hasAppliedALaterOne(Change change) {
    Last known = applied.get(change.revision());
    return known != null && known.isAfter(last(change, false));
  }

  /**
   * Turns round the patches of each new version, since no patch wins a tie with one that is held.
   * So it does on a second try, when the last has been applied.
   */
  List<Change> lastPatchesFirst(List<Change> batch) {
    Map<Revision, List<Change>> groups =
        batch.stream()
            .collect(
                groupingBy(Change::revision, LinkedHashMap::new, toCollection(ArrayList::new)));
    groups.forEach(
        (revision, group) -> {
          if (group.size() > 1 && group.stream().noneMatch(Change::isDelete)) {
            Last newest = last(group.get(group.size() - 1), false);
            if (newest.isAfter(last(group.get(0), false))
                && applied.getOrDefault(revision, newest).equals(newest)) {
              Collections.reverse(group);
            }
          }
        });
    return groups.values().stream().flatMap(List::stream).toList();
  }

  /** For when the index has lost writes, or the offsets begin anew. */
  void forget() {
    applied.clear();
  }

  /** Call it in the order of the records. A winner wins again, since its write may have failed. */
  boolean wins(Change change) {
    Last known = applied.get(change.revision());
    Last own = last(change, true);
    if (known != null && own.isAfter(known) && own.checksum != known.checksum) {
      applied.put(change.revision(), own);
      return true;
    }
    return own.equals(known);
  }

  private static Last last(Change change, boolean won) {
    var checksum = new CRC32C();
    checksum.update(change.unversioned().toString().getBytes(UTF_8));
    SinkRecord record = change.record();
    return new Last(
        new TopicPartition(record.originalTopic(), record.originalKafkaPartition()),
        record.originalKafkaOffset(),
        requireNonNullElse(record.timestamp(), 0L),
        checksum.getValue(),
        won);
  }
}
