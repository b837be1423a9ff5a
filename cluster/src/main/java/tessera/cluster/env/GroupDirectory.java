package tessera.cluster.env;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.store.id.GroupId;

/**
 * The members and the leader of every group, as far as this node has heard. All of it is a hint,
 * which may cost a lost message when it is old, and on which no promise rests.
 *
 * <p>Members come from the registry, which the node polls anyway. Leaders come from messages alone:
 * the primary and the builders keep asking after each other, and the primary's name goes down each
 * partition's tree with the heartbeats. So only leaders send more as groups are added.
 */
public final class GroupDirectory {
  private static final Duration ASK_LEADER = Duration.ofMillis(200);

  /** How often the other members are asked, in turn, while their leader does not answer. */
  private static final Duration SEARCH = Duration.ofMillis(50);

  /** And while it does, since it may have been deposed without knowing. */
  private static final Duration SECOND_OPINION = Duration.ofSeconds(1);

  /** A node that is not in the registry may only have lost touch with the coordinators. */
  private static final Duration FORGET_AFTER = Duration.ofMinutes(1);

  /** For how long the registry keeps a run that has ended. */
  private static final Duration SESSION = Timeouts.DEFAULT.registry().session();

  private static final int MOST_CALLED = 8;

  private record Sighting(Member member, long at) {}

  private final LocalNode self;
  private final IntervalTimer askingMembers;
  private final Map<String, Sighting> sightingsByName = new TreeMap<>();
  private final Map<GroupId, Leader> leaders = new HashMap<>();
  private final Map<GroupId, Watch> watches = new HashMap<>();
  private volatile Map<GroupId, List<Member>> members = Map.of();
  private Set<Member> registered = Set.of();
  private int turn;
  private long otherGroupAnsweredAt = -1;

  GroupDirectory(LocalNode self) {
    this.self = self;
    this.askingMembers = new IntervalTimer(self, Duration.ofSeconds(1));
  }

  /** The node that orders the cluster's writes, however many partitions it has. */
  public Optional<Member> primary() {
    return leader(self.group().primaryGroup()).map(Leader::member);
  }

  public Optional<Leader> leader(GroupId group) {
    return group.equals(self.group())
        ? self.primary().map(leader -> new Leader(self.epoch(), leader))
        : Optional.ofNullable(leaders.get(group));
  }

  /** The leader of a group that this node does not otherwise ask after. Call it every tick. */
  public Optional<Member> watchLeader(GroupId group) {
    watch(group).tick();
    return leader(group).map(Leader::member);
  }

  /** By name, with those that died a short while ago. Only if partitioned. Any thread. */
  public List<Member> members(GroupId group) {
    return members.getOrDefault(group, List.of());
  }

  public List<Member> allMembers() {
    return sightingsByName.values().stream().map(Sighting::member).toList();
  }

  /** Takes what any message of this cluster shows. */
  public void learnFrom(Envelope envelope) {
    if (!self.group().isPartitioned()) {
      return;
    }
    Member from = envelope.from();
    if (sight(from)) {
      publish();
    }
    Leader named = envelope.leader();
    if (named != null) {
      leaders.merge(
          named.member().group(),
          named,
          (known, heard) -> heard.epoch().isAfter(known.epoch()) ? heard : known);
      if (named.member().equals(from) && named.equals(leaders.get(from.group()))) {
        watch(from.group()).confirmedAt = self.now();
      }
    }
    if (envelope.message() instanceof DirectoryMessage.LeaderReply
        && !from.group().equals(self.group())) {
      otherGroupAnsweredAt = self.now();
    }
    if (envelope.message() instanceof DirectoryMessage.Members(List<Member> told)) {
      told.stream().filter(run -> !sightingsByName.containsKey(run.name())).forEach(this::sight);
      publish();
    }
  }

  /** Asks a few nodes of the other groups for an answer, those of the primary's first. */
  public void callOtherGroups() {
    allMembers().stream()
        .filter(node -> !node.group().equals(self.group()))
        .sorted(
            Comparator.comparing(self.reachability()::isCutFrom)
                .thenComparing(node -> !node.group().ordersWrites()))
        .limit(MOST_CALLED)
        .forEach(node -> self.send(node, new DirectoryMessage.AskLeader()));
  }

