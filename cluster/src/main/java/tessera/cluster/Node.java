package tessera.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.admin.AdminRequests;
import tessera.cluster.admin.LinkHandovers;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;
import tessera.cluster.backup.BackupRouter;
import tessera.cluster.backup.BackupSessions;
import tessera.cluster.election.Candidate;
import tessera.cluster.env.AddresseeCheck;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.Environment;
import tessera.cluster.env.LinkCongestion;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Ack;
import tessera.cluster.env.Message.Append;
import tessera.cluster.env.Message.AskChunk;
import tessera.cluster.env.Message.AskFileList;
import tessera.cluster.env.Message.AskImage;
import tessera.cluster.env.Message.AskLatest;
import tessera.cluster.env.Message.AskNodeReport;
import tessera.cluster.env.Message.AskStatus;
import tessera.cluster.env.Message.Bounced;
import tessera.cluster.env.Message.Chunk;
import tessera.cluster.env.Message.Confirm;
import tessera.cluster.env.Message.Confirmed;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Fence;
import tessera.cluster.env.Message.Fenced;
import tessera.cluster.env.Message.Follow;
import tessera.cluster.env.Message.Forward;
import tessera.cluster.env.Message.Forwarded;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.env.Message.ImageReply;
import tessera.cluster.env.Message.Invite;
import tessera.cluster.env.Message.Latest;
import tessera.cluster.env.Message.Leave;
import tessera.cluster.env.Message.Leaving;
import tessera.cluster.env.Message.LogEnd;
import tessera.cluster.env.Message.NodeReport;
import tessera.cluster.env.Message.Outdated;
import tessera.cluster.env.Message.Probe;
import tessera.cluster.env.Message.ProbeReply;
import tessera.cluster.env.Message.Reconfigure;
import tessera.cluster.env.Message.StatusReply;
import tessera.cluster.env.Message.TakeOver;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.NodePlacer;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.env.PeerGate;
import tessera.cluster.env.StallMeter;
import tessera.cluster.fresh.CommonSeq;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.LatestTokenQueries;
import tessera.cluster.gather.Gatherer;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.primary.Primary;
import tessera.cluster.read.SnapshotSelector;
import tessera.cluster.recovery.ClusterSwitch;
import tessera.cluster.replica.Incompatible;
import tessera.cluster.replica.Readiness;
import tessera.cluster.replica.Repairing;
import tessera.cluster.replica.Replica;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.replication.Children;
import tessera.cluster.replication.FileService;
import tessera.cluster.replication.RecordAssembler;
import tessera.cluster.role.ElectionReason;
import tessera.cluster.role.GroupAgreement;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.LogFallback;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.role.RoleTransitions;
import tessera.cluster.status.ClusterSurvey;
import tessera.cluster.status.StatusCollector;
import tessera.cluster.write.PrimaryRoute;
import tessera.cluster.write.WriteAdmission;
import tessera.cluster.write.WriteForwarder;
import tessera.cluster.write.WriteRelay;
import tessera.index.io.CorruptDataException;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogPosition;
import tessera.store.log.ValidLogEnd;

/**
 * One member of a cluster: it routes messages and time to its parts, and holds one {@link
 * RoleState}.
 */
