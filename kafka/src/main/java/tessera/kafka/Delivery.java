package tessera.kafka;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.errors.DataException;
import tessera.client.Operation;
import tessera.client.RefusedException;
import tessera.client.Written;
import tessera.kafka.DeadLetters.BadRecord;
import tessera.kafka.PartitionProgress.Stamped;

/** One try at writing some records, in order. Used once. */
final class Delivery {
  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;
  private static final int IDS_PER_QUERY = 100;

  private record Change(Stamped source, Operation operation) {}

  private final RecordConverter converter;
  private final Index index;
  private final boolean backfillsByClock;
  private final List<BadRecord> bad = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();

  Delivery(SinkConfig config, Index index) {
    this.converter = new RecordConverter(config);
    this.index = index;
    this.backfillsByClock = config.orEqual() && config.versionField() == null;
  }

  /** Returns once all but the bad records are durable. */
  void send(List<Stamped> records) {
    List<Change> batch = new ArrayList<>();
    long batchBytes = 0;
    for (Stamped each : records) {
      try {
        Operation operation = converter.convert(each.record(), each.version());
        batch.add(new Change(each, operation));
        batchBytes += operation.sizeBytes();
      } catch (DataException why) {
        bad.add(new BadRecord(each.record(), why));
      }
      if (batchBytes >= FULL_BATCH_BYTES || batch.size() == MAX_BATCH_OPERATIONS) {
        write(batch);
        batch.clear();
        batchBytes = 0;
      }
    }
    if (!batch.isEmpty()) {
      write(batch);
    }
  }

  List<BadRecord> badRecords() {
    return bad;
  }

  /** Those of its writes, in order. */
  List<String> tokens() {
    return tokens;
  }

  private void write(List<Change> batch) {
    Written written;
    try {
      written = commit(batch);
    } catch (RefusedException refusal) {
      // Any other is no record's fault, and would send the whole topic to the dead letters.
      if (!refusal.code().equals("too_large") && !refusal.isBelowVersionFloor()) {
        throw refusal;
      }
      if (batch.size() == 1) {
        reject(batch.get(0), refusal.detail());
      } else {
        write(batch.subList(0, batch.size() / 2));
        write(batch.subList(batch.size() / 2, batch.size()));
      }
      return;
    }
    if (backfillsByClock) {
      repeatWithFirstVersions(batch, written.stale().stream().distinct().toList());
    }
  }

  private Written commit(List<Change> batch) {
    Written written = index.write(batch.stream().map(Change::operation).toList());
    tokens.add(written.token());
    written.rejected().forEach(each -> reject(batch.get(each.line() - 1), each.detail()));
    return written;
  }

  /** Compaction can leave a record with a lower version than it first had, and is stored with. */
  private void repeatWithFirstVersions(List<Change> batch, List<String> stale) {
    Map<String, List<Long>> stored = new HashMap<>();
    for (int from = 0; from < stale.size(); from += IDS_PER_QUERY) {
      stored.putAll(
          index.versionsOf(stale.subList(from, Math.min(stale.size(), from + IDS_PER_QUERY))));
    }
    List<Change> again = new ArrayList<>();
    for (Change change : batch) {
      stored.getOrDefault(change.operation.id(), List.of()).stream()
          .filter(version -> VersionClock.wasRaisedTo(change.source.version(), version))
          .findFirst()
          .map(version -> new Change(change.source, change.operation.versionOrEqual(version)))
          .ifPresent(again::add);
    }
    again.removeIf(change -> change.source.record().value() == null);
    if (!again.isEmpty()) {
      commit(again);
    }
  }

  private void reject(Change change, String detail) {
    bad.add(new BadRecord(change.source.record(), new DataException(detail)));
  }
}
