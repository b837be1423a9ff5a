package tessera.sim.cluster;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Roster;
import tessera.index.io.CorruptDataException;
import tessera.store.Store;
import tessera.store.StoreLog;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;
import tessera.store.id.Token;
import tessera.store.log.Edit;
import tessera.store.log.LogRecord;
import tessera.store.log.RecordReader;
import tessera.store.part.Part;
import tessera.verify.history.History;

/**
 * No two nodes ever commit different records at one position. Only a forced recovery gives records
 * up, and then only those that its primary lacks.
 */
final class OneHistory implements Invariant.OfStandings {
  private record Entry(LogId id, String firstOn) {}

  private final Cluster cluster;
  private final List<Entry> entries = new ArrayList<>();
  private final List<Entry> everCommitted;
  private final Map<LogId, Integer> checksums;
  private final Map<Machine, LogId> checked = new HashMap<>();

  /** The newest seq after each position at which some node's commit point has stood. */
  private final NavigableMap<LogPosition, Long> seqs;

  private final NavigableSet<Long> lagSeqs = new TreeSet<>();
  private int earliestLog = Formats.LOG;
  private long risenBySeq = Long.MAX_VALUE;
  private Epoch forcedIn = Epoch.NONE;
  private Epoch judgedIn = Epoch.NONE;
  private long surelyKeptSeq;
  private long maybeKeptSeq;

  OneHistory(Cluster cluster) {
    this(cluster, new ArrayList<>(), new HashMap<>(), new TreeMap<>(Map.of(LogPosition.START, 0L)));
  }

  private OneHistory(
      Cluster cluster,
      List<Entry> everCommitted,
      Map<LogId, Integer> checksums,
      NavigableMap<LogPosition, Long> seqs) {
    this.cluster = cluster;
    this.everCommitted = everCommitted;
    this.checksums = checksums;
    this.seqs = seqs;
  }

  /** That of a cluster which goes on from the records of this one that its first primary has. */
  OneHistory ofNewCluster() {
    var next = new OneHistory(cluster, everCommitted, checksums, seqs);
    next.lagSeqs.addAll(lagSeqs);
    next.earliestLog = earliestLog;
    next.risenBySeq = risenBySeq;
    return next;
  }

  /** The last record that any node has committed. */
  LogId last() {
    return entries.isEmpty() ? LogId.START : entries.getLast().id();
  }

  /** The seqs that lower lag limits have taken. */
  List<Long> lagSeqs() {
    return List.copyOf(lagSeqs);
  }

  Optional<History.EarlierFormats> earlierFormats() {
    return Optional.of(new History.EarlierFormats(earliestLog, risenBySeq))
        .filter(_ -> earliestLog < Formats.LOG);
  }

  boolean contains(LogId id) {
    return !id.position().isAfter(last().position())
        && (id.equals(LogId.START) || entry(id.position()).id().equals(id));
  }

  Optional<Boolean> wasGivenUp(Token token, boolean isOfAnAncestor) {
    if (!(isOfAnAncestor || forcedIn.isAfter(token.epoch())) || token.seq() <= surelyKeptSeq) {
      return Optional.of(false);
    }
    return token.seq() > maybeKeptSeq ? Optional.of(true) : Optional.empty();
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    LogId committed = store.log().committed();
    LogId before = checked.getOrDefault(machine, LogId.START);
    if (committed.equals(before)) {
      return;
    }
    checked.put(machine, committed);
    // After a restart on an old disk the last record is enough: it names all before it.
    long first = Math.min(before.position().value() + 1, committed.position().value());
    for (long at = Math.max(1, first); at <= committed.position().value(); at++) {
      LogPosition position = new LogPosition(at);
      LogId id = new LogId(store.log().epochAt(position), position);
      checkPlace(machine, id);
      if (!position.isAfter(store.log().retainedAfter())) {
        continue;
      }
      if (!machine.wasEverDamaged()) {
        checkBytes(machine, id);
      } else if (!checksums.containsKey(id)) {
        readIfSound(store, position).ifPresent(record -> noteConfig(machine, record));
      }
    }
    store.config().ifPresent(this::noteSeqsOf);
    if (store.config().filter(config -> config.formats().hasLog(Formats.LOG)).isPresent()) {
      risenBySeq = Math.min(risenBySeq, store.snapshots().newestSeq());
    }
    seqs.putIfAbsent(committed.position(), store.snapshots().newestSeq());
  }

