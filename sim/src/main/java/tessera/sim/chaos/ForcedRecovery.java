package tessera.sim.chaos;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tessera.cluster.api.ReadConsistency;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.index.Refusal;
import tessera.sim.client.Clients;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.Token;
import tessera.store.part.Blob;
import tessera.store.write.WriteOutcome.Saved;

/**
 * What an operator does for a cluster that cannot have evidence, and what must come of it.
 *
 * @param cutOff machines that are up behind a cut, which ends only after the recovery
 */
record ForcedRecovery(Cluster cluster, List<Machine> cutOff) {
  private static final long SEQ_JUMP = 1L << 40;
  private static final String NO_COPY = "no node that runs has a sound copy of ";
  private static final Pattern ELSEWHERE = Pattern.compile("send the request to (\\w+)");

  private static final Pattern SILENT = Pattern.compile("^(.+) must answer ");

  void force(Clients clients) {
    long clusterId = cluster.coordinator().current().record().clusterId();
    // A batch that is repeated later gets a token of the old epoch from the new primary.
    var ofTheOldGroup = new CompletableFuture<List<Token>>();
    cluster
        .coordinator()
        .observe(
            roster ->
                roster.primary().ifPresent(_ -> ofTheOldGroup.complete(clients.acknowledged())));
    forceAsTheRefusalsAdvise();
    if (!cutOff.isEmpty()) {
      cutOff.forEach(Machine::resume);
      if (!cluster.isLeftBehind(cutOff.getFirst())
          && cluster.await(cluster.put(cutOff.getFirst(), "behind-the-cut")) instanceof Saved) {
        throw cluster.stuck("a primary that was passed has acknowledged a write");
      }
      cluster.heal();
    }
    cluster.awaitHealthy();
    Token next = cluster.save("after-recovery").token();
    if (next.clusterId() == clusterId && next.seq() < SEQ_JUMP) {
      throw cluster.stuck("seq %d may repeat one that was given up".formatted(next.seq()));
    }
    // Those that were given up may return, with committed records that the cluster no longer has.
    cluster.machines().forEach(Machine::start);
    cluster.awaitHealthy();
    requireVerdicts(ofTheOldGroup.resultNow());
  }

  /** Every earlier token must be honoured, or be reported as lost, alike on every node. */
  private void requireVerdicts(List<Token> acknowledged) {
    for (Token token : acknowledged) {
      boolean kept =
          !cluster.wasGivenUp(token).orElseGet(() -> !isHonoured(cluster.primary(), token));
      cluster.world().coverage().add("writes reported as lost", kept ? 0 : 1);
      for (Machine machine : cluster.machines()) {
        if (machine.isServing()
            && !cluster.isLeftBehind(machine)
            && isHonoured(machine, token) != kept) {
          throw cluster.stuck(
              "%s wrongly %s %s".formatted(machine, kept ? "denies" : "honours", token));
        }
      }
    }
  }

  /** A refusal must have changed nothing, and its advice must fit the world. */
  private void forceAsTheRefusalsAdvise() {
    Epoch before = cluster.coordinator().roster().epoch();
    Machine through = cluster.world().dice().pick(reachable());
    Set<String> refusals = new HashSet<>();
    Set<String> off = new HashSet<>();
    boolean hasReplacedADisk = false;
    if (cluster.world().dice().chance(0.5)) {
      cutOff.forEach(each -> off.add(each.name()));
    }
    while (true) {
      boolean knewOfNoDamage = through.takesPart();
      try {
        forceThrough(through, off);
        return;
      } catch (Refusal refusal) {
        if (hasReplacedADisk && refusal.detail().contains("is not waiting")) {
          // It waited only for what that disk might hold. Seq must jump all the same.
          return;
        }
        if (knewOfNoDamage && !through.takesPart() && refusal.detail().startsWith(NO_COPY)) {
          // Damage that shows only after the claim ends the recovery. Its advice must still work.
          before = cluster.coordinator().roster().epoch();
        }
        if (cluster.coordinator().roster().epoch().isAfter(before)
            || !refusals.add(kindOf(refusal.detail(), through))) {
          throw cluster.stuck("a forced recovery failed: " + refusal.detail());
        }
        if (refusal.detail().contains("--new-cluster")) {
          requireReasonForANewCluster(refusal.detail());
          foundCluster(through);
          return;
        }
        Matcher silent = SILENT.matcher(refusal.detail());
        if (silent.find()) {
          off.addAll(requireReasonToWait(List.of(silent.group(1).split(" and "))));
        } else {
          hasReplacedADisk |= refusal.detail().startsWith(NO_COPY);
          through = follow(refusal.detail(), through);
        }
        cluster.runFor(Duration.ofSeconds(1));
      }
    }
  }

  /** Silence excuses one refusal in all, and any other text one from a node. */
  private static String kindOf(String advice, Machine asked) {
    return SILENT.matcher(advice).find() ? "silence" : asked + ": " + advice;
  }

