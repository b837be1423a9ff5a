package tessera.sim.chaos;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import tessera.cluster.ReadTerms;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.Token;
import tessera.store.log.Epoch;
import tessera.store.log.LogId;

/** What an operator does for a cluster that cannot have evidence, and what must come of it. */
record ForcedRecovery(Cluster cluster) {
  private static final long SEQ_JUMP = 1L << 40;

  void force(List<Token> acknowledged) {
    Epoch before = cluster.coordinator().roster().epoch();
    try {
      forceThrough(cluster.world().dice().pick(cluster.running()));
    } catch (Refusal refusal) {
      // A node may be damaged or too far behind, or may only now have heard of the last claim.
      if (cluster.coordinator().roster().epoch().isAfter(before)) {
        throw cluster.stuck("a forced recovery failed: " + refusal.detail());
      }
      cluster.runFor(Duration.ofSeconds(1));
      emptyThoseAsideWithBetterLogs();
      forceThrough(
          Collections.max(
              cluster.running(),
              Comparator.comparing(Machine::takesPart).thenComparing(each -> each.store().last())));
    }
    cluster.awaitHealthy();
    Token next = cluster.save("after-recovery").token();
    if (next.seq() < SEQ_JUMP) {
      throw cluster.stuck("seq %d may repeat one that was given up".formatted(next.seq()));
    }
    // Those that were given up may return, with committed records that the cluster no longer has.
    cluster.machines().forEach(Machine::start);
    cluster.awaitHealthy();
    requireVerdicts(acknowledged);
  }

  /** Every earlier token must be honoured, or be reported as lost, alike on every node. */
  private void requireVerdicts(List<Token> acknowledged) {
    for (Token token : acknowledged) {
      boolean kept =
          !cluster.wasGivenUp(token).orElseGet(() -> !isHonoured(cluster.primary(), token));
      cluster.world().coverage().add("writes reported as lost", kept ? 0 : 1);
      for (Machine machine : cluster.machines()) {
        if (machine.isServing() && isHonoured(machine, token) != kept) {
          throw cluster.stuck(
              "%s wrongly %s %s".formatted(machine, kept ? "denies" : "honours", token));
        }
      }
    }
  }

  /** One of the two ways that the refusal offers. A salvage would leave the history's checks. */
  private void emptyThoseAsideWithBetterLogs() {
    List<Machine> sound = cluster.running().stream().filter(Machine::takesPart).toList();
    LogId best =
        sound.stream()
            .map(each -> each.store().last())
            .max(Comparator.naturalOrder())
            .orElse(LogId.START);
    cluster.running().stream()
        .filter(each -> !each.takesPart() && each.wasEverDamaged())
        .filter(
            each ->
                each.store().lastSound().compareTo(best) > 0
                    || each.store().lastSound().equals(LogId.START))
        .forEach(
            each -> {
              each.wipe();
              each.start();
            });
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void forceThrough(Machine machine) {
    cluster.world().note(() -> "*** an operator forces a recovery through " + machine);
    boolean allAreEmpty =
        cluster.running().stream().allMatch(each -> each.store().lastSound().equals(LogId.START));
    Set<String> consent = allAreEmpty ? Set.of("catalogue") : Set.of();
    cluster.await(machine.call(service -> service.forceRecovery(consent)));
  }

  private boolean isHonoured(Machine machine, Token token) {
    try {
      cluster
          .read(machine, new ReadTerms(List.of(token), OptionalLong.empty(), false, Duration.ZERO))
          .close();
      return true;
    } catch (Refusal refusal) {
      if (refusal.code() != Refusal.Code.WRITE_LOST) {
        throw cluster.stuck("%s refuses %s with %s".formatted(machine, token, refusal.code()));
      }
      return false;
    }
  }
}
