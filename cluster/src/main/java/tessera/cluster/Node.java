package tessera.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.env.Congestion;
import tessera.cluster.env.Coordination;
import tessera.cluster.env.Coordinator.Versioned;
import tessera.cluster.env.Message;
import tessera.cluster.env.Message.Ack;
import tessera.cluster.env.Message.Append;
import tessera.cluster.env.Message.Ask;
import tessera.cluster.env.Message.AskChunk;
import tessera.cluster.env.Message.AskImage;
import tessera.cluster.env.Message.AskLatest;
import tessera.cluster.env.Message.AskListing;
import tessera.cluster.env.Message.Bounced;
import tessera.cluster.env.Message.Chunk;
import tessera.cluster.env.Message.Confirm;
import tessera.cluster.env.Message.Confirmed;
import tessera.cluster.env.Message.Count;
import tessera.cluster.env.Message.Counted;
import tessera.cluster.env.Message.Decline;
import tessera.cluster.env.Message.Fence;
import tessera.cluster.env.Message.Fenced;
import tessera.cluster.env.Message.Follow;
import tessera.cluster.env.Message.Forward;
import tessera.cluster.env.Message.Forwarded;
import tessera.cluster.env.Message.HandOver;
import tessera.cluster.env.Message.Imaged;
import tessera.cluster.env.Message.Invite;
import tessera.cluster.env.Message.Latest;
import tessera.cluster.env.Message.Leave;
import tessera.cluster.env.Message.Leaving;
import tessera.cluster.env.Message.LogEnd;
import tessera.cluster.env.Message.Opinion;
import tessera.cluster.env.Message.Outdated;
import tessera.cluster.env.Message.Probe;
import tessera.cluster.env.Message.Pulse;
import tessera.cluster.env.Message.Reconfigure;
import tessera.cluster.env.Message.Succeed;
import tessera.cluster.env.Network;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.env.PeerGate;
import tessera.cluster.env.Polls;
import tessera.cluster.env.Self;
import tessera.cluster.fresh.Freshness;
import tessera.cluster.fresh.LatestQueries;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.post.Aside;
import tessera.cluster.post.Fallback;
import tessera.cluster.post.Host;
import tessera.cluster.post.Mandate;
import tessera.cluster.post.Parts;
import tessera.cluster.post.Post;
import tessera.cluster.primary.Claimant;
import tessera.cluster.primary.Primary;
import tessera.cluster.replica.Bystander;
import tessera.cluster.replica.Fitness;
import tessera.cluster.replica.Mender;
import tessera.cluster.replica.Replica;
import tessera.cluster.ship.Assembly;
import tessera.cluster.ship.Children;
import tessera.cluster.ship.Fetcher;
import tessera.cluster.ship.FileService;
import tessera.index.io.CorruptDataException;
import tessera.store.Image;
import tessera.store.Store;
import tessera.store.env.DiskFullException;
import tessera.store.env.Loop;
import tessera.store.log.Position;
import tessera.store.log.SoundEnd;

/**
 * One member of a cluster: it routes messages and time to its parts, and holds one {@link Post}.
 */
