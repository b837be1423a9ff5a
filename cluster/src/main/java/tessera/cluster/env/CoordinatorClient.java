package tessera.cluster.env;

import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Role;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.ElectionQuorum;
import tessera.cluster.group.Member;
import tessera.cluster.group.MovedMembers;
import tessera.cluster.group.Roster;
import tessera.store.config.Config;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * A node's dealings with the coordinator: joining, keeping the registry current, and reading a
 * record that is never older than what the node already knows.
 */
public final class CoordinatorClient {
  private static final Logger LOG = LoggerFactory.getLogger(CoordinatorClient.class);
  private static final Duration POLL = Timeouts.DEFAULT.registry().poll();
  private static final Duration EAGER_POLL = Duration.ofMillis(250);

  /** Eager polls are spaced so that all the nodes together make no more than 100 a second. */
  private static final Duration EAGER_POLL_PER_NODE = Duration.ofMillis(10);

  private static final Duration OUT_OF_TOUCH = Duration.ofSeconds(5);
  private static final Duration ASK_GROUP = Duration.ofSeconds(2);

  /** A primary whose lag is less than this has vouched since the record was found lost. */
  private static final Duration BEFORE_ASKING = Duration.ofSeconds(1);

  /** Stands where the names of nodes would, when no node's return can help. */
  private static final String OPERATOR = "tessera recover --new-cluster";

  private final LocalNode self;
  private final Coordinator coordinator;
  private final NodePoller poller;
  private final NodePlacer placer;
  private final IntervalTimer complaints;
  private final IntervalTimer doubts;
  private boolean joined;
  private boolean hasRegistry;
  private boolean polling;
  private boolean reading;
  private boolean lost;

  /** A roster whose primary has said that it has proposed a later one. */
  private @Nullable Roster mayBeReplaced;

  private MovedMembers moved = MovedMembers.NONE;
  private long polledAt = -POLL.toNanos();
  private long reachedAt;

  public CoordinatorClient(LocalNode self, Coordinator coordinator, NodePoller poller) {
    this.poller = poller;
    this.placer = new NodePlacer(self, coordinator);
    this.doubts = new IntervalTimer(self, EAGER_POLL);
    this.self = self;
    this.coordinator = coordinator;
    this.complaints = new IntervalTimer(self, Duration.ofSeconds(10));
  }

  /** Polls, more often while the node is {@code adrift} and needs to find the others. */
  public void tick(boolean adrift) {
    if (joined && self.source().wantsTheRecord()) {
      coordinator.glance(
          self.store().identity().clusterId(),
          self.group().primaryGroup(),
          read ->
              read.map(Versioned::record)
                  .filter(this::isOfThisCluster)
                  .ifPresent(self.source()::learn));
    }
    if (polling || !self.passed(adrift ? eagerInterval() : POLL, polledAt)) {
      return;
    }
    polling = true;
    polledAt = self.now();
    if (joined) {
      coordinator.members(endingPoll(this::registryRead));
      if (lost) {
        glance();
      }
    } else {
      findOwnRecord(endingPoll(this::join));
    }
  }

  private <T> Consumer<T> endingPoll(Consumer<T> then) {
    return answer -> {
      polling = false;
      then.accept(answer);
    };
  }

  /** If the node is out of touch, does at once what its next polls would. That too may fail. */
  public void tryToGetInTouch(Runnable done) {
    if (isInTouch()) {
      done.run();
    } else if (joined) {
      readRegistry(done);
    } else {
      findOwnRecord(
          read -> {
            join(read);
            if (joined) {
              readRegistry(done);
            } else {
              done.run();
            }
          });
    }
  }

  private void readRegistry(Runnable done) {
    coordinator.members(
        members -> {
          registryRead(members);
          done.run();
        });
  }

  /** Not before the registry has been read: a takeover may have to ask every node in it. */
  public boolean isInTouch() {
    return hasRegistry && !self.passed(OUT_OF_TOUCH, reachedAt);
  }

  /** For what only operators ask. The record is to be read and changed through this class. */
  public Coordinator coordinator() {
    return coordinator;
  }

  /** {@link Coordinator#sightings}, of this node's own group. */
  public void sightings(Set<String> except, Consumer<Optional<List<Sighting>>> done) {
    Predicate<Sighting> isOwn = sighting -> sighting.member().group().equals(self.group());
    Set<String> unread = new HashSet<>(except);
    self.directory().allMembers().stream()
        .filter(node -> !node.group().equals(self.group()))
        .forEach(node -> unread.add(node.name()));
    coordinator.sightings(
        unread, found -> done.accept(found.map(all -> all.stream().filter(isOwn).toList())));
  }

