package tessera.cluster.env;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tessera.cluster.env.Network.Envelope;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.group.RosterCodec;
import tessera.store.Store;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;
import tessera.store.env.Loop;
import tessera.store.id.Epoch;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;
import tessera.store.id.LogPosition;

/** This node as its own parts see it: who it is, what it knows of the others, and its voice. */
public final class LocalNode {
  /** A longer gap between two readings of the clock means that this process stood still. */
  private static final long STALL_NANOS = Duration.ofMillis(250).toNanos();

  /** Told of changes in who leads, before the call that brought the news returns. */
  public interface Listener {
    void newEpoch();

    void newRoster();

    /** The cluster uses a format that this node does not read, or has no place for it. */
    void unreadable(String why);

    /** The coordinators hold the record of another cluster, which this node may be named in. */
    void otherCluster(ClusterRecord record);

    /** An empty disk has joined a group of a partitioned cluster. */
    void placed();
  }

  private final NodeSettings settings;
  private final Environment environment;
  private final Store store;
  private final Listener listener;
  private final GroupDirectory directory;
  private final Reachability reachability;
  private final SourceDirectory source = new SourceDirectory(this);
  private final ClusterLeases clusterLeases = new ClusterLeases(this);
  private final Deposition deposition;
  private final Map<String, Member> leaving = new HashMap<>();
  private @Nullable Member listedRun;
  private Member member;
  private Roster roster;
  private List<Member> registry = List.of();
  private List<String> farZones = List.of();
  private long lastId;
  private long readAtNanos;
  private long now;

  public LocalNode(NodeSettings settings, Environment environment, Store store, Listener listener) {
    this.settings = settings;
    this.environment = environment;
    this.store = store;
    this.listener = listener;
    this.deposition = new Deposition(store);
    // A restored log names the group that was backed up, which may still be at work.
    this.roster =
        store
            .log()
            .group()
            .map(RosterCodec::decode)
            .filter(logged -> !store.identity().promised().leapsFrom(logged.epoch()))
            .orElse(Roster.INITIAL);
    // From a random start, so that a reply meant for an earlier run matches nothing in this one.
    this.lastId = environment.random().nextLong(1L << 62);
    this.readAtNanos = environment.loop().nanos();
    this.member = incarnate();
    this.directory = new GroupDirectory(this);
    this.reachability = new Reachability(this);
  }

  public Member member() {
    return member;
  }

  public String name() {
    return settings.name();
  }

  /**
   * An empty node's is {@link GroupId#SOLE} until it joins, and never changes after. Any thread.
   */
  public GroupId group() {
    return store.identity().groupId();
  }

  /** The other groups. All else that this class knows of other nodes is of the node's own. */
  public GroupDirectory directory() {
    return directory;
  }

  /** Whether its log shows that another cluster takes the writes. Any thread. */
  public boolean follows() {
    return store.lineage().follows();
  }

  /** The cluster that this one follows, if it does. */
  public SourceDirectory source() {
    return source;
  }

  public Deposition deposition() {
    return deposition;
  }

  public ClusterLeases clusterLeases() {
    return clusterLeases;
  }

  public Reachability reachability() {
    return reachability;
  }

  OptionalInt chosenPartition() {
    return settings.partition();
  }

  void join(long clusterId, GroupId group) {
    store.identity().join(clusterId, group);
    if (group.isPartitioned()) {
      member = incarnate();
      listener.placed();
    }
  }

  /** Becomes a new incarnation, because the store has given up records. */
  public void renew() {
    if (roster.members().stream().anyMatch(member::continues)) {
      listedRun = member;
    }
    member = incarnate(member.nextIncarnation(environment.random().nextLong()));
  }

  /**
   * This incarnation, and the last one of this process that a roster listed. Both are fenced by its
   * promise.
   */
  public List<Member> runs() {
    return listedRun == null ? List.of(member) : List.of(member, listedRun);
  }

  private Member incarnate() {
    return incarnate(environment.random().nextLong());
  }

