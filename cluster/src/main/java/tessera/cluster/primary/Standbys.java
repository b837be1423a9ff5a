package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.replication.Child;
import tessera.cluster.role.GroupSize;
import tessera.cluster.role.NodeContext;
import tessera.store.Store;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * Whose acknowledgements count, and the only safe way to change that.
 *
 * <p>The record is changed only once a commit set of the new group holds everything committed. From
 * then until the outcome is known, commits and vouches need a commit set of each group. A primary's
 * first group is the same change, from nobody.
 *
 * <p>It also renews the {@link PrimaryLease}, which during a change takes the standbys of both
 * groups.
 */
final class Standbys {
  private static final Duration AUDIT = Timeouts.DEFAULT.lease().renewal();
  private static final Duration RETRY = Duration.ofMillis(50);

  /** How long a new primary looks for a standby, before it may list itself alone. */
  private static final Duration ALONE = Duration.ofSeconds(1);

  /** What comes of a change. */
  interface Listener {
    void listed(Roster roster);

    void deposed();
  }

  private final NodeContext context;
  private final LocalNode self;
  private final Listener listener;
  private final PrimaryLease lease;

  /** The last of the records that opened the epoch. */
  private final LogPosition opening;

  private final long openedAt;
  private Roster roster;
  private @Nullable Group listed;
  private @Nullable Group proposed;

  /** The commit point when the proposal was made. */
  private LogPosition proposedAt = LogPosition.START;

  /** A change that may have reached the coordinator. It can no longer be withdrawn. */
  private @Nullable Roster sent;

  private boolean calling;
  private long calledAt;

  /** When the call that is under way began, on the lease's clock. */
  private long askedNanos;

  private boolean closed;

  Standbys(
      NodeContext context,
      Roster claim,
      LogPosition opening,
      PrimaryLease lease,
      Listener listener) {
    this.context = context;
    this.self = context.self();
    this.roster = claim;
    this.opening = opening;
    this.lease = lease;
    this.listener = listener;
    this.openedAt = self.now();
    this.calledAt = openedAt - RETRY.toNanos();
  }

  /** Whether the record is known to list a group of this primary's. */
  boolean hasTakenOver() {
    return listed != null;
  }

  /** The standbys of that group. */
  List<Member> listed() {
    return standbysOf(listed);
  }

  LogPosition opening() {
    return opening;
  }

  List<Member> proposed() {
    return standbysOf(proposed);
  }

  /** Whether the node is a standby, and is to remain one. */
  boolean counts(Member node) {
    return listed().contains(node) && proposed().contains(node);
  }

  /**
   * The greatest value that enough standbys for a commit have reached.
   *
   * <p>A proposed group would never get level with a commit point that runs ahead of it. So commits
   * wait for it too, but only once it has synced what it had, which may take a new standby long.
   */
  <T extends Comparable<T>> Optional<T> reached(Function<Child, T> progress) {
    boolean isJoint = sent != null || (isProposing() && proposedHolds(proposedAt));
    return reached(isJoint, node -> context.children().find(node).map(progress));
  }

  private <T extends Comparable<T>> Optional<T> reached(
      boolean isJoint, Function<Member, Optional<T>> progress) {
    if (listed == null || proposed == null) {
      return Optional.empty();
    }
    Optional<T> ofOld = listed.reached(progress);
    Optional<T> ofNew = isJoint ? proposed.reached(progress) : ofOld;
    return ofOld.flatMap(old -> ofNew.map(next -> old.compareTo(next) < 0 ? old : next));
  }

  /** Whether enough standbys to rule out a takeover have answered a question sent then or later. */
  boolean haveConfirmed(long askedNanos) {
    return confirmedAsOfNanos().filter(asOf -> asOf >= askedNanos).isPresent();
  }

  /** When the newest question was sent that so many have answered. */
  Optional<Long> confirmedAsOfNanos() {
    return reached(sent != null, lease::confirmedAsOfNanos);
  }

  /** Every standby that the record may list, any of which a forced recovery may fence. */
  List<Member> possiblyListed() {
    return sent == null
        ? listed()
        : Stream.concat(listed().stream(), proposed().stream()).distinct().toList();
  }

