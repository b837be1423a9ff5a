package tessera.store.write.copy;

import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.store.context.StoreContext;
import tessera.store.follow.ForcedPromotion;
import tessera.store.id.Epoch;
import tessera.store.id.Lineage;
import tessera.store.id.Ownership;
import tessera.store.id.Succession;
import tessera.store.id.Succession.Rival;
import tessera.store.log.SeqJump;
import tessera.store.manifest.LogTail;

/**
 * Logs the changes of role that a disaster brings. A follower is whole at the end of each of its
 * rounds, so it can take over without hearing anyone.
 */
final class ForcedTurns implements ForcedPromotion {
  private final StoreContext context;
  private final LogTail tail;
  private final long clusterId;
  private final TurnLog turns;

  /** The rivals for whose dropping it is draining. */
  private final Set<Long> dropped = new HashSet<>();

  private long heldSinceNanos;
  private long mayHoldNanos;
  private @Nullable Ownership winner;

  ForcedTurns(StoreContext context, LogTail tail, long clusterId, TurnLog turns) {
    this.context = context;
    this.tail = tail;
    this.clusterId = clusterId;
    this.turns = turns;
    this.mayHoldNanos = context.jobs().nanos();
  }

  @Override
  public void take(long historyId, List<Rival> others) {
    Lineage own = lineage();
    boolean isWhole = own.role() == Lineage.Role.FOLLOWING || own.role() == Lineage.Role.RELAYING;
    if (!isWhole || !turns.isSettled() || !turns.mayLog()) {
      return;
    }
    long timeline = own.timeline() + 1;
    Map<Long, Rival> rivals = new LinkedHashMap<>();
    Stream.concat(others.stream(), own.succession().rivals().stream())
        .filter(rival -> rival.clusterId() != clusterId)
        .forEach(rival -> rivals.putIfAbsent(rival.clusterId(), rival));
    var succession =
        new Succession(
            own.succession().count() + 1,
            timeline,
            own.historyIdOr(clusterId),
            tail.staged().seq(),
            List.copyOf(rivals.values()));
    long offset = offsetTo(SeqJump.forcedAfter(lastTokenEpoch()));
    turns.log(
        new Lineage(
            Lineage.Role.OPEN, historyId, timeline, offset, tail.nextId(), 0, 0, succession));
  }

  @Override
  public void yieldTo(Ownership other) {
    if (lineage().role() != Lineage.Role.DEPOSED && other.displaces(clusterId, lineage())) {
      winner = other;
      advance();
    }
  }

  @Override
  public void dropRival(long rivalId) {
    long now = context.jobs().nanos();
    if (lineage().takesWrites()
        && now - mayHoldNanos >= 0
        && lineage().succession().rivals().stream().anyMatch(it -> it.clusterId() == rivalId)) {
      heldSinceNanos = dropped.isEmpty() ? now : heldSinceNanos;
      dropped.add(rivalId);
      advance();
    }
  }

  boolean holdsWrites() {
    return winner != null || !dropped.isEmpty();
  }

  void advance() {
    if (!holdsWrites() || !turns.isAtWork()) {
      return;
    }
    Lineage own = lineage();
    long now = context.jobs().nanos();
    if (winner != null) {
      if (own.role() == Lineage.Role.DEPOSED || !winner.displaces(clusterId, own)) {
        winner = null;
      } else if (own.takesWrites() ? turns.drain() : turns.mayLog()) {
        depose(own, winner);
      }
    } else if (!own.takesWrites() || now - heldSinceNanos >= PlannedPromotion.HOLD.toNanos()) {
      dropped.clear();
      mayHoldNanos = now + PlannedPromotion.RESPITE.toNanos();
    } else if (turns.drain()) {
      dropRivals(own);
    }
  }

  /** It keeps its own history, with all its seqs, and the sign that another was the owner. */
  private void depose(Lineage own, Ownership by) {
    // A log that has lost its release cannot tell how much it shares with its heir.
    Succession lost =
        by.outranks(clusterId, own)
            ? by.succession()
            : new Succession(own.succession().count(), by.timeline(), by.historyId(), 0, List.of());
    turns.log(
        new Lineage(
            Lineage.Role.DEPOSED,
            own.historyIdOr(clusterId),
            own.timeline() + 1,
            own.follows() ? offsetTo(lastTokenEpoch()) : own.epochOffset(),
            tail.nextId(),
            0,
            own.sourcePartitions(),
            lost));
  }

  private void dropRivals(Lineage own) {
    List<Rival> left =
        own.succession().rivals().stream()
            .filter(rival -> !dropped.contains(rival.clusterId()))
            .toList();
    dropped.clear();
    turns.log(
        new Lineage(
            Lineage.Role.OPEN,
            own.historyId(),
            own.timeline(),
            own.epochOffset(),
            tail.nextId(),
            0,
            0,
            own.succession().withRivals(left)));
  }

  private Epoch lastTokenEpoch() {
    return Collections.max(
        List.of(tail.staged().tokenEpoch(), tail.staged().history().lastRoundEpoch()));
  }

  private long offsetTo(Epoch tokenEpoch) {
    return tokenEpoch.value() - tail.nextId().epoch().value();
  }

  private Lineage lineage() {
    return tail.staged().lineage();
  }
}
