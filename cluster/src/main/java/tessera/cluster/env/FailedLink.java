package tessera.cluster.env;

import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.LinkMessage.Ping;
import tessera.cluster.env.LinkMessage.Pong;
import tessera.cluster.group.Member;

/**
 * This node's link to one peer, from a failed connection until a large message has crossed again.
 * It tries the link and the detours with small pings, and follows each that is answered with a
 * large one. So a peer that is dead costs little. A link that flaps must also pass a trial, and
 * keeps its detour meanwhile.
 */
final class FailedLink {
  static final Duration BETWEEN_PINGS = Duration.ofMillis(250);

  /** For how long an answer counts. */
  private static final Duration FRESH = BETWEEN_PINGS.multipliedBy(4);

  private static final Duration FIRST_TRIAL = Duration.ofSeconds(15);
  private static final Duration LONGEST_TRIAL = Duration.ofMinutes(2);

  /** More than a jumbo frame. */
  private static final byte[] LARGE = new byte[10_000];

  private static final byte[] SMALL = {};

  private final LocalNode self;
  private final long failedAtId;

  /** For how long large messages must cross without a gap, before a working detour is given up. */
  private final Duration trial;

  /** When a small ping was last answered by way of each node. */
  private final Map<Member, Long> relayedAt = new LinkedHashMap<>();

  private long directAt = -FRESH.toNanos();
  private long aliveSince;
  private boolean isInUse;
  private @Nullable Member detour;
  private long detourAt = -FRESH.toNanos();
  private long detouredSince;
  private long crossedAt = -FRESH.toNanos();
  private long steadySince;

  FailedLink(LocalNode self, Duration trial) {
    this.self = self;
    this.trial = trial;
    this.failedAtId = self.nextId();
  }

  void noteUse() {
    isInUse = true;
  }

  /** A connection may close with nothing left to say on it, and is then not worth a ping. */
  boolean isInUse() {
    return isInUse;
  }

  void ping(Member peer, Supplier<List<Member>> relays) {
    relayedAt.values().removeIf(at -> !isFresh(at));
    send(peer, null, SMALL);
    if (detour != null && !self.passed(FRESH.dividedBy(2), detourAt)) {
      send(peer, detour, SMALL);
    } else {
      relays.get().forEach(relay -> send(peer, relay, SMALL));
    }
  }

  /** Returns whether the link works again. */
  boolean onPong(Member peer, Pong pong) {
    if (pong.id() < failedAtId) {
      return false;
    }
    Member via = pong.via();
    if (!pong.large()) {
      noteAlive(via);
      send(peer, via, LARGE);
    } else if (via == null) {
      steadySince = isOnTrial() ? steadySince : self.now();
      crossedAt = self.now();
      return !hasWorkingDetour() || !hasNeededDetour() || self.passed(trial, steadySince);
    } else if (via.equals(detour) || !hasWorkingDetour()) {
      detouredSince = detour == null ? self.now() : detouredSince;
      detour = via;
      detourAt = self.now();
    }
    return false;
  }

  /** Whether it works just now, and is not trusted yet. */
  boolean isOnTrial() {
    return isFresh(crossedAt);
  }

  /** A peer that only stood still answers by all ways at once, as does one whose link is back. */
  private boolean hasNeededDetour() {
    return detour != null && self.passed(BETWEEN_PINGS, detouredSince);
  }

  /** The trial, should the link soon fail again. */
  Duration nextTrial() {
    if (trial.isPositive()) {
      return self.passed(trial, steadySince)
          ? Collections.min(List.of(trial.multipliedBy(2), LONGEST_TRIAL))
          : trial;
    }
    return hasNeededDetour() ? FIRST_TRIAL : Duration.ZERO;
  }

  /** Whether not even small messages cross. */
  boolean isCut() {
    return !isFresh(directAt);
  }

  boolean hasWorkingDetour() {
    return isFresh(detourAt);
  }

  Optional<Member> workingDetour() {
    return Optional.ofNullable(detour).filter(_ -> hasWorkingDetour());
  }

  /** A detour that has fallen silent is still no worse than a cut link. */
  Optional<Member> detour() {
    return isCut() ? Optional.ofNullable(detour) : workingDetour();
  }

  /** Whether the peer has answered by some way for all this time, so the link is to blame. */
  boolean isPeerAliveFor(Duration time) {
    return isPeerAlive() && self.passed(time, aliveSince);
  }

  /** The nodes by way of which small messages reach the peer. */
  List<Member> relaysOfSmallMessages() {
    return List.copyOf(relayedAt.keySet());
  }

  private boolean isPeerAlive() {
    return !isCut() || !relayedAt.isEmpty();
  }

  private void noteAlive(@Nullable Member via) {
    if (!isPeerAlive()) {
      aliveSince = self.now();
    }
    if (via == null) {
      directAt = self.now();
    } else {
      relayedAt.put(via, self.now());
    }
  }

  private boolean isFresh(long answeredAt) {
    return !self.passed(FRESH, answeredAt);
  }

  private void send(Member peer, @Nullable Member via, byte[] padding) {
    self.sendVia(via, peer, new Ping(self.nextId(), via, padding));
  }
}