  /** Reads these groups' rosters, and learns nothing from them. Empty if any read failed. */
  public void readRosters(List<GroupId> groups, Consumer<Optional<Map<GroupId, Roster>>> done) {
    readRosters(groups, new LinkedHashMap<>(), done);
  }

  /** One by one, since each read opens sessions of its own. */
  private void readRosters(
      List<GroupId> groups,
      Map<GroupId, Roster> found,
      Consumer<Optional<Map<GroupId, Roster>>> done) {
    if (found.size() == groups.size()) {
      done.accept(Optional.of(found));
      return;
    }
    GroupId next = groups.get(found.size());
    coordinator.read(
        self.store().identity().clusterId(),
        next,
        read -> {
          if (read.isPresent() && isOfThisCluster(read.get().record())) {
            found.put(next, read.get().record().roster());
            readRosters(groups, found, done);
          } else {
            done.accept(Optional.empty());
          }
        });
  }

  /** Whether the record was last found to stand in for one that was lost. */
  public boolean isLost() {
    return lost;
  }

  /**
   * What a node's log is worth to a forced recovery, which is what a fence would leave of it. An
   * earlier recovery that failed adds nothing to it.
   */
  public LogId worthOf(NodeReport nodeReport) {
    LogId last = nodeReport.log().last();
    return self.roster().isOfUnfinishedRecovery(last.epoch()) ? nodeReport.beforeOpening() : last;
  }

  /** Registers the node's present incarnation. */
  public void register() {
    if (joined) {
      coordinator.register(self.member());
    }
  }

  /**
   * Whether to heed a node that is in this epoch. An earlier release's restore kept the cluster's
   * id, so a leap may be another history's. It is believed only from the coordinators, and from the
   * very process whose claim this node is under: that claims again if its evidence is in doubt.
   */
  public boolean believes(Member from, Epoch heard) {
    boolean doubtful =
        heard.leapsFrom(self.epoch()) && !lost && !from.equals(self.roster().candidate());
    if (doubtful) {
      doubt();
    }
    return !doubtful;
  }

  /** Looks at the record, unless it just has, since that may not be what this node thinks. */
  public void doubt() {
    if (joined && doubts.isDue()) {
      glance();
      glanceAtPrimarysRecord();
    }
  }

  /** A partition's own record stays as it is when a new cluster is founded. */
  private void glanceAtPrimarysRecord() {
    if (!self.group().ordersWrites()) {
      coordinator.glance(
          self.store().identity().clusterId(),
          self.group().primaryGroup(),
          read ->
              read.map(Versioned::record)
                  .filter(record -> record.clusterId() != self.store().identity().clusterId())
                  .ifPresent(this::meet));
    }
  }

  /** A node that may have to move is shown its own group's record in the other cluster. */
  private void meet(ClusterRecord other) {
    if (other.group().equals(self.group())
        || other.group().partitions() != self.group().partitions()) {
      self.metOtherCluster(other);
    } else {
      coordinator.glance(
          other.clusterId(),
          self.group(),
          read -> read.map(Versioned::record).ifPresent(self::metOtherCluster));
    }
  }

  private void glance() {
    Epoch promised = self.epoch();
    coordinator.glance(
        self.store().identity().clusterId(),
        self.group(),
        read -> read.filter(found -> isOurs(found, promised)).ifPresent(this::learn));
  }

  /** What an operator has last said of them, in a recovery on this node. */
  public MovedMembers moved() {
    return moved;
  }

  public void setMoved(MovedMembers next) {
    moved = next;
  }

  /** Whether a takeover can be had, under the newest known roster, if these nodes answer. */
  public ElectionQuorum weigh(Collection<Member> answered) {
    return lost
        ? ofBeingNewest(answered).orElseGet(() -> ElectionQuorum.lacking(List.of(OPERATOR)))
        : new ElectionQuorum(self.roster(), answered);
  }

  /** A forced recovery by 0.3.0 fences no member, so under its formats the group cannot know. */
  private Optional<ElectionQuorum> ofBeingNewest(Collection<Member> answered) {
    return self.store()
        .config()
        .filter(config -> config.formats().log() > Formats.THIRD_LOG)
        .filter(_ -> !known().equals(mayBeReplaced))
        .flatMap(_ -> ElectionQuorum.ofBeingNewest(known(), moved.credit(answered)));
  }