  private Member incarnate(long incarnation) {
    return new Member(
        settings.name(),
        incarnation,
        store.identity().diskId(),
        settings.peer(),
        settings.http(),
        settings.zone(),
        store.identity().groupId(),
        environment.locks());
  }

  public Tuning tuning() {
    return settings.tuning();
  }

  public Formats.Range reads() {
    return settings.reads();
  }

  /** The newest wire format that it reads, which names its release. Any thread. */
  public int wire() {
    return reads().newest().wire();
  }

  /** Whether this node reads these formats. If not, it is about to stand aside. */
  public boolean canRead(Formats formats) {
    Optional<String> objection = reads().objectionTo(formats);
    objection.ifPresent(this::cannotRead);
    return objection.isEmpty();
  }

  public void cannotRead(String why) {
    loop().execute(() -> listener.unreadable(why));
  }

  void metOtherCluster(ClusterRecord record) {
    loop().execute(() -> listener.otherCluster(record));
  }

  public long newClusterId() {
    return ClusterRecord.newId(environment.random());
  }

  public Store store() {
    return store;
  }

  /** Whether the store has a salvaged state and nothing after it, so that nobody has read it. */
  public boolean holdsOnlyASalvage() {
    LogId last = store.log().last();
    return last.epoch().leapsFrom(Epoch.NONE)
        && last.position().equals(store.log().retainedAfter())
        && store.log().epochAt(LogPosition.START.next()).equals(last.epoch());
  }

  public Loop loop() {
    return environment.loop();
  }

  public long nextId() {
    return ++lastId;
  }

  /** A random time of up to this long, to keep nodes from acting in step. */
  public Duration jitter(Duration most) {
    return Duration.ofNanos(environment.random().nextLong(most.toNanos()));
  }

  /**
   * The clock for timeouts and leases, in nanoseconds from 0. It skips time that this process spent
   * standing still, which is no fault of the others. Lag is never measured with it.
   */
  public long now() {
    long nanos = loop().nanos();
    now += Math.min(nanos - readAtNanos, STALL_NANOS);
    readAtNanos = nanos;
    return now;
  }

  /** Whether this long has gone by since a reading of {@link #now}. */
  public boolean passed(Duration duration, long since) {
    return now() - since >= duration.toNanos();
  }

  public Epoch epoch() {
    return store.identity().promised();
  }

  /** Stores an epoch if it is newer, and ends all that belonged to older ones. */
  public void promise(Epoch epoch) {
    if (epoch.isAfter(store.identity().promised())) {
      store.identity().promise(epoch);
      listener.newEpoch();
    }
  }

  /** The newest roster that this node has heard of. */
  public Roster roster() {
    return roster;
  }

  public void learn(Roster heard) {
    if (heard.isAfter(roster)) {
      roster = heard;
      listener.newRoster();
      promise(heard.epoch());
    }
  }

  /** The primary of this node's epoch, if it is known to have taken over. */
  public Optional<Member> primary() {
    return roster.epoch().equals(epoch()) ? roster.primary() : Optional.empty();
  }

  /** The group's registered nodes, by name, as last read. */
  public List<Member> registry() {
    return registry;
  }

  void setRegistry(List<Member> ofAllGroups) {
    ofAllGroups.stream()
        .filter(run -> !directory.isRegistered(run))
        .forEach(reachability::onNewRun);
    directory.setRegistry(ofAllGroups);
    registry = ofAllGroups.stream().filter(run -> run.group().equals(group())).toList();
  }

  /** The zones that the primary has found to be far from its own, as last heard. */
  public List<String> farZones() {
    return farZones;
  }

  public void setFarZones(List<String> zones) {
    farZones = zones;
  }

  public boolean isFar(Member node) {
    return farZones.contains(node.zone());
  }

  /** Whether the way to another node leaves the cluster, or leads into or out of a far zone. */
  public boolean isFarFrom(Member other) {
    return other.isForeign()
        || (!other.zone().equals(member.zone()) && (isFar(member) || isFar(other)));
  }