  /** Unlike {@link StoreLog#read}, it tells the node of no damage, which it must find by itself. */
  private static Optional<LogRecord> readIfSound(Store store, LogPosition position) {
    try {
      RecordReader reader = store.log().reader(position);
      return Optional.of(LogRecord.decode(reader.next(reader.lengthBytes())));
    } catch (CorruptDataException damaged) {
      return Optional.empty();
    }
  }

  private void noteConfig(Machine machine, LogRecord record) {
    Optional<Config> config = configSetBy(record.edit());
    config.ifPresent(this::noteSeqsOf);
    if (machine.store().identity().groupId().ordersWrites()) {
      config.ifPresent(set -> cluster.afterConfig(machine, set));
    }
  }

  private static Optional<Config> configSetBy(Edit edit) {
    return switch (edit) {
      case Edit.Configure configure -> Optional.of(configure.config());
      case Edit.Decide decide -> Optional.ofNullable(decide.round().config());
      default -> Optional.empty();
    };
  }

  private void noteSeqsOf(Config config) {
    earliestLog = Math.min(earliestLog, config.formats().log());
    if (config.pendingLag() != null) {
      lagSeqs.add(config.pendingLag().since());
    }
  }

  @Override
  public void afterRoster(Roster roster) {
    if (roster.candidate() == null && roster.forcedIn().isAfter(judgedIn)) {
      forcedIn = roster.forcedIn();
      entries.clear();
      if (roster.members().getFirst().peer().isEmpty()) {
        // A new cluster's first roster names only a disk. Its log is chosen by the takeover.
        return;
      }
      judgedIn = forcedIn;
      Store kept = cluster.machine(roster.members().getFirst()).store();
      // The log that is kept may hold records that an earlier recovery gave up.
      everCommitted.stream().filter(entry -> kept.log().contains(entry.id())).forEach(entries::add);
      surelyKeptSeq = seqOf(seqs.floorEntry(last().position()));
      maybeKeptSeq = seqOf(seqs.ceilingEntry(last().position()));
    }
  }

  private static long seqOf(Map.@Nullable Entry<LogPosition, Long> entry) {
    return entry == null ? 0 : entry.getValue();
  }

  private void checkPlace(Machine machine, LogId id) {
    if (contains(id) || forcedIn.isAfter(machine.store().log().committed().epoch())) {
      return;
    }
    if (!id.position().equals(last().position().next())) {
      Entry other = entry(id.position().min(last().position()));
      throw cluster.stuck(
          "%s committed %s, but %s committed %s"
              .formatted(machine, id, other.firstOn(), other.id()));
    }
    entries.add(new Entry(id, machine.name()));
    everCommitted.add(entries.getLast());
    cluster.world().note(() -> "commits " + id + " as the first to do so");
  }

  private void checkBytes(Machine machine, LogId id) {
    try {
      LogRecord record = machine.store().log().read(id.position());
      if (!checksums.containsKey(id)) {
        countPatches(record.edit());
        checkFormat(machine, record);
        noteConfig(machine, record);
      }
      int checksum = Arrays.hashCode(record.bytes());
      if (checksums.computeIfAbsent(id, _ -> checksum) != checksum) {
        throw cluster.stuck("%s committed other bytes as %s".formatted(machine, id));
      }
    } catch (CorruptDataException e) {
      throw cluster.stuck("%s cannot read %s from a sound disk: %s".formatted(machine, id, e));
    }
  }

  private void checkFormat(Machine machine, LogRecord record) {
    int inUse = machine.store().config().map(config -> config.formats().log()).orElse(Formats.LOG);
    if (record.edit().logFormat() > inUse) {
      throw cluster.stuck("%s is of a later log format than %d".formatted(record.id(), inUse));
    }
  }

  private void countPatches(Edit edit) {
    if (edit instanceof Edit.Commit && !edit.parts().stream().allMatch(Part::inline)) {
      cluster.world().coverage().count("commits with a segment that was built ahead");
    }
    if (edit instanceof Edit.Merge merge && !merge.rounds().isEmpty()) {
      cluster.world().coverage().count("merges with rounds");
    }
    if (edit instanceof Edit.Commit commit && !commit.patchings().isEmpty()) {
      cluster.world().coverage().count("commits with patches in place");
    } else if (edit instanceof Edit.Merge merge && merge.patches().bytes().length > 0) {
      cluster.world().coverage().count("merges that carry patches over");
    }
  }

  private Entry entry(LogPosition position) {
    return entries.get((int) position.value() - 1);
  }
}
