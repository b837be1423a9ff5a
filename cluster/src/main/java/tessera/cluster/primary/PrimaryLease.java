package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.Member;
import tessera.cluster.group.MovedMembers;
import tessera.store.env.Loop;

/**
 * Until when no forced recovery can have passed this primary by. Such a recovery changes the
 * record, fences one member of the group, and then waits. So either the record or all the standbys
 * can renew the lease, as of when they were asked. Times are those of the loop's elapsed clock,
 * which also counts a machine's sleep.
 *
 * <p>Only the coordinators can list a standby's later run, so without them it <em>stands in</em>
 * for the listed one. A new process may have an old disk, which has forgotten a fence. So it must
 * hold every lock of the listed run, and first answer while the lease is held: a recovery has a
 * fenced process hold one of those locks until the lease is over.
 */
final class PrimaryLease {
  static final Duration TERM = Timeouts.DEFAULT.lease().term();

  /** How long another node waits for a term to end, since its clock may run faster. */
  static final Duration TERM_AND_MARGIN = TERM.plus(Timeouts.DEFAULT.lease().margin());

  private final Loop loop;

  /** When the newest question was sent that each standby has answered. */
  private final Map<Member, Long> confirmedAsOfNanos = new HashMap<>();

  /** The same, counting each standby's stand-ins too. */
  private final Map<Member, Long> unfencedAsOfNanos = new HashMap<>();

  /** The last run to stand in for each standby. */
  private final Map<Member, Member> standIns = new HashMap<>();

  private long endNanos;

  /** One that is not held yet. */
  PrimaryLease(Loop loop) {
    this.loop = loop;
    this.endNanos = loop.elapsedNanos();
  }

  boolean isHeld() {
    return loop.elapsedNanos() < endNanos;
  }

  void renew(long askedNanos) {
    endNanos = Math.max(endNanos, askedNanos + TERM.toNanos());
  }

  /** Takes the answer of a run, if it is one of {@code all} the standbys or stands in for one. */
  void confirmed(Member run, long askedNanos, List<Member> all) {
    confirmedAsOfNanos.merge(run, askedNanos, Math::max);
    confirmedAsOfNanos.keySet().retainAll(all);
    unfencedAsOfNanos.keySet().retainAll(all);
    standIns.keySet().retainAll(all);
    for (Member standby : all) {
      if (run.sharesProcessWith(standIns.getOrDefault(standby, standby))
          || (run.holdsEveryLockOf(standby) && isHeld())) {
        standIns.put(standby, run);
        unfencedAsOfNanos.merge(standby, askedNanos, Math::max);
      }
    }
  }

  /**
   * Renews as of when {@code all} the standbys had answered. A commit set must have done so with
   * its listed runs, which is what lets {@link MovedMembers} stop a primary.
   */
  void renewBy(List<Member> all, long commitSetAsOfNanos) {
    if (unfencedAsOfNanos.keySet().containsAll(all)) {
      renew(unfencedAsOfNanos.values().stream().reduce(commitSetAsOfNanos, Math::min));
    }
  }

  /** When the newest question was sent that this standby has answered. */
  Optional<Long> confirmedAsOfNanos(Member standby) {
    return Optional.ofNullable(confirmedAsOfNanos.get(standby));
  }
}