public final class Node implements Network.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);
  private static final Duration TICK = Duration.ofMillis(25);

  private final Loop loop;
  private final Store store;
  private final Self self;
  private final Parts parts;
  private final FileService files;
  private final Reads reads;
  private final RelayedBackups backups;
  private final Intake intake;
  private final PrimaryRoute route;
  private final Writes writes;
  private final WriteRelay relay;
  private final Census census;
  private final Fitness fitness;
  private final Service service;
  private final PeerGate gate;
  private Post post;
  private boolean closed;

  private Node(NodeSettings settings, Environment environment) {
    loop = environment.loop();
    store =
        Store.open(
            environment.disk(), loop, environment.random(), settings.tuning(), this::onDamage);
    self = new Self(settings, environment, store, new News());
    gate = new PeerGate(self, this::admitted);
    Freshness freshness = new Freshness(self);
    LatestQueries latest = new LatestQueries(self, id -> post().askLatest(id));
    Polls polls = new Polls(self, this::opinion);
    var congestion = new Congestion(self);
    fitness = new Fitness(self, freshness, polls, congestion, TICK);
    Host host = new Transitions();
    var coordination = new Coordination(self, environment.coordinator(), polls);
    parts =
        new Parts(
            host,
            self,
            coordination,
            new Fallback(self, coordination, host),
            polls,
            congestion,
            freshness,
            latest,
            new Children(self, freshness, this::post, fitness::condition, this::onDamage),
            new Assembly(self),
            new Fetcher(self, store.blobs(), this::post));
    files = new FileService(self);
    reads = new Reads(self, freshness, latest);
    backups = new RelayedBackups(self, new HeldBackups(self, reads));
    intake =
        new Intake(
            self,
            () -> post() instanceof Primary primary ? Optional.of(primary) : Optional.empty());
    route = new PrimaryRoute(self, () -> post().parent());
    writes = new Writes(self, freshness, intake, route);
    relay = new WriteRelay(self, writes);
    census = new Census(self, parts.children(), () -> Survey.entry(member(), opinion(0)));
    Operator operator = new Operator(parts, census, this::post);
    service =
        new NodeService(
            parts, this::post, reads, writes, fitness, operator, backups, this::onDamage);
    post = firstPost();
  }

  private Post firstPost() {
    return store.isWrecked() ? new Mender(parts) : new Replica(parts);
  }

  /** Recovers the store and joins the cluster, always as a replica. Call it on the loop. */
  public static Node start(NodeSettings settings, Environment environment) {
    Node node = new Node(settings, environment);
    LOG.info(
        "Node {} starts with its log at {}, committed to {}",
        settings.name(),
        node.store.last(),
        node.store.committed());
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
    return post instanceof Aside;
  }

  /** How long ago it last vouched, if it is a primary, for checkers, on the loop. */
  public OptionalLong lagNanosAsPrimary() {
    return post.role() == Role.PRIMARY
        ? OptionalLong.of(parts.freshness().lagNanos())
        : OptionalLong.empty();
  }

  /** This run of the node, for checkers, on the loop. */
  public Member member() {
    return self.member();
  }

  @Override
  public void received(Envelope envelope) {
    if (!closed) {
      gate.pass(envelope);
    }
  }

  private void admitted(Envelope envelope) {
    if (!closed && envelope.clusterId() != store.clusterId()) {
      parts.coordination().doubt();
    }
    if (closed
        || store.clusterId() == 0
        || envelope.clusterId() != store.clusterId()
        || !parts.coordination().believes(envelope.epoch())) {
      return;
    }
    Member from = envelope.from();
    self.heardFrom(from);
    route.heardFrom(from);
    self.promise(envelope.epoch());
    if (post instanceof Aside && Aside.ignores(envelope.message())) {
      return;
    }
    switch (envelope.message()) {
      case Probe probe -> {
        parts.children().onProbe(from, probe);
        post.onReport();
      }
      case Ask ask -> parts.polls().onAsk(from, ask);
      case Opinion opinion -> parts.polls().onOpinion(from, opinion);
      case Count count -> census.onCount(from, count);
      case Counted counted -> census.onCounted(from, counted);
      case AskLatest ask ->
          parts
              .latest()
              .find(
                  found -> self.send(from, new Latest(ask.id(), found.token(), found.committed())));
      case Forward write -> intake.take(from.name(), write, reply -> self.send(from, reply));
      case Message.Settle request -> intake.take(request, reply -> self.send(from, reply));
      case Reconfigure request -> intake.take(request, reply -> self.send(from, reply));
      case Message.Relay request -> relay.take(request, reply -> self.send(from, reply));
      case Message.Wanted answer -> {
        intake.onWanted(answer);
        relay.onWanted(answer);
      }
      case Forwarded _, Bounced _, Message.Working _, Message.AskWanted _ ->
          writes.onReply(from, envelope.message());
      case AskChunk ask -> files.onAskChunk(from, ask);
      case AskListing ask -> files.onAskListing(from, ask);
      case AskImage ask -> files.onAskImage(from, ask);
      case Message.AskBackup ask -> backups.onAsk(from, ask);
      case Message.BackupBytes answer -> backups.onBytes(answer);
      case Message.EndBackup end -> backups.onEnd(end);
      case Chunk chunk when post instanceof Mender mender -> mender.onChunk(from, chunk);
      case Chunk chunk -> parts.fetcher().onChunk(from, chunk);
      case Leaving _ -> self.noteLeaving(from);
      case Outdated _ -> {}
      case Follow _,
          Leave _,
          Append _,
          Ack _,
          Decline _,
          Pulse _,
          Confirm _,
          Confirmed _,
          Latest _,
          Message.Listing _,
          Imaged _,
          Fence _,
          Fenced _,
          Invite _,
          HandOver _,
          Succeed _ -> {
        if (envelope.epoch().equals(self.epoch())) {
          receivedInEpoch(from, envelope.message());
        } else {
          self.send(from, new Outdated());
        }
      }
    }
  }

  /** These messages mean something only between two nodes of one epoch. */
  private void receivedInEpoch(Member from, Message message) {
    switch (message) {
      case Follow follow when post.admits(from) -> parts.children().onFollow(from, follow);
      case Leave leave -> parts.children().onLeave(from, leave);
      case Ack ack -> {
        parts.children().onAck(from, ack);
        post.onMessage(from, ack);
      }
      case Fence fence -> {
        if (fence.claim().isAfter(self.roster())) {
          LOG.info(
              "Fenced by {}, which claims epoch {}: this log ends at {}, and takes no more from older epochs",
              from.name(),
              fence.claim().epoch(),
              store.last());
        }
        self.learn(fence.claim());
        if (!parts.fallback().isKept()) {
          self.send(from, new Fenced(Claimant.fencedLog(store, fence.claim())));
        }
      }
      case Invite _ -> {
        parts.fallback().onInvite(from);
        post.onMessage(from, message);
      }
      case Succeed _ -> {
        writes.onHandover();
        post.onMessage(from, message);
      }
      default -> post.onMessage(from, message);
    }
  }

  @Override
  public void disconnected(String peerAddress) {
    self.lostTouch(peerAddress);
  }

  /** Releases files and memory without writing or sending anything. */
  @Override
  public void close() {
    closed = true;
    parts.freshness().forget();
    store.close();
  }

  private Post post() {
    return post;
  }

  private void tick() {
    if (closed) {
      return;
    }
    loop.schedule(TICK, this::tick);
    parts.coordination().tick(!parts.freshness().isServing());
    if (store.clusterId() != 0) {
      store.config().ifPresent(config -> self.canRead(config.formats()));
      parts.freshness().update();
      fitness.tick(post.leads() || post instanceof Aside ? 0 : post.path().size() - 1);
      parts.children().tick();
      parts.assembly().tick();
      parts.latest().tick();
      parts.fallback().tick();
      post.tick();
    }
    writes.tick();
  }

  private Opinion opinion(long id) {
    // A node that stands aside hears no primary, and would take old news for a sign of life.
    long heardNanos = post instanceof Aside ? Long.MAX_VALUE : parts.freshness().silentNanos();
    long silentNanos = post.isMakingHeadway() ? 0 : heardNanos;
    String trouble = trouble();
    SoundEnd end = store.soundEnd();
    return new Opinion(
        id,
        self.roster(),
        new LogEnd(
            end.last(),
            trouble == null && !store.hasFallback() ? store.retainedAfter() : Position.START),
        silentNanos,
        trouble == null
            && parts.coordination().isInTouch()
            && post.hearsTheGroup()
            && post.hardship().isEmpty(),
        store.isShortOfDisk(),
        post.role(),
        trouble == null && parts.freshness().isServing(),
        parts.freshness().lagNanos(),
        post.parent().map(Member::name).orElse(null),
        trouble,
        self.reads(),
        fitness.health(post.hardship().orElse(null)),
        end.beforeOpening(),
        store.isUnderQuota() ? true : null,
        store.unloggedAncestor().orElse(null));
  }

  /** Why a takeover cannot count on this node, if it cannot. */
  private @Nullable String trouble() {
    if (post instanceof Aside aside) {
      return aside.trouble();
    }
    if (parts.fallback().isKeptForAnother()) {
      return "is copying the log of a forced recovery";
    }
    if (store.isDiskHung()) {
      return "has a disk that hangs";
    }
    return self.isLeaving(member()) ? "is stopping" : null;
  }

  /** Any thread. */
  private void onDamage(CorruptDataException damage) {
    loop.execute(
        () -> {
          if (!closed) {
            mend(damage);
          }
        });
  }

  private void mend(CorruptDataException damage) {
    store.repairs().examine(damage);
    if (!(post instanceof Mender)) {
      LOG.error("Standing aside for a repair: {}", damage.getMessage());
      if (post instanceof Primary primary) {
        primary.abdicate();
      }
      parts.freshness().forget();
      moveTo(new Mender(parts));
    }
  }

  private void moveTo(Post next) {
    post.close();
    parts.children().dropAll();
    post = next;
  }

  private final class News implements Self.Listener {
    @Override
    public void newEpoch() {
      parts.children().dropAll();
      parts.freshness().restartSilence();
      post.onNewEpoch();
    }

    @Override
    public void newRoster() {
      parts.fallback().onRoster();
      parts.freshness().restartSilence();
    }

    @Override
    public void unreadable(String why) {
      standAside(why);
    }

    private void standAside(String why) {
      if (!closed && !(post instanceof Aside)) {
        parts.freshness().forget();
        moveTo(new Bystander(why));
      }
    }

    @Override
    public void otherCluster(ClusterRecord record) {
      var change = new ClusterSwitch(parts, reads);
      if (!closed && change.isCalledFor(record)) {
        if (!(post instanceof Aside)) {
          moveTo(new Replica(parts));
        }
        change.moveTo(record);
      } else if (record.ancestors().contains(store.clusterId())) {
        // Its clients would otherwise go on reading and writing a history that was given up.
        standAside(
            "its cluster, %d, has been replaced by cluster %d"
                .formatted(store.clusterId(), record.clusterId()));
      }
    }
  }

  private final class Transitions implements Host {
    @Override
    public void claim(Versioned record, Mandate mandate) {
      if ((self.isLeaving(member()) || parts.fallback().isKept()) && !mandate.forced()) {
        return;
      }
      post.close();
      post = new Claimant(parts, record, mandate);
    }

    @Override
    public void lead(Versioned claim, List<Member> recruits) {
      try {
        Primary primary = new Primary(parts, claim, recruits);
        post.close();
        post = primary;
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
      parts.children().feedAll();
      parts.freshness().update();
      reads.wake();
    }

    @Override
    public void install(Image image) {
      reads.rememberFloor();
      store.install(image);
      if (store.committed().equals(image.at())) {
        LOG.info("Installed a copy at record {}", image.at());
      } else {
        parts.freshness().forget();
      }
      renew();
      committed();
    }

    @Override
    public void mended() {
      if (store.isWrecked()) {
        store.reopen();
      }
      if (store.diskId() != self.member().diskId()) {
        renew();
      }
      if (!store.isWrecked()) {
        LOG.info("Nothing is damaged any more; the log ends at {}", store.last());
        follow();
      }
    }

    @Override
    public void startOver(String reason) {
      LOG.error("Giving up this node's log, to copy it again: {}", reason);
      reads.rememberFloor();
      parts.freshness().forget();
      follow();
      store.reset();
      renew();
    }

    @Override
    public void fallBack() {
      parts.freshness().forget();
      follow();
      store.fallBack();
      renew();
      moveTo(firstPost());
    }

    private void follow() {
      moveTo(new Replica(parts));
    }

    /**
     * The node no longer has what it once acknowledged, so it must not pass for the one that did.
     */
    private void renew() {
      self.renew();
      parts.children().dropAll();
      parts.coordination().register();
    }
  }
}
