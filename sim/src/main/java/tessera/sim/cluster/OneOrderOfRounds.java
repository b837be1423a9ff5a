package tessera.sim.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import tessera.store.Store;
import tessera.store.config.Limits;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.log.SeqJump;
import tessera.store.round.Attempt;
import tessera.store.round.Round;
import tessera.verify.history.History;

/**
 * The groups of a partitioned cluster commit one order of rounds. A partition publishes only what
 * the primary has decided, and always holds what it needs for the rest: a round is neither decided
 * before its {@code PREPARE}s are committed, nor trimmed before every partition has published it.
 */
final class OneOrderOfRounds implements Invariant.OfStandings {
  /** The furthest state that any node of a partition has committed. */
  private record Progress(LogId last, long round, Optional<Attempt> prepared) {
    static final Progress NONE = new Progress(LogId.START, 0, Optional.empty());
  }

  private final Cluster cluster;
  private final List<Round> decided = new ArrayList<>();
  private final List<Progress> partitions;

  /** The last seq of each earlier cluster. */
  private final Set<Long> foundedAfter = new TreeSet<>();

  private final Map<Machine, LogId> checked = new HashMap<>();
  private final Map<Machine, Long> shownEarly = new HashMap<>();

  /** Once its cluster has handed over to a follower, its rounds hold copies. */
  private boolean isOver;

  OneOrderOfRounds(Cluster cluster) {
    this.cluster = cluster;
    partitions = new ArrayList<>(Collections.nCopies(cluster.layout().partitions(), Progress.NONE));
  }

  /** That of a cluster which is founded on all of this one's rounds, and takes a seq for that. */
  OneOrderOfRounds ofNewCluster() {
    var next = new OneOrderOfRounds(cluster);
    next.decided.addAll(decided);
    Collections.copy(next.partitions, partitions);

    next.foundedAfter.addAll(foundedAfter);
    return next;
  }

  @Override
  public void taskInterrupted(Machine machine) {
    afterTask(machine);
  }

  @Override
  public void afterTask(Machine machine) {
    Store store = machine.store();
    isOver |= store.lineage().follows();
    if (isOver) {
      return;
    }
    checkEarlyState(machine, store.snapshots().readableSeq());
    if (!store.identity().groupId().isPartitioned()
        || store.log().committed().equals(checked.put(machine, store.log().committed()))) {
      return;
    }
    if (store.identity().groupId().ordersWrites()) {
      store.snapshots().ancestors().forEach(ancestor -> foundedAfter.add(ancestor.lastSeq()));
      store.rounds().untrimmed().forEach(round -> checkDecision(machine, round));
      checkTrimming(machine, store.rounds().committed() - store.rounds().untrimmed().size());
    } else {
      checkPublication(machine, store);
    }
  }

  /**
   * Only the first round after a forced recovery or a takeover in doubt may take seqs with no lines
   * and no configuration, and only up to a thousand times its epoch.
   */
  List<History.SeqJump> seqJumps() {
    return Stream.concat(
            forcedJumps(), foundedAfter.stream().map(seq -> new History.SeqJump(seq, seq + 1)))
        .toList();
  }

  private Stream<History.SeqJump> forcedJumps() {
    return decided.stream()
        .filter(round -> round.prepared().isEmpty() && round.config() == null)
        .filter(
            round ->
                SeqJump.isForcedBetween(
                    round.number() == 1 ? Epoch.NONE : round(round.number() - 1).epoch(),
                    round.epoch()))
        .filter(round -> round.lastSeq() == 1000 * round.epoch().value())
        .map(round -> new History.SeqJump(round.firstSeq() - 1, round.lastSeq()));
  }