public final class Node implements Network.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration TICK = Duration.ofMillis(25);

  private final Loop loop;
  private final Store store;
  private final LocalNode self;
  private final AddresseeCheck addressees;
  private final NodeContext context;
  private final FileService files;
  private final SnapshotSelector reads;
  private final Gatherer gatherer;
  private final BackupRouter backups;
  private final WriteAdmission admission;
  private final PrimaryRoute route;
  private final WriteForwarder writes;
  private final WriteRelay relay;
  private final StatusCollector statusCollector;
  private final AdminRequests admin;
  private final LinkHandovers linkHandovers;
  private final Readiness readiness;
  private final Service service;
  private final PeerGate gate;
  private RoleState roleState;
  private boolean closed;

  private Node(NodeSettings settings, Environment environment) {
    loop = environment.loop();
    store =
        Store.open(
            environment.disk(), loop, environment.random(), settings.tuning(), this::onDamage);
    try {
      NodePlacer.requireAgreement(settings, store.identity());
    } catch (IllegalArgumentException misplaced) {
      store.close();
      throw misplaced;
    }
    self = new LocalNode(settings, environment, store, new News());
    Freshness freshness = new Freshness(self);
    gate = new PeerGate(self, freshness::isServing);
    var commonSeq = new CommonSeq(self, freshness);
    LatestTokenQueries latest = new LatestTokenQueries(self, this::askLatest);
    NodePoller poller = new NodePoller(self, this::nodeReport);
    var congestion = new LinkCongestion(self);
    readiness = new Readiness(self, freshness, commonSeq, poller, congestion, TICK);
    RoleTransitions transitions = new Transitions();
    var coordination = new CoordinatorClient(self, environment.coordinator(), poller);
    context =
        new NodeContext(
            transitions,
            self,
            coordination,
            new LogFallback(self, coordination, poller, transitions),
            poller,
            congestion,
            new StallMeter(self),
            freshness,
            commonSeq,
            latest,
            new Children(
                self, freshness, commonSeq, this::roleState, readiness::condition, this::onDamage),
            new RecordAssembler(self),
            new BlobFetcher(self, store.blobs(), this::roleState),
            new GroupAgreement(self, coordination, freshness, this::roleState));
    addressees = new AddresseeCheck(self);
    files = new FileService(self);
    reads = new SnapshotSelector(self, commonSeq, latest);
    gatherer = new Gatherer(context, environment.asks(), reads, readiness::takesAsks);
    backups = new BackupRouter(self, new BackupSessions(self, reads), poller);
    admission =
        new WriteAdmission(
            self,
            () -> roleState() instanceof Primary primary ? Optional.of(primary) : Optional.empty());
    route = new PrimaryRoute(self, () -> roleState().parent());
    writes = new WriteForwarder(self, freshness, admission, route);
    relay = new WriteRelay(self, writes);
    statusCollector =
        new StatusCollector(
            self,
            context.children(),
            () -> ClusterSurvey.entry(member(), nodeReport(new AskNodeReport(0))));
    admin = new AdminRequests(context, statusCollector, this::roleState);
    linkHandovers = new LinkHandovers(self, poller);
    service =
        new NodeService(
            context,
            this::roleState,
            reads,
            gatherer,
            writes,
            readiness,
            admin,
            backups,
            this::onDamage);
    roleState = firstRoleState();
  }

  private RoleState firstRoleState() {
    return store.recovery().isDamaged() ? new Repairing(context) : new Replica(context);
  }

  /** Recovers the store and joins the cluster, always as a replica. Call it on the loop. */
  public static Node start(NodeSettings settings, Environment environment) {
    Node node = new Node(settings, environment);
    LOG.info(
        "Node {} starts with its log at {}, committed to {}",
        settings.name(),
        node.store.log().last(),
        node.store.log().committed());
    node.gatherer.listen();
    node.loop.execute(node::tick);
    return node;
  }

  public Service service() {
    return service;
  }

  /** For checkers, on the loop. */
  public Store store() {
    return store;
  }

  /** Whether it is out of the protocol, for checkers, on the loop. */
  public boolean standsAside() {
    return roleState instanceof Inactive;
  }

  /** How long ago it last vouched, if it is a primary, for checkers, on the loop. */
  public OptionalLong lagNanosAsPrimary() {
    return roleState.role() == Role.PRIMARY
        ? OptionalLong.of(context.freshness().lagNanos())
        : OptionalLong.empty();
  }

  /** The newest roster that it knows, for checkers, on the loop. */
  public Roster roster() {
    return self.roster();
  }

  /** This run of the node, for checkers, on the loop. */
  public Member member() {
    return self.member();
  }

  @Override
  public boolean received(Envelope envelope) {
    if (closed) {
      return true;
    }
    if (envelope.clusterId() != store.identity().clusterId()) {
      context.coordination().doubt();
    }
    if (addressees.refuses(envelope.from().name(), envelope.clusterId(), envelope.to())) {
      return false;
    }
    if (gate.admits(envelope)) {
      admitted(envelope);
    }
    return true;
  }

  private void admitted(Envelope envelope) {
    if (closed || !heeds(envelope)) {
      return;
    }
    Member from = envelope.from();
    boolean isOwnGroup = from.group().equals(self.group());
    self.reachability().onMessage(from, envelope.message());
    self.directory().learnFrom(envelope);
    route.heardFrom(from);
    if (isOwnGroup) {
      self.promise(envelope.epoch());
    }
    if (roleState instanceof Inactive && Inactive.ignores(envelope.message())) {
      return;
    }
    switch (envelope.message()) {
      case Probe probe -> {
        context.children().onProbe(from, probe);
        roleState.onReport();
      }
      case AskNodeReport ask -> self.send(from, nodeReport(ask));
      case NodeReport nodeReport -> {
        context.poller().onNodeReport(from, nodeReport);
        if (roleState instanceof Candidate candidate) {
          candidate.onMessage(from, nodeReport);
        }
      }
      case Message.AskSurvey _,
          Message.AskHandOver _,
          Message.AskRemoval _,
          Message.GroupAnswer _ ->
          admin.onMessage(from, envelope.message());
      case Message.AskAgreement ask -> context.agreement().onAsk(from, ask);
      case Message.Agreement answer -> context.agreement().onAnswer(from, answer);
      case AskStatus askStatus -> statusCollector.onAskStatus(from, askStatus);
      case StatusReply statusReply -> statusCollector.onStatusReply(from, statusReply);
      case AskLatest ask -> context.latest().find(found -> self.send(from, found.inAnswerTo(ask)));
      case Latest latest when !isOwnGroup -> context.latest().answered(latest);
      case Message.AskVouch _, Message.Vouch _ -> roleState.onMessage(from, envelope.message());
      case Forward write -> admission.take(from.name(), write, reply -> self.send(from, reply));
      case Message.Settle request -> admission.take(request, reply -> self.send(from, reply));
      case Reconfigure request -> admission.take(request, reply -> self.send(from, reply));
      case Message.Relay request -> relay.take(request, reply -> self.send(from, reply));
      case Message.Wanted answer -> {
        admission.onWanted(answer);
        relay.onWanted(answer);
      }
      case Forwarded _, Bounced _, Message.Working _, Message.AskWanted _ ->
          writes.onReply(from, envelope.message());
      case Message.Deliver _,
          Message.Propose _,
          Message.SendAhead _,
          Message.AskProgress _,
          Message.AskStanding _,
          Message.Standing _,
          Message.Align _,
          Message.Voted _,
          Message.Progress _ -> {
        if (roleState instanceof Primary leader) {
          leader.onMessage(from, envelope.message());
        }
      }
      case AskChunk ask -> {
        context.fetcher().noteAsk(from, ask);
        files.onAskChunk(from, ask);
      }
      case AskFileList ask -> files.onAskFileList(from, ask);
      case AskImage ask -> files.onAskImage(from, ask);
      case Message.AskBackup ask -> backups.onAsk(from, ask);
      case Message.BackupBytes answer -> backups.onBytes(answer);
      case Message.EndBackup end -> backups.onEnd(end);
      case Message.HoldBackup ask -> backups.onHold(from, ask);
      case Message.HoldingBackup _, Message.HeldBackup _ ->
          backups.onHolding(from, envelope.message());
      case Chunk chunk when roleState instanceof Repairing repairing ->
          repairing.onChunk(from, chunk);
      case Chunk chunk -> context.fetcher().onChunk(from, chunk);
      case Leaving _ -> self.noteLeaving(from);
      case Message.AskLeader _ -> self.send(from, new Message.LeaderReply());
      case Message.AskMembers _ ->
          self.send(from, new Message.Members(self.directory().allMembers()));
      case Outdated _, Message.LeaderReply _, Message.Members _ -> {}
      case Message.Via _, Message.Ping _, Message.Pong _ -> {}
      case Follow _,
          Leave _,
          Append _,
          Ack _,
          Decline _,
          ProbeReply _,
          Confirm _,
          Confirmed _,
          Latest _,
          Message.FileList _,
          ImageReply _,
          Fence _,
          Fenced _,
          Invite _,
          HandOver _,
          TakeOver _ -> {
        if (isOwnGroup && envelope.epoch().equals(self.epoch())) {
          receivedInEpoch(from, envelope.message());
        } else {
          self.send(from, new Outdated());
        }
      }
    }
  }

  /** Each group counts its own epochs, so another's says nothing here. */
  private boolean heeds(Envelope envelope) {
    GroupId sender = envelope.from().group();
    if (store.identity().clusterId() == 0
        || envelope.clusterId() != store.identity().clusterId()
        || sender.partitions() != self.group().partitions()) {
      return false;
    }
    return sender.equals(self.group())
        ? context.coordination().believes(envelope.from(), envelope.epoch())
        : envelope.message().crossesGroups() && context.agreement().heeds(envelope);
  }

  /** These messages mean something only between two nodes of one epoch. */
  private void receivedInEpoch(Member from, Message message) {
    switch (message) {
      case Follow follow when roleState.admits(from) -> context.children().onFollow(from, follow);
      case Leave leave -> context.children().onLeave(from, leave);
      case Ack ack -> {
        context.children().onAck(from, ack);
        roleState.onMessage(from, ack);
      }
      case Fence fence -> {
        if (fence.claim().isAfter(self.roster())) {
          LOG.info(
              "Fenced by {}, which claims epoch {}: this log ends at {}, and takes no more from older epochs",
              from.name(),
              fence.claim().epoch(),
              store.log().last());
        }
        self.learn(fence.claim());
        if (store.recovery().isLogSetAside()) {
          self.send(from, nodeReport(new AskNodeReport(0)));
        } else if (!context.fallback().isKept()) {
          self.send(
              from,
              new Fenced(
                  Candidate.fencedLog(store.log(), fence.claim()),
                  store.identity().oldestPrimary()));
        }
      }
      case Invite _ -> {
        context.fallback().onInvite(from);
        roleState.onMessage(from, message);
      }
      case TakeOver _ -> {
        writes.onHandover();
        roleState.onMessage(from, message);
      }
      default -> roleState.onMessage(from, message);
    }
  }

  @Override
  public void disconnected(String peerAddress) {
    self.reachability().onHangUp(peerAddress);
  }

  @Override
  public void stalled(String peerAddress) {
    self.reachability().onStall(peerAddress);
  }

  /** Releases files and memory without writing or sending anything. */
  @Override
  public void close() {
    closed = true;
    context.freshness().forget();
    store.close();
  }

  private RoleState roleState() {
    return roleState;
  }

  /** A builder may lack an acknowledged round, so it passes the question on. */
  private void askLatest(long id) {
    if (roleState.leads() && !self.group().ordersWrites()) {
      self.directory().primary().ifPresent(primary -> self.send(primary, new AskLatest(id)));
    } else {
      roleState.askLatest(id);
    }
  }

  private void tick() {
    if (closed) {
      return;
    }
    loop.schedule(TICK, this::tick);
    context.stalls().tick(TICK);
    context.coordination().tick(!context.freshness().isServing());
    if (store.identity().clusterId() != 0) {
      store.config().ifPresent(config -> self.canRead(config.formats()));
      context.freshness().update();
      gatherer.tick();
      readiness.tick(
          roleState.leads() || roleState instanceof Inactive ? 0 : roleState.path().size() - 1);
      self.directory().tick();
      self.reachability().tick();
      linkHandovers.tick();
      context.children().tick();
      context.assembler().tick();
      context.latest().tick();
      context.fallback().tick();
      roleState.tick();
    }
    writes.tick();
  }

  private NodeReport nodeReport(AskNodeReport ask) {
    // A node that stands aside hears no primary, and would take old news for a sign of life.
    long heardNanos =
        roleState instanceof Inactive ? Long.MAX_VALUE : context.freshness().silentNanos();
    long silentNanos = roleState.isMakingHeadway() ? 0 : heardNanos;
    String trouble = trouble();
    ValidLogEnd end = store.recovery().validEnd();
    return new NodeReport(
        ask.id(),
        self.roster(),
        new LogEnd(
            end.last(),
            trouble == null && !store.recovery().hasFallback()
                ? store.log().retainedAfter()
                : LogPosition.START),
        silentNanos,
        trouble == null
            && context.coordination().isInTouch()
            && roleState.hearsTheGroup()
            && roleState.hardship().isEmpty(),
        store.disk().isShort(),
        roleState.role(),
        trouble == null && context.commonSeq().isServing(),
        context.freshness().lagNanos(),
        roleState.parent().map(Member::name).orElse(null),
        trouble,
        self.reads(),
        readiness.health(
            roleState.hardship().orElse(null),
            misplacement().or(self.reachability()::trouble).or(this::doubtedCopies).orElse(null)),
        end.beforeOpening(),
        store.disk().isUnderQuota() ? true : null,
        context.stalls().meanWaitMillis(),
        store.identity().unloggedAncestor().orElse(null),
        store.identity().proposedRevision() == 0 ? null : store.identity().proposedRevision(),
        unheard(),
        Boolean.TRUE.equals(ask.withRounds())
            ? context.agreement().ownRoundsToPassOn().orElse(null)
            : null,
        roleState instanceof Repairing || store.recovery().isLogSetAside()
            ? new Message.UnusableLog(store.recovery().reach(), store.recovery().isLogSetAside())
            : null);
  }

  private List<String> unheard() {
    Stream<String> cut = self.reachability().badlyLinked().stream().map(Member::name);
    return Stream.concat(cut, roleState.unheardStandbys().stream()).distinct().toList();
  }

  private Optional<String> doubtedCopies() {
    return Optional.of(store.recovery().doubtedCopies().names())
        .filter(names -> !names.isEmpty())
        .map(
            names -> "keeps writes that the cluster may have lost, in " + String.join(", ", names));
  }

  private Optional<String> misplacement() {
    return Optional.of(store.misplacedListings())
        .filter(count -> count > 0)
        .map(count -> "holds " + count + " listings of other partitions, which its log names");
  }

  /** Why a takeover cannot count on this node, if it cannot. */
  private @Nullable String trouble() {
    if (roleState instanceof Inactive inactive) {
      return inactive.trouble();
    }
    if (context.fallback().isKeptForAnother()) {
      return "is copying the log of a forced recovery";
    }
    if (store.recovery().isLogSetAside()) {
      return "has set its log aside, and is copying another";
    }
    if (store.disk().isHung()) {
      return "has a disk that hangs";
    }
    return self.isLeaving(member()) ? "is stopping" : null;
  }

  /** Any thread. */
  private void onDamage(CorruptDataException damage) {
    loop.execute(
        () -> {
          if (!closed) {
            repair(damage);
          }
        });
  }

  private void repair(CorruptDataException damage) {
    if (store.rounds().hasShownGivenUpRound()) {
      context.fallback().replaceLog("it has shown a round that a recovery gave up");
      return;
    }
    store.recovery().repairs().examine(damage);
    if (!(roleState instanceof Repairing)) {
      LOG.error("Standing aside for a repair: {}", damage.getMessage());
      if (roleState instanceof Primary primary) {
        primary.abdicate();
      }
      context.freshness().forget();
      moveTo(new Repairing(context));
    }
  }

  private void moveTo(RoleState next) {
    roleState.close();
    context.children().dropAll();
    roleState = next;
  }

  private final class News implements LocalNode.Listener {
    private Epoch lastListed = Epoch.NONE;

    @Override
    public void newEpoch() {
      context.children().dropAll();
      context.freshness().restartSilence();
      roleState.onNewEpoch();
    }

    @Override
    public void newRoster() {
      context.fallback().onRoster();
      // A mere change of standbys may be news from a primary that has long been dead.
      if (!self.roster().epoch().equals(lastListed)) {
        context.freshness().restartSilence();
      }
      self.roster().primary().ifPresent(_ -> lastListed = self.roster().epoch());
    }

    @Override
    public void placed() {
      if (roleState instanceof Replica) {
        moveTo(new Replica(context));
      }
    }

    @Override
    public void unreadable(String why) {
      standAside(why);
    }

    private void standAside(String why) {
      if (!closed && !(roleState instanceof Inactive)) {
        context.freshness().forget();
        moveTo(new Incompatible(why));
      }
    }

    @Override
    public void otherCluster(ClusterRecord record) {
      var change = new ClusterSwitch(context, reads);
      if (!closed && change.isCalledFor(record)) {
        if (!(roleState instanceof Inactive)) {
          moveTo(new Replica(context));
        }
        change.moveTo(record);
      } else if (record.ancestors().contains(store.identity().clusterId())) {
        // Its clients would otherwise go on reading and writing a history that was given up.
        standAside(
            "its cluster, %d, has been replaced by cluster %d"
                .formatted(store.identity().clusterId(), record.clusterId()));
      }
    }
  }

  private final class Transitions implements RoleTransitions {
    @Override
    public void claim(Versioned record, ElectionReason electionReason) {
      if ((self.isLeaving(member()) || context.fallback().isKept()) && !electionReason.forced()) {
        return;
      }
      roleState.close();
      roleState = new Candidate(context, record, electionReason);
    }

    @Override
    public void lead(Versioned claim, List<Member> recruits) {
      try {
        Primary primary = new Primary(context, claim, recruits, admin::survey);
        roleState.close();
        roleState = primary;
        primary.tick();
      } catch (DiskFullException | CorruptDataException failure) {
        stepDown("the epoch could not be opened: " + failure.getMessage());
      }
    }

    @Override
    public void stepDown(String reason) {
      LOG.info("Stepping down: {}", reason);
      follow();
    }

    @Override
    public void committed() {
      context.children().feedAll();
      context.freshness().update();
      gatherer.wake();
      reads.wake();
    }

    @Override
    public void install(Image image) {
      reads.rememberFloor();
      store.recovery().install(image);
      LOG.info("Installed a copy at record {}", image.at());
      if (store.recovery().isDamaged()) {
        context.freshness().forget();
        moveTo(new Repairing(context));
      }
      renew();
      committed();
    }

    @Override
    public void repaired() {
      if (store.recovery().isDamaged()) {
        store.recovery().reopen();
      }
      if (store.identity().diskId() != self.member().diskId()) {
        renew();
      }
      if (!store.recovery().isDamaged()) {
        LOG.info("Nothing is damaged any more; the log ends at {}", store.log().last());
        follow();
      }
    }

    @Override
    public void startOver(String reason) {
      LOG.error("Giving up this node's log, once it has copied another: {}", reason);
      reads.rememberFloor();
      context.freshness().forget();
      follow();
      store.recovery().reset();
      renew();
    }

    @Override
    public void fallBack() {
      context.freshness().forget();
      follow();
      store.recovery().fallBack();
      renew();
      moveTo(firstRoleState());
    }

    private void follow() {
      moveTo(new Replica(context));
    }

    /**
     * The node no longer has what it once acknowledged, so it must not pass for the one that did.
     */
    private void renew() {
      self.renew();
      context.children().dropAll();
      context.coordination().register();
    }
  }
}
