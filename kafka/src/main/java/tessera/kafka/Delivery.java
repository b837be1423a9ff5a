package tessera.kafka;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import tessera.client.Operation;
import tessera.client.RefusedException;
import tessera.client.Written;
import tessera.kafka.DeadLetters.BadRecord;

/** One try at writing some records, in order. Used once. */
final class Delivery {
  /** It starts no batch after this, since Kafka evicts a task that is long between two polls. */
  private static final Duration TIME_LIMIT = Duration.ofSeconds(5);

  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;

  /** How a cluster refuses an origin while it may have a node of an earlier release. */
  private static final Pattern TOO_OLD =
      Pattern.compile(
          "(line \\d+: )?(unknown member \"origin\"|an origin needs every node|\"origin\" cannot have)");

  /** A value that is wrong only for the listing that it meets refuses its whole batch. */
  private static final Pattern OF_A_FIELD = Pattern.compile("line \\d+: (listing .*: )?field \"");

  private static final String OTHER_KIND = "has a higher version of another kind";
  private static final String LOG_WENT_BACK = "its log has gone back";
  private static final Pattern LATER_RECORD =
      Pattern.compile("later offset (\\d+), of time (\\d+)");

  /** In nanoseconds, it is in the year 2096, and leaves room to add a time in them. */
  private static final long AFTER_ANY_TIMESTAMP = 4_000_000_000_000_000_000L;

  private record Change(Reading reading, Operation operation) {
    boolean isDelete() {
      return reading.record().value() == null;
    }
  }

  private final SinkConfig config;
  private final RecordConverter converter;
  private final Index index;
  private final Brokers brokers;
  private final List<BadRecord> bad = new ArrayList<>();
  private final List<BadRecord> unapplied = new ArrayList<>();
  private final List<String> tokens = new ArrayList<>();

  /** Halves at a refusal, until the record at fault stands alone, and doubles at a success. */
  private int mostRecords = MAX_BATCH_OPERATIONS;

  Delivery(SinkConfig config, Index index, Brokers brokers) {
    this.config = config;
    this.converter = new RecordConverter(config);
    this.index = index;
    this.brokers = brokers;
  }