  /**
   * Reads the record and learns its roster. One that is older than what this node knew beforehand
   * was rolled back, and is marked as lost. A lost one is written again only if the group shows
   * that what this node knows is the newest. The read then gives nothing.
   */
  public void read(Consumer<Optional<Versioned>> done) {
    Roster known = known();
    coordinator.read(
        self.store().identity().clusterId(),
        self.group(),
        read -> {
          Optional<Versioned> ours = read.filter(found -> isOurs(found, known.epoch()));
          if (ours.isPresent() && ours.get().record().mayStandInForALostOne()) {
            markLost(ours.get(), "was made by the `init` of a release before 0.3.0", done);
          } else if (ours.isPresent()
              && ours.get()
                  .record()
                  .wasRewrittenByAnOldNode(
                      ours.get().version(), self.store().config().map(Config::formats))) {
            markLost(ours.get(), "was rewritten by a node of a release before 0.4.0", done);
          } else if (ours.isEmpty() || !known.isAfter(ours.get().record().roster())) {
            learnAndPass(ours, done);
          } else if (ours.get().record().roster().isLost()) {
            restoreIfNewest(ours.get(), done);
          } else {
            // What this node knows may be old too.
            markLost(ours.get(), "has gone back to " + ours.get().record().roster(), done);
          }
        });
  }

  private void markLost(Versioned record, String why, Consumer<Optional<Versioned>> done) {
    LOG.warn("The coordinators' record {}, so it counts as lost", why);
    coordinator.compareAndSet(
        record,
        record.record().lost(),
        marked ->
            marked.ifPresentOrElse(
                lostRecord -> restoreIfNewest(lostRecord, done), () -> done.accept(marked)));
  }

  /** The newest roster, under the newest epoch. */
  private Roster known() {
    return self.epoch().isAfter(self.roster().epoch())
        ? self.roster().raisedTo(self.epoch(), self.member())
        : self.roster();
  }

  /** The node may move to a new cluster while it asks, and then knows only that one's roster. */
  private void restoreIfNewest(Versioned record, Consumer<Optional<Versioned>> done) {
    learn(record);
    Consumer<Map<Member, NodeReport>> decide =
        nodeReports -> {
          nodeReports.forEach(this::noteProposal);
          if (!isOfThisCluster(record.record())) {
            done.accept(Optional.empty());
          } else if (isVouchedFor(nodeReports)
              || ofBeingNewest(nodeReports.keySet()).filter(ElectionQuorum::suffices).isPresent()) {
            restore(record, known(), done);
          } else {
            done.accept(Optional.of(record));
          }
        };
    self.loop()
        .schedule(BEFORE_ASKING, () -> poller.ask(self.everyone().toList(), ASK_GROUP, decide));
  }

  private void noteProposal(Member from, NodeReport nodeReport) {
    Long proposed = nodeReport.proposedRevision();
    if (proposed != null
        && proposed > self.roster().revision()
        && self.primary().filter(from::continues).isPresent()) {
      mayBeReplaced = self.roster();
    }
  }

  /**
   * A freshness proof takes the primary's lease, which rules out a forced recovery, and a standby's
   * answer, which rules out a takeover. The lease alone would not do: a takeover does not wait for
   * its end.
   */
  private boolean isVouchedFor(Map<Member, NodeReport> nodeReports) {
    return self.primary()
        .map(nodeReports::get)
        .filter(
            nodeReport ->
                nodeReport.role() == Role.PRIMARY
                    && nodeReport.lagNanos() < BEFORE_ASKING.toNanos())
        .isPresent();
  }

  private void restore(Versioned record, Roster known, Consumer<Optional<Versioned>> done) {
    LOG.warn("The coordinators' record is lost; restoring {}", known);
    compareAndSet(record, known, _ -> done.accept(Optional.empty()));
  }

  /** See {@link Coordinator#compareAndSet}: an empty result leaves the outcome open. */
  public void compareAndSet(Versioned expected, Roster next, Consumer<Optional<Versioned>> done) {
    coordinator.compareAndSet(
        expected, expected.record().with(next), result -> learnAndPass(result, done));
  }

  private Duration eagerInterval() {
    long shareNanos = EAGER_POLL_PER_NODE.toNanos() * self.directory().registeredNodes();
    return Duration.ofNanos(Math.clamp(shareNanos, EAGER_POLL.toNanos(), POLL.toNanos()));
  }

  private void learnAndPass(Optional<Versioned> result, Consumer<Optional<Versioned>> done) {
    result.ifPresent(this::learn);
    done.accept(result);
  }