  boolean mustSync(Member node) {
    return listed().contains(node) || proposed().contains(node);
  }

  /** Whether a change may have reached the coordinator, and its outcome is not known yet. */
  boolean isChanging() {
    return sent != null;
  }

  /** Aims for these standbys, unless a change is under way. The last is never dropped. */
  void propose(List<Member> standbys) {
    if (sent != null) {
      return;
    }
    if (listed == null
        && standbys.isEmpty()
        && self.passed(ALONE, openedAt)
        && GroupSize.mayBeOne(self)) {
      List<Member> former =
          roster.witnesses().stream().filter(node -> !node.name().equals(self.name())).toList();
      proposed =
          new Group(
              self.member(), List.of(), new Group.Seal(new LogId(roster.epoch(), opening), former));
    } else if (standbys.isEmpty() || Set.copyOf(standbys).equals(Set.copyOf(listed()))) {
      proposed = listed;
    } else if (!standbys.equals(proposed())) {
      proposed = new Group(self.member(), standbys);
      proposedAt = self.store().log().committed().position();
    }
  }

  /** Every attempt starts with a read, so a coordinator that is down leaves no change in doubt. */
  void advance() {
    boolean isUrgent = sent != null || isReady() || (hasTakenOver() && !lease.isHeld());
    if (!calling && self.passed(isUrgent ? RETRY : AUDIT, calledAt)) {
      calling = true;
      askedNanos = self.loop().elapsedNanos();
      context.coordination().read(this::onRead);
    }
  }

  void close() {
    closed = true;
  }

  /** What a group must have synced before it is listed. */
  private LogPosition needed() {
    return opening.max(self.store().log().committed().position());
  }

  private boolean isReady() {
    return isProposing()
        && !opening.isAfter(self.store().log().durable())
        && (proposed().isEmpty() || proposedHolds(needed()));
  }

  private boolean isProposing() {
    return !Objects.equals(proposed, listed);
  }

  private boolean proposedHolds(LogPosition position) {
    return proposed != null
        && proposed
            .reached(node -> context.children().find(node).map(Child::durable))
            .filter(durable -> !position.isAfter(durable))
            .isPresent();
  }

  private static List<Member> standbysOf(@Nullable Group group) {
    return group == null ? List.of() : group.standbys();
  }

  private void onRead(Optional<Versioned> read) {
    if (closed || read.isEmpty() || !read.get().record().roster().equals(roster)) {
      onOutcome(read);
      return;
    }
    lease.renew(askedNanos);
    if (sent == null && isReady()) {
      LogId synced = new LogId(roster.epoch(), needed());
      sent = roster.with(Objects.requireNonNull(proposed)).underLease().holding(synced);
    }
    if (sent == null) {
      onOutcome(Optional.empty());
    } else {
      send(read.get(), sent);
    }
  }

  /**
   * If the record is lost, only this node can tell the old group that there may be a later one. So
   * its disk must know of a change before the coordinators do. Of the first, its claim tells.
   */
  private void send(Versioned record, Roster next) {
    Store store = self.store();
    if (!hasTakenOver() || store.identity().proposedRevision() >= next.revision()) {
      context.coordination().compareAndSet(record, next, this::onOutcome);
      return;
    }
    store
        .identity()
        .noteProposal(
            next.revision(),
            isNoted -> {
              if (isNoted && !closed) {
                send(record, next);
              } else {
                onOutcome(Optional.empty());
              }
            });
  }

  private void onOutcome(Optional<Versioned> outcome) {
    calling = false;
    calledAt = self.now();
    if (closed || outcome.isEmpty()) {
      return;
    }
    Roster found = outcome.get().record().roster();
    if (!found.equals(sent)) {
      listener.deposed();
      return;
    }
    lease.renew(askedNanos);
    // An answer that took a whole term to come is as good as none.
    if (lease.isHeld()) {
      roster = found;
      listed = proposed;
      sent = null;
      listener.listed(roster);
    }
  }
}
