package tessera.kafka;

import static java.util.stream.Collectors.toMap;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.connect.errors.DataException;
import tessera.client.RefusedException;
import tessera.client.Written;
import tessera.kafka.DeadLetters.BadRecord;
import tessera.kafka.PartitionProgress.Stamped;

/** One try at writing some records, in order. Used once. */
final class Delivery {
  /** It starts no batch after this, since Kafka evicts a task that is long between two polls. */
  private static final Duration TIME_LIMIT = Duration.ofSeconds(5);

  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;

  private final SinkConfig config;
  private final RecordConverter converter;
  private final Index index;
  private final Ties ties;
  private final List<BadRecord> bad = new ArrayList<>();
  private final List<BadRecord> early = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();

  /** Halves at a refusal, until the record at fault stands alone, and doubles at a success. */
  private int mostRecords = MAX_BATCH_OPERATIONS;

  Delivery(SinkConfig config, Index index, Ties ties) {
    this.config = config;
    this.converter = new RecordConverter(config);
    this.index = index;
    this.ties = ties;
  }

  /** Returns how many of the records, from the first on, are now durable or known to be bad. */
  int send(List<Stamped> records) {
    long startNanos = System.nanoTime();
    int done = 0;
    while (done < records.size()
        && (done == 0 || System.nanoTime() - startNanos < TIME_LIMIT.toNanos())) {
      done += sendBatch(records.subList(done, Math.min(records.size(), done + mostRecords)));
    }
    return done;
  }

  List<BadRecord> badRecords() {
    return bad;
  }

  /** The patches that found no listing. */
  List<BadRecord> earlyRecords() {
    return early;
  }

  /** Those of its writes, in order. */
  List<String> tokens() {
    return tokens;
  }

  private int sendBatch(List<Stamped> records) {
    List<Change> batch = new ArrayList<>();
    List<BadRecord> unreadable = new ArrayList<>();
    int taken = 0;
    for (long bytes = 0; taken < records.size() && bytes < FULL_BATCH_BYTES; taken++) {
      try {
        Change change = convert(records.get(taken));
        batch.add(change);
        bytes += change.unversioned().sizeBytes();
      } catch (DataException why) {
        unreadable.add(new BadRecord(records.get(taken).record(), why));
      }
    }
    try {
      if (!batch.isEmpty()) {
        write(batch);
      }
      mostRecords = Math.min(MAX_BATCH_OPERATIONS, 2 * mostRecords);
    } catch (RefusedException refusal) {
      // Any other is no record's fault, and would send the whole topic to the dead letters.
      if (!refusal.code().equals("too_large") && !refusal.isBelowVersionFloor()) {
        throw refusal;
      }
      if (batch.size() > 1) {
        mostRecords = taken / 2;
        return 0;
      }
      bad.add(fault(batch.get(0), refusal.detail()));
    }
    bad.addAll(unreadable);
    return taken;
  }

  private Change convert(Stamped source) {
    Change change = converter.convert(source.record(), source.version());
    return config.versionField() != null && ties.mayTie(change)
        ? change.winningTiesAt(change.version())
        : change;
  }

  private void write(List<Change> batch) {
    Written written = commit(batch);
    List<Change> valid = new ArrayList<>(batch);
    for (int i = written.rejected().size() - 1; i >= 0; i--) {
      valid.remove(written.rejected().get(i).line() - 1);
    }
    Set<String> stale = Set.copyOf(written.stale());
    if (config.patches()) {
      noteEarly(valid, written.missing());
    } else if (config.versionField() != null) {
      undoTiedDeletes(valid, stale);
    }
    if (config.orEqual() && config.versionField() == null) {
      repeatWithFirstVersions(valid, stale);
    }
  }

  private Written commit(List<Change> batch) {
    return note(batch, index.write(batch.stream().map(Change::operation).toList()));
  }

  private Written note(List<Change> batch, Written written) {
    tokens.add(written.token());
    written.rejected().forEach(each -> bad.add(fault(batch.get(each.line() - 1), each.detail())));
    return written;
  }

  /** No line of these creates a listing, so those of an id that found none are its last. */
  private void noteEarly(List<Change> batch, List<String> missing) {
    Map<String, Integer> found = new HashMap<>();
    batch.forEach(change -> found.merge(change.id(), 1, Integer::sum));
    missing.forEach(id -> found.merge(id, -1, Integer::sum));
    for (Change change : batch) {
      if (found.merge(change.id(), -1, Integer::sum) < 0 && !change.isDelete()) {
        early.add(
            fault(
                change, "a patch creates no listing, so it applies only if an older put arrives"));
      }
    }
  }

  /** The cluster lets no put win a tie with a delete. */
  private void undoTiedDeletes(List<Change> batch, Set<String> stale) {
    Map<String, Change> winners =
        batch.stream()
            .filter(change -> stale.contains(change.id()))
            .collect(toMap(Change::id, it -> it, Change::followedBy));
    List<Change> tied =
        index.tiedWithDeletes(
            winners.values().stream().filter(it -> it.winsTies() && !it.isDelete()).toList());
    if (!tied.isEmpty()) {
      note(tied, index.create(tied));
    }
  }

  /** Compaction can leave a record with a lower version than it first had, and is stored with. */
  private void repeatWithFirstVersions(List<Change> batch, Set<String> stale) {
    Map<String, List<Long>> stored = index.versionsOf(List.copyOf(stale));
    List<Change> again = new ArrayList<>();
    for (Change change : batch) {
      stored.getOrDefault(change.id(), List.of()).stream()
          .filter(
              version -> !change.isDelete() && VersionClock.wasRaisedTo(change.version(), version))
          .findFirst()
          .map(change::winningTiesAt)
          .ifPresent(again::add);
    }
    if (!again.isEmpty()) {
      commit(again);
    }
  }

  private static BadRecord fault(Change change, String detail) {
    return new BadRecord(change.record(), new DataException(detail));
  }
}
