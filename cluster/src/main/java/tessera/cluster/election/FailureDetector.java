package tessera.cluster.election;

import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.IntervalTimer;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.env.Timeouts;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.replication.RelayTree;
import tessera.cluster.role.ElectionReason;
import tessera.cluster.role.GroupSize;
import tessera.cluster.role.NodeContext;
import tessera.store.id.Epoch;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/**
 * Watches for a silent primary, and decides whether this node is the one to take over. It claims
 * only if the others agree and evidence can be had, so a node that is merely cut off disturbs
 * nobody. None of this is needed for safety: any node may claim at any time.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final Duration SILENCE = Timeouts.DEFAULT.failover().silence();

  /** Enough silence when the primary's machine has also closed our connection. */
  private static final Duration SILENCE_AFTER_HANG_UP =
      Timeouts.DEFAULT.failover().silenceAfterHangUp();

  /** Nodes outside the group let its members go first. */
  private static final Duration OUTSIDER_DELAY = Duration.ofSeconds(1);

  /** How long a node with a better log is given to take over. */
  private static final Duration DEFERENCE = Duration.ofSeconds(4);

  private static final Duration POLL = Duration.ofMillis(350);
  private static final Duration LONGEST_POLL = Duration.ofSeconds(2);

  /** How long a member gets to answer at its listed address, before it is taken to have moved. */
  private static final Duration MOVED = Duration.ofSeconds(15);

  private static final int CUT_OFF_AFTER = 2;
  private static final int MOST_ASKED = 5;

  private final NodeContext context;
  private final LocalNode self;
  private final IntervalTimer polling;
  private final IntervalTimer rereading;
  private final IntervalTimer calling;
  private final IntervalTimer complaints;
  private final Duration deference;
  private Duration patience = POLL;
  private OptionalLong deferringSince = OptionalLong.empty();
  private long quietSince;
  private long primaryAliveAt;

  /** For each other standby, by name, how many calls in a row it has not answered. */
  private final Map<String, Integer> unansweredCalls = new TreeMap<>();

  /** The roster under which the awaited poll began. */
  private @Nullable Roster askedUnder;

  private boolean busy;
  private boolean closed;

  public FailureDetector(NodeContext context) {
    this.context = context;
    this.self = context.self();
    this.polling = new IntervalTimer(self, Duration.ofMillis(100));
    this.calling = new IntervalTimer(self, LONGEST_POLL);
    this.rereading = new IntervalTimer(self, Duration.ofSeconds(1));
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
    this.deference = DEFERENCE.plus(self.jitter(DEFERENCE));
    this.quietSince = self.now();
    this.primaryAliveAt = quietSince;
  }

  public void tick() {
    if (!isSilent()) {
      deferringSince = OptionalLong.empty();
      patience = POLL;
      quietSince = self.now();
      primaryAliveAt = quietSince;
      callOtherStandbys();
    } else if (!busy && context.coordination().isInTouch() && polling.isDue() && hasHeldBack()) {
      busy = true;
      quietSince = self.now();
      Roster roster = self.roster();
      askedUnder = roster;
      if (GroupSize.mayBeOne(self)) {
        self.directory().callOtherGroups();
      }
      context.poller().ask(whomToAsk(), patience, nodeReports -> polled(roster, nodeReports));
    }
  }

  /** Whether another standby has lately answered. While the primary is silent, polls decide. */
  public boolean hearsTheGroup() {
    return unansweredCalls.isEmpty()
        || unheardStandbys().size() < unansweredCalls.size()
        || isSilent();
  }

  public List<String> unheardStandbys() {
    return unansweredCalls.entrySet().stream()
        .filter(calls -> calls.getValue() >= CUT_OFF_AFTER)
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Standbys have nothing to say to each other until the primary is gone. */
  private void callOtherStandbys() {
    List<Member> standbys = self.roster().standbys();
    if (!standbys.contains(self.member()) || standbys.size() < 2) {
      unansweredCalls.clear();
    } else if (calling.isDue()) {
      List<Member> others = standbys.stream().filter(node -> !node.equals(self.member())).toList();
      context
          .poller()
          .ask(others, LONGEST_POLL, nodeReports -> called(others, nodeReports.keySet()));
    }
  }

  private void called(List<Member> standbys, Set<Member> answered) {
    unansweredCalls.keySet().retainAll(standbys.stream().map(Member::name).toList());
    for (Member standby : standbys) {
      boolean heard = answered.stream().anyMatch(standby::sharesAddressWith);
      unansweredCalls.put(
          standby.name(), heard ? 0 : unansweredCalls.getOrDefault(standby.name(), 0) + 1);
    }
  }

  /** The primary has asked this node to take over. */
  public void succeed() {
    Epoch asked = self.epoch();
    // A standby that stood still may find the request long after the primary has dropped it.
    boolean listed = self.roster().lists(self.name());
    claimIf(
        List.of(),
        roster -> roster.epoch().equals(asked) && (!listed || roster.lists(self.name())));
  }

  public void close() {
    closed = true;
  }

  private Duration silence() {
    boolean hungUp = self.primary().filter(self::isUnreachable).isPresent();
    return hungUp ? SILENCE_AFTER_HANG_UP : SILENCE;
  }

  private boolean isSilent() {
    Duration limit = self.roster().lists(self.name()) ? silence() : silence().plus(OUTSIDER_DELAY);
    return context.freshness().silentNanos() >= limit.toNanos();
  }

  private boolean hasHeldBack() {
    return self.passed(new RelayTree(self).reticence(), quietSince);
  }

  /** The group, and a few others that are not known to be down. */
  private List<Member> whomToAsk() {
    Stream<Member> candidate =
        Optional.ofNullable(self.roster().candidate()).stream()
            .filter(node -> !node.name().equals(self.name()));
    Stream<Member> nearest =
        self.others()
            .sorted(
                Comparator.comparing(
                    node -> !self.roster().lists(node.name()) && self.isUnreachable(node)))
            .limit(MOST_ASKED);
    return Stream.of(nearest, self.displaced(), candidate.map(self::locate))
        .flatMap(nodes -> nodes)
        .distinct()
        .toList();
  }

  private void polled(Roster roster, Map<Member, NodeReport> nodeReports) {
    if (!roster.equals(askedUnder)) {
      return;
    }
    askedUnder = null;
    busy = false;
    if (closed || !roster.equals(self.roster()) || !isSilent()) {
      return;
    }
    long agreedNanos = silence().toNanos() * 2 / 3;
    if (nodeReports.values().stream()
        .anyMatch(nodeReport -> nodeReport.silentNanos() < agreedNanos)) {
      primaryAliveAt = self.now();
      deferringSince = OptionalLong.empty();
      return;
    }
    List<Member> witnesses = NodeReport.witnesses(nodeReports);
    ElectionQuorum quorum = context.weigh(witnesses, nodeReports);
    boolean hasProspect =
        nodeReports.size() > 1
            || (GroupSize.mayBeOne(self) && !self.directory().isIsolatedSince(quietSince));
    if (!quorum.suffices() || !hasProspect) {
      // The links may be slow rather than the nodes away.
      patience = Collections.min(List.of(patience.plus(POLL), LONGEST_POLL));
      if (rereading.isDue()) {
        // Or the group has changed, and the only node that knew is gone.
        context.coordination().read(_ -> startOverIfStandbysChanged(roster));
      }
      if (complaints.isDue()) {
        LOG.warn(
            "No primary; waiting for {}. If a node is gone for good, run `tessera recover`",
            quorum.suffices() ? "a second node" : quorum.waitingFor());
      }
    } else if (!mayRestOnCopies(quorum, nodeReports) && isMyTurn(ofWitnesses(nodeReports))) {
      LOG.info(
          "Taking over: {}, and {} agree",
          roster.primary().map(this::describeSilence).orElse("there is no primary"),
          nodeReports.keySet().stream().map(Member::name).toList());
      claimIf(witnesses, read -> read.equals(roster) && isSilent());
    }
  }

  /** The evidence fell short of a group that is no more, so the links are not to blame. */
  private void startOverIfStandbysChanged(Roster weighed) {
    Roster known = self.roster();
    if (known.epoch().equals(weighed.epoch()) && !known.standbys().equals(weighed.standbys())) {
      patience = POLL;
      if (weighed.equals(askedUnder)) {
        askedUnder = null;
        busy = false;
      }
    }
  }

  /** A copy of a member passes for the member after a restart, while that only stands still. */
  private boolean mayRestOnCopies(ElectionQuorum quorum, Map<Member, NodeReport> nodeReports) {
    return quorum.restsOnRestarted()
        && !self.passed(MOVED, primaryAliveAt)
        && self.displaced()
            .filter(listed -> nodeReports.keySet().stream().noneMatch(listed::sharesAddressWith))
            .anyMatch(listed -> !self.isUnreachable(listed));
  }

  private String describeSilence(Member primary) {
    return "the primary, %s, has been silent for over %d ms%s"
        .formatted(
            primary.name(),
            silence().toMillis(),
            self.isUnreachable(primary) ? " since its connection ended" : "");
  }

  /** This node's own, and those of the nodes whose logs could be adopted. */
  private Map<Member, NodeReport> ofWitnesses(Map<Member, NodeReport> nodeReports) {
    Map<Member, NodeReport> sound = new LinkedHashMap<>(nodeReports);
    sound
        .entrySet()
        .removeIf(
            entry ->
                (entry.getValue().trouble() != null
                        || self.roster()
                            .isOfUnfinishedRecovery(
                                context.coordination().worthOf(entry.getValue()).epoch()))
                    && !entry.getKey().equals(self.member()));
    return sound;
  }

  private boolean isMyTurn(Map<Member, NodeReport> nodeReports) {
    if (self.roster().isOfUnfinishedRecovery(self.store().log().committed().epoch())) {
      return false;
    }

    Comparator<Map.Entry<Member, NodeReport>> fitness =
        Comparator.<Map.Entry<Member, NodeReport>, LogId>comparing(
                entry -> entry.getValue().log().last())
            .thenComparing(entry -> self.roster().lists(entry.getKey().name()))
            .thenComparing(entry -> isInLastPrimarysZone(entry.getKey()))
            .thenComparing(entry -> entry.getKey().name(), Comparator.reverseOrder());
    // All must rank alike, or each would wait for another, and a node of 0.5.0 ranks without this.
    boolean mindsHealth =
        nodeReports.values().stream().allMatch(each -> each.health().pace() != null);
    Optional<Member> fittest =
        nodeReports.entrySet().stream()
            .filter(entry -> entry.getValue().coordinated())
            .max(
                Comparator.<Map.Entry<Member, NodeReport>, Boolean>comparing(
                        entry -> !entry.getValue().shortOfDisk())
                    .thenComparing(entry -> isNearMember(entry.getKey()))
                    .thenComparing(entry -> !(mindsHealth && HealthPolicy.isSlow(entry.getValue())))
                    .thenComparing(fitness))
            .map(Map.Entry::getKey);
    LogPosition bestRetainsAfter =
        Collections.max(nodeReports.entrySet(), fitness).getValue().log().retainedAfter();
    if (bestRetainsAfter.isAfter(self.store().log().committed().position())
        && !hasBestLog(nodeReports)) {
      return false;
    }
    if (deferringSince.isEmpty()) {
      deferringSince = OptionalLong.of(self.now());
    }
    return fittest.equals(Optional.of(self.member()))
        || self.passed(deference, deferringSince.getAsLong());
  }

  /** Such a node adopts a far one's longer log, rather than let the group move there. */
  private boolean isNearMember(Member node) {
    return !self.farZones().isEmpty()
        && !self.isFar(node)
        && self.roster().members().contains(node);
  }

  /** Nodes that have restarted know of no far zone. */
  private boolean isInLastPrimarysZone(Member node) {
    return self.roster().members().stream()
        .limit(1)
        .anyMatch(last -> last.zone().equals(node.zone()));
  }

  private boolean hasBestLog(Map<Member, NodeReport> nodeReports) {
    return nodeReports.values().stream()
        .allMatch(nodeReport -> nodeReport.log().last().compareTo(self.store().log().last()) <= 0);
  }

  private void claimIf(List<Member> present, Predicate<Roster> stillRight) {
    busy = true;
    context
        .coordination()
        .read(
            read -> {
              busy = false;
              if (!closed && read.isPresent() && stillRight.test(read.get().record().roster())) {
                context
                    .transitions()
                    .claim(read.get(), new ElectionReason(/* forced= */ false, present));
              }
            });
  }
}