  private void learn(Versioned read) {
    reachedAt = self.now();
    if (isOfThisCluster(read.record())) {
      lost = read.record().roster().isLost();
      self.source().learn(read.record());
      self.learn(read.record().roster());
    }
  }

  /**
   * Binds an empty disk to the cluster and to a group, and reads that group's record. It gives
   * another cluster's if the coordinators serve that.
   */
  private void findOwnRecord(Consumer<Optional<Versioned>> done) {
    coordinator.glance(
        self.store().identity().clusterId(),
        self.group().primaryGroup(),
        first -> {
          long own = self.store().identity().clusterId();
          if (first.isEmpty() || (own != 0 && !isOfThisCluster(first.get().record()))) {
            done.accept(first);
            return;
          }
          if (own == 0 && first.get().record().group().isPartitioned()) {
            // The coordinators have answered, and the placer says what the node waits for.
            complaints.postpone(OUT_OF_TOUCH);
          }
          placer.place(
              first.get().record(),
              group ->
                  group.ifPresentOrElse(
                      placed -> enter(first.get(), placed, done),
                      () -> done.accept(Optional.empty())));
        });
  }

  private void enter(Versioned first, GroupId group, Consumer<Optional<Versioned>> done) {
    if (self.store().identity().clusterId() == 0) {
      self.join(first.record().clusterId(), group);
    }
    if (self.group().ordersWrites()) {
      done.accept(Optional.of(first));
    } else {
      coordinator.glance(self.store().identity().clusterId(), self.group(), done);
    }
  }

  private boolean isOfThisCluster(ClusterRecord record) {
    return record.clusterId() == self.store().identity().clusterId()
        && record.group().partitions() == self.group().partitions();
  }

  private void join(Optional<Versioned> read) {
    if (joined) {
      // A poll and an operator's request have both asked.
      return;
    }
    if (read.isEmpty()) {
      if (complaints.isDue()) {
        LOG.info(
            "Waiting for the coordinators to answer, or for `tessera init`; their secrets must match, as must any --cluster-name");
      }
      return;
    }

    if (isOurs(read.get(), self.epoch())) {
      LOG.info(
          "Joined cluster {}{}",
          self.store().identity().clusterId(),
          self.group().isPartitioned() ? ", in " + self.group() : "");
      joined = true;
      learn(read.get());
      register();
      polledAt = -POLL.toNanos();
    }
  }

  /** Takes the epoch that the node had promised before it asked for the record. */
  private boolean isOurs(Versioned read, Epoch promised) {
    ClusterRecord record = read.record();
    if (record.clusterId() != self.store().identity().clusterId()) {
      meet(record);
      // A read that began before this node moved gives the record of the cluster that it has left.
      boolean isLeft =
          self.store().identity().unloggedAncestor().equals(Optional.of(record.clusterId()));
      if (!isLeft
          && !record.ancestors().contains(self.store().identity().clusterId())
          && complaints.isDue()) {
        LOG.error(
            "The data directory belongs to cluster {}, but the coordinators serve cluster {}",
            self.store().identity().clusterId(),
            record.clusterId());
      }
      return false;
    }
    if (!record.group().equals(self.group())) {
      if (complaints.isDue()) {
        LOG.error(
            "The data directory belongs to {}, but these coordinators were set up with --partitions {}",
            self.group(),
            record.group().partitions());
      }
      return false;
    }
    // A record that this node has worked under, or that lists it, has gone back past a recovery.
    // A leap that no operator has made is no other cluster's either.
    boolean isFamiliar =
        joined
            || self.roster().mayHaveLostWritesOf(record.roster().epoch())
            || record.roster().members().stream().anyMatch(self.member()::continues);
    if (promised.leapsFrom(record.roster().epoch()) && !record.roster().isLost() && !isFamiliar) {
      if (complaints.isDue()) {
        LOG.error(
            "The data directory is at epoch {}, after a restore or a forced recovery of which these"
                + " coordinators, at epoch {}, know nothing. Give this node that cluster's"
                + " coordinators. If those were lost, stop all nodes, make a new ensemble, and start this node first. Empty its directory only if that history is not wanted",
            promised,
            record.roster().epoch());
      }
      return false;
    }
    return true;
  }

  private void registryRead(Optional<List<Member>> members) {
    if (members.isPresent()) {
      reachedAt = self.now();
      hasRegistry = true;
      self.setRegistry(members.get());
      placer.keepPlace();

    } else if (!reading && self.roster().lists(self.name())) {
      // The registry's one session may be stuck at a frozen server, and a read asks all of them.
      reading = true;
      read(_ -> reading = false);
    }
  }
}