  /** Each is a machine that is off or cut off, and the operator must name all that are off. */
  private List<String> requireReasonToWait(List<String> silent) {
    for (String name : silent) {
      if (!isOff(name) && !cutOff.contains(cluster.machine(name))) {
        throw cluster.stuck(name + " is up or plainly stopped, but is called silent");
      }
      cluster.world().coverage().count("recoveries refused for a silent machine");
    }
    for (Member listed : cluster.coordinator().roster().members()) {
      if (isOff(listed.name()) && !silent.contains(listed.name())) {
        throw cluster.stuck(
            "%s may only be paused, but just %s are called silent"
                .formatted(listed.name(), silent));
      }
    }
    return silent;
  }

  /** The record is lost, or too few of its members are within reach to stop its primary. */
  private void requireReasonForANewCluster(String advice) {
    var model = new FaultModel(cluster);
    Roster roster = cluster.coordinator().roster();
    List<Member> present =
        roster.witnesses().stream()
            .filter(listed -> !cutOff.contains(cluster.machine(listed)))
            .filter(model::runsWithItsDisk)
            .filter(listed -> !cluster.machine(listed).hasMovedSince(listed))
            .toList();
    if (!present.isEmpty()
        && (Boolean.TRUE.equals(roster.leased())
            || present.contains(roster.members().getFirst())
            || present.containsAll(roster.standbys()))) {
      throw cluster.stuck("the primary could be stopped, but a node says: " + advice);
    }
    cluster.world().coverage().count("recoveries that need a new cluster");
  }

  /** Damaged logs are given up first, since the checks of the history know nothing of a salvage. */
  private void foundCluster(Machine through) {
    for (Machine machine : reachable()) {
      if (!machine.takesPart()) {
        replaceDisk(machine);
      }
    }
    cluster.world().note(() -> "*** an operator founds a new cluster through " + through);
    Set<String> names = reachable().stream().map(Machine::name).collect(Collectors.toSet());
    Set<String> consent = consent(Set.of());
    cluster.await(through.call(service -> service.foundCluster(names, consent)));
    // The later checks pass over a node that is left behind.
    cluster.await(
        "every named node joins the new cluster",
        () -> reachable().stream().noneMatch(cluster::isLeftBehind));
  }

  private List<Machine> reachable() {
    return cluster.running().stream().filter(each -> !cutOff.contains(each)).toList();
  }

  private boolean isOff(String name) {
    return !cluster.machine(name).isUp() && !cluster.network().refuses(name);
  }

  /** That node has the best log, and it is damaged, or the asked one is damaged or behind. */
  private Machine requireReasonToSend(Machine asked, Machine named, String advice) {
    LogId end = named.store().recovery().validEnd().last();
    boolean isBest =
        reachable().stream()
            .allMatch(each -> each.store().recovery().validEnd().last().compareTo(end) <= 0);
    boolean isBehind =
        named.store().log().retainedAfter().isAfter(asked.store().log().committed().position());
    if (!isBest || (named.takesPart() && asked.takesPart() && !isBehind)) {
      throw cluster.stuck("%s wrongly says: %s".formatted(asked, advice));
    }
    return named;
  }

  /** Does as a refusal says, and gives the node to ask next. */
  private Machine follow(String advice, Machine asked) {
    Matcher elsewhere = ELSEWHERE.matcher(advice);
    if (elsewhere.find()) {
      return requireReasonToSend(asked, cluster.machine(elsewhere.group(1)), advice);
    } else if (advice.startsWith(NO_COPY)) {
      giveUpDamagedLog(asked, advice);
    } else {
      // That includes one which blames a takeover: none has begun, since the epoch is as it was.
      throw cluster.stuck("a forced recovery was refused: " + advice);
    }
    return asked;
  }

  /** In place of a salvage, of which the checks of the history know nothing. */
  private void giveUpDamagedLog(Machine damaged, String advice) {
    List<Blob> lost = new LostPieces(cluster, cutOff).of(damaged);
    if (!damaged.wasEverDamaged()
        || lost.isEmpty()
        || !lost.stream().map(Blob::name).allMatch(advice::contains)) {
      throw cluster.stuck("%s has lost %s, but says: %s".formatted(damaged, lost, advice));
    }
    cluster.world().coverage().count("damaged logs given up");
    replaceDisk(damaged);
  }

  private void replaceDisk(Machine machine) {
    machine.wipe();
    machine.start();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void forceThrough(Machine machine, Set<String> off) {
    cluster.world().note(() -> "*** an operator forces a recovery through " + machine);
    Set<String> consent = consent(off);
    cluster.await(machine.call(service -> service.forceRecovery(consent)));
  }

  private Set<String> consent(Set<String> off) {
    boolean allAreEmpty =
        reachable().stream()
            .allMatch(each -> each.store().recovery().validEnd().last().equals(LogId.START));
    Set<String> consent = new HashSet<>(off);
    if (allAreEmpty) {
      consent.add("catalogue");
    }
    return consent;
  }

  private boolean isHonoured(Machine machine, Token token) {
    try {
      cluster
          .read(
              machine,
              new ReadConsistency(List.of(token), OptionalLong.empty(), false, Duration.ZERO))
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
