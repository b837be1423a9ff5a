package tessera.kafka;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import tessera.client.RefusedException;
import tessera.client.Written;
import tessera.kafka.Change.Revision;
import tessera.kafka.DeadLetters.BadRecord;
import tessera.kafka.PartitionProgress.Stamped;

/** One try at writing some records, in order. Used once. */
final class Delivery {
  /** It starts no batch after this, since Kafka evicts a task that is long between two polls. */
  private static final Duration TIME_LIMIT = Duration.ofSeconds(5);

  private static final int MAX_BATCH_OPERATIONS = 10_000;
  private static final int FULL_BATCH_BYTES = 1 << 20;

  private static final String LOST_TIE =
      "the listing has this version and differs. If this record is no repeat, send it with a higher version";

  private static final String UNORDERED =
      "a producer's clock is ahead, and another partition has this key. Unless the listing has this record or a later one, send it again once that clock's time has come";

  private final SinkConfig config;
  private final RecordConverter converter;
  private final Index index;
  private final Ties ties;
  private final IdentityHashMap<SinkRecord, Stamped> sources = new IdentityHashMap<>();
  private final List<BadRecord> bad = new ArrayList<>();
  private final List<BadRecord> unapplied = new ArrayList<>();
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

  /** The patches that found no listing, and the records that may have lost a tie. */
  List<BadRecord> unappliedRecords() {
    return unapplied;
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
        Stamped source = records.get(taken);
        Change change = converter.convert(source.record(), source.version());
        batch.add(change);
        sources.put(source.record(), source);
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
      if (sourceOf(batch.get(0)).wasLost()
          && refusal.isBelowVersionFloor()
          && !config.acceptsGapsAt(Instant.now())) {
        throw new ConnectException(
            "the version floor keeps out records that the cluster has lost. Stop the connector, restore again, run `tessera set --version-unit none`, and resume it. Set the unit again once it has caught up. To send them to the dead letters, set %s to a time by which it will have."
                .formatted(SinkConfig.ACCEPT_GAPS_UNTIL));
      }
      bad.add(fault(batch.get(0), refusal.detail()));
    }
    bad.addAll(unreadable);
    return taken;
  }

  private void write(List<Change> batch) {
    if (config.versionField() != null) {
      writeBreakingTies(batch);
    } else {
      List<Change> stale = apply(batch);
      Stream.concat(
              stale.stream().filter(change -> sourceOf(change).isSuperseded()),
              select(stale, MovedKeys::outranked).stream())
          .forEach(change -> unapplied.add(fault(change, UNORDERED)));
      if (config.orEqual()) {
        repeatWithFirstVersions(stale);
      }
    }
  }

  /** A record that ties waits for the answer to the other one. */
  private void writeBreakingTies(List<Change> batch) {
    Map<Revision, Change> lasts = new LinkedHashMap<>();
    batch.forEach(change -> lasts.put(change.revision(), change));
    Set<Revision> seen = new HashSet<>();
    List<Change> firsts = new ArrayList<>();
    List<Change> tied = new ArrayList<>();
    for (Change change :
        config.patches() && !config.orEqual() ? ties.lastPatchesFirst(batch) : batch) {
      boolean isTied = !seen.add(change.revision()) || ties.hasApplied(change.revision());
      (isTied ? tied : firsts).add(isTied ? change : winningIfDelete(change));
    }
    Set<String> stale = idsOf(apply(firsts, ties::noteApplied));
    Map<Revision, Change> winners = new LinkedHashMap<>();
    tied.replaceAll(
        change ->
            ties.wins(change)
                ? winners.compute(
                    change.revision(), (it, old) -> change.winningTiesAt(it.version()))
                : winningIfDelete(change));
    Set<String> staleAgain = idsOf(apply(tied));
    undoTiedDeletes(putsOf(winners.values(), staleAgain));
    stale.addAll(staleAgain);
    // A patch is not stale if it loses in only some of its fields.
    noteLostTies(putsOf(lasts.values(), config.patches() ? idsOf(batch) : stale));
    deleteUnlessFollowed(
        lasts.values().stream()
            .filter(
                change ->
                    stale.contains(change.id()) && isLatestDelete(change) && mayHaveMoved(change))
            .toList());
  }

  /** The put that one of these ties with may be a later record, which another task has written. */
  private void deleteUnlessFollowed(List<Change> stale) {
    Map<String, StoredListing> stored = index.stored(List.copyOf(idsOf(stale)));
    List<Change> tied = new ArrayList<>();
    for (Change change : stale) {
      StoredListing listing = stored.get(change.id());
      if (listing != null && listing.allVersions().anyMatch(it -> it == change.version())) {
        tied.add(change.winningTiesAt(change.version()));
      }
    }
    List<Change> followed = select(tied, MovedKeys::followedElsewhere);
    followed.forEach(change -> unapplied.add(fault(change, LOST_TIE)));
    Set<String> kept = idsOf(followed);
    tied.removeIf(change -> kept.contains(change.id()));
    apply(tied, ties::noteApplied);
  }

  private Change winningIfDelete(Change change) {
    return isLatestDelete(change) && !mayHaveMoved(change)
        ? change.winningTiesAt(change.version())
        : change;
  }

  private boolean isLatestDelete(Change change) {
    return change.isDelete() && !ties.hasAppliedALaterOne(change);
  }

  private boolean mayHaveMoved(Change change) {
    return sourceOf(change).moved().mayHaveMovedSince(change.record());
  }

  private List<Change> select(
      List<Change> changes, BiFunction<MovedKeys, List<SinkRecord>, Set<Long>> question) {
    List<Change> selected = new ArrayList<>();
    changes.stream()
        .collect(groupingBy(change -> sourceOf(change).moved()))
        .forEach(
            (moved, some) -> {
              Set<Long> offsets = question.apply(moved, some.stream().map(Change::record).toList());
              some.stream()
                  .filter(it -> offsets.contains(it.record().originalKafkaOffset()))
                  .forEach(selected::add);
            });
    return selected;
  }

  private Stamped sourceOf(Change change) {
    return requireNonNull(sources.get(change.record()));
  }

  private List<Change> apply(List<Change> batch) {
    return apply(batch, change -> {});
  }

  /** Returns the valid changes of the ids that had a stale one, and passes on the others. */
  private List<Change> apply(List<Change> batch, Consumer<Change> applied) {
    if (batch.isEmpty()) {
      return batch;
    }
    Written written = commit(batch);
    List<Change> valid = new ArrayList<>(batch);
    for (int i = written.rejected().size() - 1; i >= 0; i--) {
      valid.remove(written.rejected().get(i).line() - 1);
    }
    if (config.patches()) {
      noteEarly(valid, written.missing());
    }
    Set<String> stale = Set.copyOf(written.stale());
    valid.stream().filter(change -> !stale.contains(change.id())).forEach(applied);
    return valid.stream().filter(change -> stale.contains(change.id())).toList();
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
        unapplied.add(
            fault(
                change,
                "a patch creates no listing, so it applies only if an older put arrives, and loses to a held patch of its version. To be sure of it, send it after the put with a higher version"));
      }
    }
  }

  /** The cluster lets no put win a tie with a delete. */
  private void undoTiedDeletes(List<Change> winners) {
    List<Change> tied = config.patches() ? List.of() : index.tiedWithDeletes(winners);
    if (!tied.isEmpty()) {
      note(tied, index.create(tied));
    }
  }

  private void noteLostTies(List<Change> stale) {
    Map<String, StoredListing> stored = index.stored(List.copyOf(idsOf(stale)));
    List<Change> lost = new ArrayList<>();
    List<Change> absent = new ArrayList<>();
    for (Change change : stale) {
      StoredListing listing = stored.get(change.id());
      if (listing == null) {
        absent.add(change);
      } else if (listing.tiesWith(change, config.patches())) {
        lost.add(change);
      }
    }
    if (!config.patches()) {
      lost.addAll(index.tiedWithDeletes(absent));
    }
    lost.forEach(change -> unapplied.add(fault(change, LOST_TIE)));
  }

  /** Compaction can leave a record with a lower version than it first had, and is stored with. */
  private void repeatWithFirstVersions(List<Change> stale) {
    Map<String, StoredListing> stored = index.stored(List.copyOf(idsOf(stale)));
    List<Change> again = new ArrayList<>();
    for (Change change : stale) {
      Optional.ofNullable(stored.get(change.id())).stream()
          .flatMap(StoredListing::allVersions)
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

  private static Set<String> idsOf(List<Change> changes) {
    return changes.stream().map(Change::id).collect(toCollection(HashSet::new));
  }

  private static List<Change> putsOf(Collection<Change> changes, Set<String> ids) {
    return changes.stream().filter(it -> !it.isDelete() && ids.contains(it.id())).toList();
  }

  private static BadRecord fault(Change change, String detail) {
    return new BadRecord(change.record(), new DataException(detail));
  }
}