  /** Returns how many of the records, from the first on, are now durable or known to be bad. */
  int send(List<Reading> records) {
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

  /** The patches that found no listing, and the puts that tied with another writer's delete. */
  List<BadRecord> unappliedRecords() {
    return unapplied;
  }

  /** Those of its writes, in order. */
  List<String> tokens() {
    return tokens;
  }

  private int sendBatch(List<Reading> records) {
    List<Change> batch = new ArrayList<>();
    List<BadRecord> unreadable = new ArrayList<>();
    int taken = 0;
    for (long bytes = 0; taken < records.size() && bytes < FULL_BATCH_BYTES; taken++) {
      try {
        Operation operation = converter.convert(records.get(taken));
        batch.add(new Change(records.get(taken), operation));
        bytes += operation.sizeBytes();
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
      requireThisRelease(refusal.detail());
      if (refusal.detail().endsWith(OTHER_KIND)) {
        throw new ConnectException(
            "the index has versions that came from timestamps, and outrank those of version.field. Set version.base to %d, or start over on an empty cluster."
                .formatted(AFTER_ANY_TIMESTAMP),
            refusal);
      }
      boolean seemsReused = refusal.detail().endsWith(LOG_WENT_BACK);
      if (!seemsReused && !isARecordsFault(refusal)) {
        throw refusal;
      }
      if (batch.size() > 1) {
        mostRecords = taken / 2;
        return 0;
      }
      Reading refused = batch.get(0).reading;
      if (seemsReused) {
        requireLaterRecordInKafka(refused, refusal);
        sendBatch(List.of(refused.withFastClock()));
      } else if (refused.wasLost()
          && refusal.isBelowVersionFloor()
          && !config.acceptsGapsAt(Instant.now())) {
        throw new ConnectException(
            "the version floor keeps out records that the cluster has lost. Stop the connector, restore again, run `tessera set --version-unit none`, and resume it. Set the unit again once it has caught up. To send them to the dead letters, set %s to a time by which it will have."
                .formatted(SinkConfig.ACCEPT_GAPS_UNTIL));
      } else {
        bad.add(fault(batch.get(0), refusal.detail()));
      }
    }
    bad.addAll(unreadable);
    return taken;
  }

  /** To take any other for one would send the whole topic to the dead letters. */
  private static boolean isARecordsFault(RefusedException refusal) {
    return refusal.code().equals("too_large")
        || refusal.isBelowVersionFloor()
        || (refusal.code().equals("invalid_request")
            && OF_A_FIELD.matcher(refusal.detail()).lookingAt());
  }

  /**
   * The refused record's time lies after the reading of a later one. If Kafka still has that, it
   * has lost nothing before it, and the time is a fast clock's.
   */
  private void requireLaterRecordInKafka(Reading refused, RefusedException refusal) {
    Matcher later = LATER_RECORD.matcher(refusal.detail());
    if (refused.hasFastClock()
        || !later.find()
        || !isInKafka(
            refused.partition(), Long.parseLong(later.group(1)), Long.parseLong(later.group(2)))) {
      throw new ConnectException(
          "the topic has used offsets again, so the index has records that Kafka has lost. "
              + PartitionProgress.START_OVER,
          refusal);
    }
  }

  private boolean isInKafka(TopicPartition partition, long offset, long timeMillis) {
    List<Long> times = new ArrayList<>();
    brokers.read(
        partition,
        offset,
        Math.min(offset + 1, brokers.endOffset(partition)),
        each -> times.add(RecordConverter.timeOf(each.timestamp())));
    return times.contains(timeMillis);
  }

  private void write(List<Change> batch) {
    Written written = index.write(batch.stream().map(Change::operation).toList());
    tokens.add(written.token());
    for (Written.Rejected each : written.rejected()) {
      requireThisRelease(each.detail());
      bad.add(fault(batch.get(each.line() - 1), each.detail()));
    }
    List<Change> valid = new ArrayList<>(batch);
    for (int i = written.rejected().size() - 1; i >= 0; i--) {
      valid.remove(written.rejected().get(i).line() - 1);
    }
    if (config.patches()) {
      noteEarly(valid, written.missing());
    } else {
      noteKeptOut(valid, written.missing());
    }
  }

  /** If an id is missing more often than it is deleted, a put has lost a tie with a delete. */
  private void noteKeptOut(List<Change> batch, List<String> missing) {
    Map<String, Integer> excess = new HashMap<>();
    missing.forEach(id -> excess.merge(id, 1, Integer::sum));
    batch.stream()
        .filter(Change::isDelete)
        .forEach(it -> excess.merge(it.operation.id(), -1, Integer::sum));
    for (Change change : batch) {
      if (!change.isDelete() && excess.getOrDefault(change.operation.id(), 0) > 0) {
        unapplied.add(
            fault(
                change,
                "another writer has deleted this version of the listing. To bring it back, send it with a higher one"));
      }
    }
  }

  private static void requireThisRelease(String refusal) {
    if (TOO_OLD.matcher(refusal).lookingAt()) {
      throw new ConnectException(
          "the cluster is older than the sink. Upgrade every node, and restart the task a minute after the last.");
    }
  }

  /** No line of these creates a listing, so those of an id that found none are its last. */
  private void noteEarly(List<Change> batch, List<String> missing) {
    Map<String, Integer> found = new HashMap<>();
    batch.forEach(change -> found.merge(change.operation.id(), 1, Integer::sum));
    missing.forEach(id -> found.merge(id, -1, Integer::sum));
    for (Change change : batch) {
      if (found.merge(change.operation.id(), -1, Integer::sum) < 0 && !change.isDelete()) {
        unapplied.add(
            fault(
                change,
                "a patch creates no listing, so it applies only if an older put arrives. To be sure of it, send it after the put with a higher version"));
      }
    }
  }

  private static BadRecord fault(Change change, String detail) {
    return new BadRecord(change.reading.record(), new DataException(detail));
  }
}