  /** Whether there are other groups, and none has answered since this reading of the clock. */
  public boolean isIsolatedSince(long calledAt) {
    return self.group().isPartitioned() && otherGroupAnsweredAt < calledAt;
  }

  public void tick() {
    GroupId own = self.group();
    if (!own.isPartitioned()) {
      return;
    }
    if (registered.isEmpty() && askingMembers.isDue()) {
      List<Member> known = Stream.concat(self.others(), allMembers().stream()).toList();
      if (!known.isEmpty()) {
        self.send(
            known.get(Math.floorMod(turn++, known.size())), new DirectoryMessage.AskMembers());
      }
    }
    if (self.primary().filter(self.member()::equals).isPresent()) {
      List<GroupId> partners =
          own.ordersWrites() ? own.partitionGroups() : List.of(own.primaryGroup());
      partners.forEach(group -> watch(group).tick());
    } else if (!own.ordersWrites() && primary().filter(run -> !self.isUnreachable(run)).isEmpty()) {
      // Its own partition may have no builder from which the news could come.
      watch(own.primaryGroup()).askNextMemberEvery(SECOND_OPINION);
    }
  }

  /** The leader that an envelope to this node should name. */
  Optional<Leader> newsFor(Member to, Message message) {
    GroupId own = self.group();
    if (!own.isPartitioned()) {
      return Optional.empty();
    }
    if (!to.group().equals(own)) {
      return leader(own);
    }
    return message instanceof HeartbeatMessage.ProbeReply && !own.ordersWrites()
        ? leader(own.primaryGroup())
        : Optional.empty();
  }

  int registeredNodes() {
    return registered.size();
  }

  boolean isRegistered(Member run) {
    return registered.contains(run);
  }

  void setRegistry(List<Member> ofAllGroups) {
    if (self.group().isPartitioned()) {
      sightRegistered(ofAllGroups);
    }
    registered = Set.copyOf(ofAllGroups);
  }

  private void sightRegistered(List<Member> ofAllGroups) {
    for (Member run : ofAllGroups) {
      Sighting known = sightingsByName.get(run.name());
      // A later run may have spoken that has not been able to register.
      boolean isSuperseded =
          known != null
              && !known.member.equals(run)
              && isRegistered(run)
              && !self.passed(SESSION, known.at);
      if (!isSuperseded && run.group().partitions() == self.group().partitions()) {
        sight(run);
      }
    }
    sightingsByName.values().removeIf(last -> self.passed(FORGET_AFTER, last.at));
    publish();
  }

  /** Returns whether the run is a new one. */
  private boolean sight(Member run) {
    Sighting before = sightingsByName.put(run.name(), new Sighting(run, self.now()));
    return before == null || !before.member.equals(run);
  }

  private void publish() {
    members =
        allMembers().stream()
            .collect(Collectors.groupingBy(Member::group, Collectors.toUnmodifiableList()));
  }

  private Watch watch(GroupId group) {
    return watches.computeIfAbsent(group, Watch::new);
  }

  /** Keeps asking another group who leads it. */
  private final class Watch {
    private final GroupId group;
    private final IntervalTimer askingLeader = new IntervalTimer(self, ASK_LEADER);
    private long confirmedAt;
    private long askedMemberAt;
    private int next = self.name().hashCode();

    Watch(GroupId group) {
      this.group = group;
    }

    void tick() {
      Optional<Member> leader = leader(group).map(Leader::member);
      if (leader.isPresent() && askingLeader.isDue()) {
        self.send(leader.get(), new DirectoryMessage.AskLeader());
      }
      boolean answers =
          leader.filter(run -> !self.isUnreachable(run)).isPresent()
              && !self.passed(ASK_LEADER.multipliedBy(2), confirmedAt);
      askNextMemberEvery(answers ? SECOND_OPINION : SEARCH);
    }

    void askNextMemberEvery(Duration interval) {
      List<Member> all = members(group);
      if (!all.isEmpty() && self.passed(interval, askedMemberAt)) {
        askedMemberAt = self.now();
        self.send(all.get(Math.floorMod(next++, all.size())), new DirectoryMessage.AskLeader());
      }
    }
  }
}
