package tessera.sim.chaos;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tessera.cluster.ReadTerms;
import tessera.cluster.group.Member;
import tessera.index.Refusal;
import tessera.sim.cluster.Cluster;
import tessera.sim.cluster.Machine;
import tessera.store.Blob;
import tessera.store.Token;
import tessera.store.log.Epoch;
import tessera.store.log.LogId;

/** What an operator does for a cluster that cannot have evidence, and what must come of it. */
record ForcedRecovery(Cluster cluster) {
  private static final long SEQ_JUMP = 1L << 40;
  private static final Pattern ELSEWHERE = Pattern.compile("send the request to (\\w+)");

  /** A node reads the registry every two seconds, and the answer takes a moment. */
  private static final Duration REGISTRY_AGE = Duration.ofMillis(2_100);

  private static final Pattern SILENT = Pattern.compile("^(.+) must answer ");

  void force(List<Token> acknowledged) {
    forceAsTheRefusalsAdvise();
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

  /** A refusal must have changed nothing, and its advice must fit the world. */
  private void forceAsTheRefusalsAdvise() {
    Epoch before = cluster.coordinator().roster().epoch();
    Machine through = cluster.world().dice().pick(cluster.running());
    Set<String> refusals = new HashSet<>();
    Set<String> off = new HashSet<>();
    while (true) {
      long askedNanos = cluster.world().nanos();
      try {
        forceThrough(through, off);
        return;
      } catch (Refusal refusal) {
        if (cluster.coordinator().roster().epoch().isAfter(before)
            || !refusals.add(kindOf(refusal.detail(), through))) {
          throw cluster.stuck("a forced recovery failed: " + refusal.detail());
        }
        Matcher silent = SILENT.matcher(refusal.detail());
        if (silent.find()) {
          off.addAll(requireReasonToWait(List.of(silent.group(1).split(" and ")), askedNanos));
        } else {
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

  /**
   * Each is a machine that is off. It was registered when the request came, or it is the primary or
   * a standby while both are off. Gives those of the second kind, which the operator must name.
   */
  private List<String> requireReasonToWait(List<String> silent, long askedNanos) {
    List<String> group =
        cluster.coordinator().roster().members().stream().map(Member::name).toList();
    List<String> offInGroup = group.stream().filter(this::isOff).toList();
    List<String> mayCommit =
        offInGroup.size() > 1 && isOff(group.getFirst()) ? offInGroup : List.of();
    if (!silent.containsAll(mayCommit)) {
      throw cluster.stuck(
          "%s may commit, but only %s are called silent".formatted(mayCommit, silent));
    }
    for (String name : silent) {
      boolean registered =
          cluster.coordinator().wasRegistered(name, askedNanos - REGISTRY_AGE.toNanos());
      if (!isOff(name) || !(registered || mayCommit.contains(name))) {
        throw cluster.stuck(name + " is up, plainly stopped or long gone, but is called silent");
      }
      cluster.world().coverage().count("recoveries refused for a silent machine");
    }
    return mayCommit;
  }

  private boolean isOff(String name) {
    return !cluster.machine(name).isUp() && !cluster.network().refuses(name);
  }

  /** That node has the best log, and it is damaged, or the asked one is damaged or behind. */
  private Machine requireReasonToSend(Machine asked, Machine named, String advice) {
    LogId end = named.store().soundEnd().last();
    boolean isBest =
        cluster.running().stream()
            .allMatch(each -> each.store().soundEnd().last().compareTo(end) <= 0);
    boolean isBehind = named.store().retainedAfter().isAfter(asked.store().committed().position());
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
    } else if (advice.startsWith("no node that runs has a sound copy of ")) {
      giveUpDamagedLog(asked, advice);
    } else {
      // That includes one which blames a takeover: none has begun, since the epoch is as it was.
      throw cluster.stuck("a forced recovery was refused: " + advice);
    }
    return asked;
  }

  /** In place of a salvage, of which the checks of the history know nothing. */
  private void giveUpDamagedLog(Machine damaged, String advice) {
    List<Blob> lost = new LostPieces(cluster).of(damaged);
    if (!damaged.wasEverDamaged()
        || lost.isEmpty()
        || !lost.stream().map(Blob::name).allMatch(advice::contains)) {
      throw cluster.stuck("%s has lost %s, but says: %s".formatted(damaged, lost, advice));
    }
    cluster.world().coverage().count("damaged logs given up");
    damaged.wipe();
    damaged.start();
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void forceThrough(Machine machine, Set<String> off) {
    cluster.world().note(() -> "*** an operator forces a recovery through " + machine);
    boolean allAreEmpty =
        cluster.running().stream()
            .allMatch(each -> each.store().soundEnd().last().equals(LogId.START));
    Set<String> consent = new HashSet<>(off);
    if (allAreEmpty) {
      consent.add("catalogue");
    }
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
