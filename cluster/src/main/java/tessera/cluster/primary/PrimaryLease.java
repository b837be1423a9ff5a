package tessera.cluster.primary;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import tessera.cluster.group.Member;
import tessera.store.env.Loop;

/**
 * Until when no forced recovery can have passed this primary by. Such a recovery changes the
 * record, fences one member of the group, and then waits. So either the record or all the standbys
 * can renew the lease, as of when they were asked. Times are those of the loop's elapsed clock,
 * which also counts a machine's sleep.
 *
 * <p>A later run of a standby may have an old disk, which has forgotten a fence. So it stands in
 * only if it first answers while the lease is held: a recovery keeps its fenced process in that
 * place until the lease is over.
 */
final class PrimaryLease {
  static final Duration TERM = Duration.ofSeconds(30);

  /** How long another node waits for a term to end, since its clock may run faster. */
  static final Duration TERM_AND_MARGIN = TERM.plusSeconds(3);

  private final Loop loop;

  /** When the newest question was sent that each standby has answered. */
  private final Map<Member, Long> confirmedAsOfNanos = new HashMap<>();

  /** The same, counting each standby's stand-ins too. */
  private final Map<Member, Long> renewedAsOfNanos = new HashMap<>();

  /** By listed standby. */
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

  /** Takes one standby's answer, and renews once {@code all} of them have answered. */
  void confirmed(Member standby, long askedNanos, List<Member> all) {
    confirmedAsOfNanos.merge(standby, askedNanos, Math::max);
    confirmedAsOfNanos.keySet().retainAll(all);
    renewFor(standby, askedNanos, all);
  }

  /** Takes the answer of a run that is not listed. It rules out no takeover. */
  void confirmedByLaterRun(Member run, long askedNanos, List<Member> all) {
    standIns.keySet().retainAll(all);
    for (Member standby : all) {
      if (run.holdsPlaceOf(standby) && (isHeld() || run.equals(standIns.get(standby)))) {
        standIns.put(standby, run);
        renewFor(standby, askedNanos, all);
      }
    }
  }

  private void renewFor(Member standby, long askedNanos, List<Member> all) {
    renewedAsOfNanos.merge(standby, askedNanos, Math::max);
    renewedAsOfNanos.keySet().retainAll(all);
    if (renewedAsOfNanos.keySet().containsAll(all)) {
      renewedAsOfNanos.values().stream().min(Long::compare).ifPresent(this::renew);
    }
  }

  /** When the newest question was sent that this standby has answered. */
  Optional<Long> confirmedAsOfNanos(Member standby) {
    return Optional.ofNullable(confirmedAsOfNanos.get(standby));
  }
}
