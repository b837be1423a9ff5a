package tessera.cluster.zookeeper;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.group.Member;
import tessera.cluster.net.Address;
import tessera.cluster.net.FrameCodec;
import tessera.cluster.zookeeper.EnsembleCheck.Session;

/**
 * The list of running nodes, and this node's place in it. One thread uses it, and its calls block.
 *
 * <p>An entry is named NAME@INCARNATION and never changes, so a reader fetches each only once. Of
 * two processes with one name the later keeps the entry, and the earlier says so in its log.
 */
final class NodeRegistry implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NodeRegistry.class);
  static final String PATH = ClusterRecordStore.ROOT + "/nodes";
  private static final FrameCodec<Member> CODEC = new FrameCodec<>(Member.class);
  private static final int CONNECT_MILLIS = 1000;

  private static final int REFRESHES_PER_COMPLAINT = 15;

  private record Entry(Member member, long createdZxid, long sessionId) {}

  private final List<Address> coordinators;
  private final EnsembleCheck ensemble;

  /** It only keeps a session open. Calls take that from {@link #session}, which checks it. */
  private final CuratorFramework curator;

  private final List<ACL> acl;
  private final KnownNodes known;
  private final Map<String, Entry> entries = new HashMap<>();
  private SortedMap<String, Entry> newestByName = new TreeMap<>();
  private @Nullable Stat listedAt;
  private @Nullable Member self;
  private boolean enclosed;
  private boolean mayDisplace;
  private long refreshesDisplaced;

  NodeRegistry(List<Address> coordinators, CoordinatorTls tls, Duration session) {
    this(coordinators, tls, session, new EnsembleCheck());
  }

  NodeRegistry(
      List<Address> coordinators, CoordinatorTls tls, Duration session, EnsembleCheck ensemble) {
    this.coordinators = coordinators;
    this.ensemble = ensemble;
    acl = tls.acl();
    curator =
        CuratorFrameworkFactory.builder()
            .connectString(tls.connectString(coordinators))
            .zookeeperFactory(
                (servers, timeoutMillis, watcher, _) ->
                    new Session(servers, timeoutMillis, watcher, tls.clientConfig()))
            .sessionTimeoutMs(Math.toIntExact(session.toMillis()))
            .connectionTimeoutMs(CONNECT_MILLIS)
            .retryPolicy(new RetryNTimes(0, 0))
            .ensembleTracker(false)
            .build();
    curator.start();
    known = new KnownNodes(this::session, acl);
  }

  /** Takes effect at the next {@link #refresh} that succeeds. */
  void register(Member member) {
    self = member;
    mayDisplace = true;
  }

  /** Stops renewing this node's entries, and gives it if it holds its name. */
  Optional<Member> retire() {
    Entry holder = self == null ? null : newestByName.get(self.name());
    Optional<Member> retired =
        Optional.ofNullable(holder).map(Entry::member).filter(member -> member.equals(self));
    self = null;
    return retired;
  }

  /** Lists the members, first restoring this node's entry if it has gone. */
  List<Member> refresh() throws Exception {
    ZooKeeper session = session();
    if (!enclosed) {
      AclMigration.ensure(session, acl);
      enclosed = true;
    }
    list(session);
    if (self != null && needsEntry(self, session.getSessionId())) {
      replaceEntries(session, self);
      mayDisplace = false;
      list(session);
    }
    return newestByName.values().stream().map(Entry::member).toList();
  }

  KnownNodes known() {
    return known;
  }

  /** Tells the {@link KnownNodes} that this node still runs, if it holds its name. */
  void showLife() throws Exception {
    Entry holder = self == null ? null : newestByName.get(self.name());
    if (holder != null && holder.member.equals(self)) {
      known.renew(holder.member, newestByName.size());
    }
  }

  /** The session that lasts, and holds this node's entry. */
  ZooKeeper session() throws Exception {
    var session = (Session) curator.getZookeeperClient().getZooKeeper();
    if (!ensemble.passes(session, coordinators)) {
      curator.getZookeeperClient().reset();
      throw new IOException("another ensemble answers at a coordinator's last address");
    }
    return session;
  }

  private void list(ZooKeeper session) throws Exception {
    // The parent's stat changes with every child that comes or goes.
    Stat now = session.exists(PATH, false);
    if (now != null && now.equals(listedAt)) {
      return;
    }
    List<String> children = now == null ? List.of() : session.getChildren(PATH, false);
    entries.keySet().retainAll(Set.copyOf(children));
    // An entry of this node's may have been made again, under its old name, by a new session.
    if (self != null) {
      entries.remove(childName(self));
    }
    List<String> unknown = children.stream().filter(child -> !entries.containsKey(child)).toList();
    for (Znode found : Znode.readAll(session, PATH, unknown)) {
      Stat stat = found.stat();
      entries.put(
          found.name(),
          new Entry(CODEC.decode(found.data()), stat.getCzxid(), stat.getEphemeralOwner()));
    }
    newestByName = newestByName(entries.values());
    listedAt = now;
  }

  private static SortedMap<String, Entry> newestByName(Collection<Entry> entries) {
    SortedMap<String, Entry> newest = new TreeMap<>();
    for (Entry entry : entries) {
      newest.merge(entry.member.name(), entry, (a, b) -> a.createdZxid > b.createdZxid ? a : b);
    }
    return newest;
  }

  private boolean needsEntry(Member member, long sessionId) {
    Entry holder = newestByName.get(member.name());
    if (holder == null || holder.member.equals(member)) {
      refreshesDisplaced = 0;
      return holder == null || holder.sessionId != sessionId;
    }
    if (mayDisplace && !holder.member.peer().equals(member.peer())) {
      LOG.warn("Taking the name {} from the node at {}", member.name(), holder.member.peer());
    } else if (!mayDisplace && refreshesDisplaced++ % REFRESHES_PER_COMPLAINT == 0) {
      LOG.error(
          "The node at {} has taken the name {}, so this one is not registered. Stop one of them.",
          holder.member.peer(),
          member.name());
    }
    return mayDisplace;
  }

  private void replaceEntries(ZooKeeper session, Member member) throws Exception {
    for (Map.Entry<String, Entry> child : entries.entrySet()) {
      if (child.getValue().member.name().equals(member.name())) {
        Znode.deleteIfPresent(session, PATH + "/" + child.getKey());
      }
    }
    Znode.createIfAbsent(session, PATH, new byte[0], acl);
    session.create(PATH + "/" + childName(member), CODEC.encode(member), acl, CreateMode.EPHEMERAL);
  }

  private static String childName(Member member) {
    return member.name() + "@" + Long.toHexString(member.incarnation());
  }

  /** Ends the session, and with it this node's entry. Any thread. */
  @Override
  public void close() {
    curator.close();
  }
}