  /** The run that now goes by a listed member's name, which may be at another address. */
  public Member locate(Member listed) {
    return registry.stream()
        .filter(run -> run.name().equals(listed.name()))
        .findAny()
        .orElse(listed);
  }

  /** The group's members and then the other registered nodes, without this one. */
  public Stream<Member> others() {
    return Stream.concat(roster.members().stream().map(this::locate), registry.stream())
        .filter(other -> !other.name().equals(name()))
        .distinct();
  }

  /**
   * The group's members whose name another run has taken at another address, which may be this one.
   * Each has either moved, or has been copied and is still at work where it is listed.
   */
  public Stream<Member> displaced() {
    return roster.members().stream()
        .filter(listed -> !listed.peer().isEmpty() && !listed.sharesAddressWith(member))
        .filter(
            listed -> listed.name().equals(name()) || !listed.sharesAddressWith(locate(listed)));
  }

  /** Whom a takeover may have to hear: the {@link #others}, and those {@link #displaced}. */
  public Stream<Member> everyone() {
    return Stream.concat(displaced(), others());
  }

  /** By way of another node, if the link has failed and the message may take a detour. */
  public void send(Member to, Message message) {
    sendVia(mayDetour(to, message) ? reachability.detourTo(to).orElse(null) : null, to, message);
  }

  /**
   * The log has its own way round, the relay tree, and a poll must show whom a fence would reach.
   */
  private boolean mayDetour(Member to, Message message) {
    boolean isPoll =
        message instanceof StatusMessage.AskNodeReport
            || message instanceof StatusMessage.NodeReport;
    return !to.isForeign() && message.crossesGroups() && !(isPoll && to.group().equals(group()));
  }

  void sendVia(@Nullable Member relay, Member to, Message message) {
    reachability.noteUse(to);
    Envelope envelope = envelope(to, message);
    passOn(relay == null ? envelope : envelope(relay, new LinkMessage.Via(envelope)));
  }

  void passOn(Envelope envelope) {
    if (envelope.to() != null) {
      environment.network().send(envelope.to().peer(), envelope);
    }
  }

  /** Sends bulk whose order does not matter, on several connections if it has far to go. */
  public void sendInAnyOrder(Member to, Message message) {
    if (isFarFrom(to)) {
      environment.network().sendUnordered(to.peer(), envelope(to, message));
    } else {
      send(to, message);
    }
  }

  /** See {@link Network#crossingNanos}. */
  public long crossingNanos() {
    return environment.network().crossingNanos();
  }

  public void knock(Member at, Consumer<Network.Door> done) {
    environment.network().knock(at.peer(), done);
  }

  /** To whichever node of that cluster has this address. */
  public void sendToAnyAt(String peer, long clusterId, Message message) {
    environment.network().send(peer, across(clusterId, message, null));
  }

  private Envelope across(long clusterId, Message message, @Nullable Addressee to) {
    var wrapped = new FollowMessage.Across(clusterId, store.historyId(), message);
    return new Envelope(
        store.identity().clusterId(), member, epoch(), wrapped, Formats.WIRE, null, to);
  }

  private Envelope envelope(Member to, Message message) {
    if (to.isForeign()) {
      return across(to.foreignClusterId(), message, Addressee.of(to.atHome()));
    }
    return new Envelope(
        store.identity().clusterId(),
        member,
        epoch(),
        message,
        Formats.WIRE,
        directory.newsFor(to, message).orElse(null),
        Addressee.of(to));
  }

  /** See {@link Reachability#hasEnded}. */
  public boolean isUnreachable(Member other) {
    return reachability.hasEnded(other);
  }

  /** Whether this run of a node, which may be this one, is about to stop. */
  public boolean isLeaving(Member node) {
    return node.equals(leaving.get(node.name()));
  }

  public void noteLeaving(Member node) {
    leaving.put(node.name(), node);
  }
}
