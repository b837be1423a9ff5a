package tessera.cluster.primary;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LocalNode;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.role.NodeContext;
import tessera.store.id.LogPosition;

/**
 * Whose acknowledgements count, and the only safe way to change that.
 *
 * <p>From the moment a new group is proposed until the coordinator's record is known to hold it,
 * only standbys of both groups count. The record is changed only once a standby of the new group
 * holds everything committed. A primary's first group is the same change, from nobody.
 *
 * <p>It also renews the {@link PrimaryLease}, which during a change takes the standbys of both
 * groups.
 */
final class Standbys {
  private static final Duration AUDIT = Duration.ofSeconds(5);
  private static final Duration RETRY = Duration.ofMillis(50);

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

  private Roster roster;
  private List<Member> listed = List.of();
  private List<Member> proposed = List.of();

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
    this.calledAt = self.now() - RETRY.toNanos();
  }

  /**
   * The standbys that the record is known to list for this primary; none until it has taken over.
   */
  List<Member> listed() {
    return listed;
  }

  LogPosition opening() {
    return opening;
  }

  List<Member> proposed() {
    return proposed;
  }

  boolean counts(Member node) {
    return listed.contains(node) && proposed.contains(node);
  }

  /** Every standby that the record may list, any of which a forced recovery may fence. */
  List<Member> possiblyListed() {
    return sent == null
        ? listed
        : Stream.concat(listed.stream(), proposed.stream()).distinct().toList();
  }

  boolean mustSync(Member node) {
    return listed.contains(node) || proposed.contains(node);
  }

  /** Whether a change may have reached the coordinator, and its outcome is not known yet. */
  boolean isChanging() {
    return sent != null;
  }

  /** Aims for these standbys, unless a change is under way. There can never be none. */
  void propose(List<Member> standbys) {
    if (sent == null) {
      proposed =
          standbys.isEmpty() || Set.copyOf(standbys).equals(Set.copyOf(listed)) ? listed : standbys;
    }
  }

  /** Every attempt starts with a read, so a coordinator that is down leaves no change in doubt. */
  void advance() {
    boolean isUrgent = sent != null || isReady() || (!listed.isEmpty() && !lease.isHeld());
    if (!calling && self.passed(isUrgent ? RETRY : AUDIT, calledAt)) {
      calling = true;
      askedNanos = self.loop().elapsedNanos();
      context.coordination().read(this::onRead);
    }
  }

  void close() {
    closed = true;
  }

  private boolean isReady() {
    LogPosition needed = opening.max(self.store().committed().position());
    return !proposed.equals(listed)
        && !opening.isAfter(self.store().durable())
        && proposed.stream()
            .flatMap(node -> context.children().find(node).stream())
            .anyMatch(child -> !needed.isAfter(child.durable()));
  }

  private void onRead(Optional<Versioned> read) {
    if (closed || read.isEmpty() || !read.get().record().roster().equals(roster)) {
      onOutcome(read);
      return;
    }
    lease.renew(askedNanos);
    if (sent == null && isReady()) {
      Roster next = roster.with(new Group(self.member(), proposed));
      sent = self.reads().newest().mayHavePreviousRelease() ? next : next.underLease();
    }
    if (sent == null) {
      onOutcome(Optional.empty());
    } else {
      context.coordination().compareAndSet(read.get(), sent, this::onOutcome);
    }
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