  /** What a builder shows ahead of its own commits is the end of a round that is decided. */
  private void checkEarlyState(Machine machine, long seq) {
    if (seq == machine.store().snapshots().newestSeq()
        || Objects.equals(shownEarly.put(machine, seq), seq)) {
      return;
    }
    if (decided.reversed().stream().noneMatch(round -> round.lastSeq() == seq)) {
      throw cluster.stuck("%s shows seq %d, which ends no committed round".formatted(machine, seq));
    }
    Round next = round(machine.store().rounds().committed() + 1);
    boolean hasLines = next.prepared().contains(machine.store().identity().groupId().partition());
    cluster
        .world()
        .coverage()
        .count("rounds shown early, " + (hasLines ? "with" : "without") + " lines");
  }

  private void checkDecision(Machine machine, Round round) {
    if (round.number() == decided.size() + 1) {
      if (!endsAt(decided.size(), round.firstSeq() - 1)) {
        throw cluster.stuck("%s leaves a gap in the seqs: %s".formatted(machine, round));
      }
      decided.add(round);
      round.prepared().forEach(this::checkPrepared);
      checkWindow(round);
      cluster
          .world()
          .coverage()
          .count("rounds with lines for " + round.prepared().size() + " partitions");
    } else if (round.number() > decided.size() || !round(round.number()).equals(round)) {
      throw cluster.stuck("%s has another order of rounds: %s".formatted(machine, round));
    }
  }

  private void checkPrepared(int partition) {
    Progress progress = partitions.get(partition);
    for (Round due : decided.subList((int) progress.round, decided.size())) {
      if (due.prepared().contains(partition)
          && !(due.number() == progress.round + 1
              && progress.prepared.equals(Optional.of(due.attempt())))) {
        throw cluster.stuck(
            "partition %d lacks the PREPARE of round %d, attempt %s: %s"
                .formatted(partition, due.number(), due.attempt(), progress));
      }
    }
  }

  /** A round is opened after the one before it was decided. */
  private void checkWindow(Round round) {
    long oldestLacked = publishedEverywhere() + 1;
    if (round.prepared().isEmpty() || oldestLacked >= round.number()) {
      return;
    }
    long trailMillis =
        round(round.number() - 1).servedMillis() - round(oldestLacked).servedMillis();
    Duration window = Collections.max(cluster.limitsAsked().stream().map(Limits::maxLag).toList());
    if (trailMillis > window.toMillis()) {
      throw cluster.stuck(
          "round %d was opened while a partition trailed by %d ms"
              .formatted(round.number(), trailMillis));
    }
    if (trailMillis > 0) {
      cluster.world().coverage().count("rounds while a partition trails");
    }
  }

  private void checkTrimming(Machine machine, long trimmed) {
    if (trimmed > publishedEverywhere()) {
      throw cluster.stuck(
          "%s has trimmed round %d, which some partition lacks: %s"
              .formatted(machine, trimmed, partitions));
    }
  }

  private void checkPublication(Machine machine, Store store) {
    long round = store.rounds().committed();
    if (round > decided.size()) {
      throw cluster.stuck(
          "%s has published round %d, which is not committed".formatted(machine, round));
    }
    long seq = store.stats().snapshot();
    if (!endsAt(round, seq)) {
      throw cluster.stuck(
          "%s is at seq %d after round %d, and not at %d"
              .formatted(machine, seq, round, seqAfter(round)));
    }
    int partition = store.identity().groupId().partition();
    Progress known = partitions.get(partition);
    // A new cluster's log may lack records of the old one's, and so be shorter.
    if (store.log().committed().compareTo(known.last) > 0) {
      partitions.set(
          partition,
          new Progress(store.log().committed(), round, store.rounds().preparedAttempt()));
      checkPrepared(partition);
    }
  }

  private long publishedEverywhere() {
    return partitions.stream().mapToLong(Progress::round).min().orElseThrow();
  }

  private boolean endsAt(long round, long seq) {
    return seq == seqAfter(round) || (seq == seqAfter(round) + 1 && foundedAfter.contains(seq - 1));
  }

  private long seqAfter(long round) {
    return round == 0 ? 0 : round(round).lastSeq();
  }

  private Round round(long number) {
    return decided.get((int) number - 1);
  }
}
