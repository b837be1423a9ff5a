package tessera.sim.cluster;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.Store;
import tessera.store.id.LogId;

/**
 * Every committed record has been synced by the listed primary and by a listed standby, or two of
 * three: by those very runs of the nodes, and whenever the record or the list changes. A sealed
 * primary commits nothing past its seal.
 */
final class CommittedIsDurable implements Invariant.OfStandings {
  private final Cluster cluster;
  private final OneHistory history;
  private final Map<Long, LogId> syncedByIncarnation = new HashMap<>();
  private LogId checked = LogId.START;

  /** The last that was listed, which a record that is lost or has gone back no longer shows. */
  private Optional<Group> listed = Optional.empty();

  CommittedIsDurable(Cluster cluster, OneHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  static LogId lastSynced(Store store) {
    return store.log().durable().value() == 0
        ? LogId.START
        : new LogId(store.log().epochAt(store.log().durable()), store.log().durable());
  }

  @Override
  public void afterTask(Machine machine) {
    noteSynced(machine);
    if (!history.last().equals(checked)) {
      check();
    }
  }

  @Override
  public void taskInterrupted(Machine machine) {
    noteSynced(machine);
  }

  private void noteSynced(Machine machine) {
    LogId synced = lastSynced(machine.store());
    machine
        .self()
        .ifPresent(
            self ->
                syncedByIncarnation.merge(
                    self.incarnation(), synced, (a, b) -> a.compareTo(b) > 0 ? a : b));
  }

  @Override
  public void afterRoster(Roster roster) {
    if (!roster.isLost()) {
      listed = Optional.ofNullable(roster.group());
    }
    check();
  }

  private void check() {
    checked = history.last();

    if (!checked.equals(LogId.START) && listed.filter(this::hasSynced).isEmpty()) {
      throw cluster.stuck(
          checked
              + " is committed, but not synced by the listed primary and enough listed standbys");
    }
  }

  private boolean hasSynced(Group group) {
    long holders = group.standbys().stream().filter(this::hasSynced).count();
    if (group.standbys().isEmpty()) {
      return hasSynced(group.primary())
          && checked.compareTo(group.seal() == null ? LogId.START : group.seal().last()) <= 0;
    }
    return hasSynced(group.primary()) && holders >= (group.standbys().size() == 3 ? 2 : 1);
  }

  /** A log that ends in a later epoch holds all that was committed, or {@link OneHistory} fails. */
  private boolean hasSynced(Member member) {
    return syncedByIncarnation.getOrDefault(member.incarnation(), LogId.START).compareTo(checked)
        >= 0;
  }
}
