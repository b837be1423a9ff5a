package tessera.cluster;

import java.util.List;
import java.util.OptionalLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.api.Role;
import tessera.cluster.api.Service;
import tessera.cluster.election.Candidate;
import tessera.cluster.env.AddresseeCheck;
import tessera.cluster.env.Environment;
import tessera.cluster.env.FollowMessage;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.NodePlacer;
import tessera.cluster.env.NodeSettings;
import tessera.cluster.env.PeerGate;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.primary.Primary;
import tessera.cluster.recovery.ClusterSwitch;
import tessera.cluster.replica.Incompatible;
import tessera.cluster.replica.Repairing;
import tessera.cluster.replica.Replica;
import tessera.cluster.role.ElectionReason;
import tessera.cluster.role.Inactive;
import tessera.cluster.role.NodeContext;
import tessera.cluster.role.RoleState;
import tessera.cluster.role.RoleTransitions;
import tessera.index.io.CorruptDataException;
import tessera.store.Store;
import tessera.store.checkpoint.Image;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;

/**
 * One member of a cluster. It holds one {@link RoleState} at a time and changes it, and passes
 * messages and time on to its {@link NodeParts}.
 */
public final class Node implements Network.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final Loop loop;
  private final Store store;
  private final LocalNode self;
  private final AddresseeCheck addressees;
  private final NodeContext context;
  private final PeerGate gate;
  private final NodeParts parts;
  private final MessageRouter router;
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
    parts = new NodeParts(self, environment, new Transitions(), this::roleState, this::onDamage);
    context = parts.context;
    addressees = new AddresseeCheck(self);
    gate = new PeerGate(self, context.freshness()::isServing);
    router = new MessageRouter(parts, this::roleState);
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
    node.parts.gatherer.listen();
    node.loop.execute(node::tick);
    return node;
  }

  public Service service() {
    return parts.service;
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
    if (envelope.message() instanceof FollowMessage.Across across) {
      boolean isWanted =
          !addressees.refuses(envelope.from().name(), across.clusterId(), envelope.to());
      if (isWanted) {
        router.routeAcross(envelope, across);
      }
      return isWanted;
    }
    if (envelope.clusterId() != store.identity().clusterId()) {
      context.coordination().doubt();
    }
    if (addressees.refuses(envelope.from().name(), envelope.clusterId(), envelope.to())) {
      return false;
    }
    if (gate.admits(envelope)) {
      router.route(envelope);
    }
    return true;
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

  private void tick() {
    if (closed) {
      return;
    }
    loop.schedule(NodeParts.TICK, this::tick);
    parts.tick();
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
      var change = new ClusterSwitch(context, parts.reads);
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
        Primary primary = new Primary(context, claim, recruits, parts.admin::survey);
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
      parts.link.onCommit();
      parts.gatherer.wake();
      parts.reads.wake();
    }

    @Override
    public void install(Image image) {
      parts.reads.rememberFloor();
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
      parts.reads.rememberFloor();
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
