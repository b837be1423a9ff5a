package tessera.cluster;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import tessera.cluster.admin.AdminRequests;
import tessera.cluster.api.Service;
import tessera.cluster.backup.BackupRouter;
import tessera.cluster.backup.BackupSessions;
import tessera.cluster.env.CoordinatorClient;
import tessera.cluster.env.Environment;
import tessera.cluster.env.HeartbeatMessage.AskLatest;
import tessera.cluster.env.LocalNode;
import tessera.cluster.env.NodePoller;
import tessera.cluster.env.StatusMessage.AskNodeReport;
import tessera.cluster.env.StatusMessage.NodeReport;
import tessera.cluster.follow.ClusterLink;
import tessera.cluster.fresh.CommonSeq;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.LatestTokenQueries;
import tessera.cluster.gather.Gatherer;
import tessera.cluster.health.HealthPolicy;
import tessera.cluster.primary.Primary;
import tessera.cluster.read.SnapshotSelector;
import tessera.cluster.replication.BlobFetcher;
import tessera.cluster.replication.Children;
import tessera.cluster.replication.FileService;
import tessera.cluster.replication.LogExporter;
import tessera.cluster.replication.RecordAssembler;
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

/**
 * The parts of a node that outlast its changes of role. It ties them together, and gives them the
 * time.
 */
final class NodeParts {
  static final Duration TICK = Duration.ofMillis(25);

  final NodeContext context;
  final NodeReporter reporter;
  final FileService files;
  final SnapshotSelector reads;
  final Gatherer gatherer;
  final BackupRouter backups;
  final WriteAdmission admission;
  final PrimaryRoute route;
  final WriteForwarder writes;
  final WriteRelay relay;
  final StatusCollector statusCollector;
  final AdminRequests admin;
  final ClusterLink link;
  final Service service;

  private final LocalNode self;
  private final Supplier<RoleState> roleState;

  /** It does not ask for the role yet. Any thread may call {@code onDamage}. */
  NodeParts(
      LocalNode self,
      Environment environment,
      RoleTransitions transitions,
      Supplier<RoleState> roleState,
      Consumer<CorruptDataException> onDamage) {
    this.self = self;
    this.roleState = roleState;
    Freshness freshness = new Freshness(self);
    var commonSeq = new CommonSeq(self, freshness);
    LatestTokenQueries latest = new LatestTokenQueries(self, this::askLatest);
    NodePoller poller = new NodePoller(self, this::nodeReport);
    var health = new HealthPolicy(self, freshness, commonSeq, poller, TICK);
    var coordination = new CoordinatorClient(self, environment.coordinator(), poller);
    context =
        new NodeContext(
            transitions,
            self,
            coordination,
            new LogFallback(self, coordination, poller, transitions),
            poller,
            health,
            freshness,
            commonSeq,
            latest,
            new Children(self, freshness, commonSeq, roleState::get, health::condition, onDamage),
            new RecordAssembler(self),
            new BlobFetcher(self, self.store().blobs(), roleState::get),
            new GroupAgreement(self, coordination, freshness, roleState));
    reporter = new NodeReporter(context, roleState);
    files = new FileService(self);
    link =
        new ClusterLink(
            context,
            roleState,
            new LogExporter(self, freshness, context.children(), files, roleState, onDamage));
    reads = new SnapshotSelector(self, commonSeq, latest);
    gatherer = new Gatherer(context, environment.asks(), reads, health::takesAsks);
    backups = new BackupRouter(self, new BackupSessions(self, reads), poller, coordination);
    admission =
        new WriteAdmission(
            self,
            () ->
                roleState.get() instanceof Primary primary
                    ? Optional.of(primary)
                    : Optional.empty());
    route = new PrimaryRoute(self, () -> roleState.get().parent());
    writes = new WriteForwarder(self, freshness, admission, route);
    relay = new WriteRelay(self, writes);
    statusCollector =
        new StatusCollector(
            self,
            context.children(),
            () -> ClusterSurvey.entry(self.member(), nodeReport(new AskNodeReport(0))));
    admin = new AdminRequests(context, statusCollector, roleState);

    service =
        new NodeService(
            context, roleState, reads, gatherer, writes, admin, link, backups, onDamage);
  }

  /** Call it once in each {@link #TICK}. */
  void tick() {
    Store store = self.store();

    context.coordination().tick(!context.freshness().isServing());
    if (store.identity().clusterId() != 0) {
      store.config().ifPresent(config -> self.canRead(config.formats()));
      context.freshness().update();
      gatherer.tick();
      context
          .health()
          .tick(
              roleState.get().leads() || roleState.get() instanceof Inactive
                  ? 0
                  : roleState.get().path().size() - 1);
      self.directory().tick();
      self.reachability().tick();

      context.children().tick();
      context.assembler().tick();
      context.latest().tick();
      context.fallback().tick();
      roleState.get().tick();
      link.tick();
    }
    writes.tick();
  }

  /** A builder may lack an acknowledged round, so it passes the question on. */
  private void askLatest(long id) {
    if (link.asksTheSource()) {
      link.askLatest(id);
    } else if (roleState.get().leads() && !self.group().ordersWrites()) {
      self.directory().primary().ifPresent(primary -> self.send(primary, new AskLatest(id)));
    } else {
      roleState.get().askLatest(id);
    }
  }

  private NodeReport nodeReport(AskNodeReport ask) {
    return reporter.report(ask);
  }
}
