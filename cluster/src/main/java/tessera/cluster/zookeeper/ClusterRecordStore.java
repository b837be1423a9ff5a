package tessera.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Group;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.cluster.net.Address;
import tessera.cluster.net.FrameCodec;
import tessera.store.config.Config;
import tessera.store.config.Limits;
import tessera.store.id.GroupId;
import tessera.store.id.LogId;

/**
 * The records of the cluster's groups. Any thread may call it. A call blocks for a second at most,
 * or for up to 30 after slow or failed ones, and throws an {@link IOException} if no quorum
 * answered, when a write may yet land, or a {@link CoordinatorRefusal}.
 */
public final class ClusterRecordStore {
  static final String ROOT = "/tessera";

  static final String PATH = ROOT + "/record";
  private static final String PARTITIONS = ROOT + "/partitions";

  /** Comes before the frame in a partitioned cluster, so that no earlier release can read it. */
  private static final byte[] PARTITIONED = "partitioned:".getBytes(US_ASCII);

  /** The same in a follower, which an earlier release would take for a new cluster. */
  private static final byte[] FOLLOWER = "follower:".getBytes(US_ASCII);

  private static final int ANY_VERSION = -1;
  private static final FrameCodec<ClusterRecord> CODEC = new FrameCodec<>(ClusterRecord.class);

  private final FreshSessions sessions;
  private final List<ACL> acl;

  public ClusterRecordStore(List<Address> coordinators, CoordinatorTls tls) {
    this(coordinators, tls, new EnsembleCheck());
  }

  ClusterRecordStore(List<Address> coordinators, CoordinatorTls tls, EnsembleCheck ensemble) {
    sessions = new FreshSessions(coordinators, tls, ensemble);
    acl = tls.acl();
  }

  /** The first comparison of records links code, which a takeover should not have to wait for. */
  static void warmUp() {
    var member = new Member("", 0, 0, "", "", "");
    Roster roster = Roster.INITIAL.with(new Group(member, List.of(member))).claimedBy(member);
    var record = new ClusterRecord(0, new Config("", Limits.DEFAULT), roster);
    if (!new Versioned(CODEC.decode(CODEC.encode(record)), 0).equals(new Versioned(record, 0))) {
      throw new IllegalStateException("a record does not come back equal from its frame");
    }
  }

  /** The record of the group that orders writes. Empty before {@link #createIfAbsent}. */
  public Optional<Versioned> read() throws IOException {
    return readAt(PATH);
  }

  public Optional<Versioned> readGroup(long clusterId, GroupId group) throws IOException {
    return readAt(pathOf(clusterId, group));
  }

  Optional<Versioned> readAt(String path) throws IOException {
    return sessions.race(session -> readIn(session, path));
  }

  LogId readNotedCommit(long clusterId) throws IOException {
    return sessions.race(session -> CommitNote.read(session, clusterId));
  }

  /** With the cluster id in its path, what an unfinished {@code init} has left is never read. */
  static String pathOf(long clusterId, GroupId group) {
    return group.ordersWrites() ? PATH : PARTITIONS + "/" + clusterId + "-" + group.partition();
  }

  /**
   * Takes the record of the group that orders writes, and creates the partitions' before it.
   * Returns the one that then stands, which is an earlier one if there was any.
   */
  public ClusterRecord createIfAbsent(ClusterRecord first) throws IOException {
    return createIfAbsent(first.forAllGroups());
  }

  /** The same, given the record of each of {@link GroupId#allGroups}. */
  public ClusterRecord createIfAbsent(List<ClusterRecord> records) throws IOException {
    ClusterRecord first = records.getFirst();
    if (first.group().isPartitioned() && read().isEmpty()) {
      for (ClusterRecord partition : records.subList(1, records.size())) {
        createOne(partition);
      }
    }
    return createOne(first);
  }

  ClusterRecord createOne(ClusterRecord first) throws IOException {
    String path = pathOf(first.clusterId(), first.group());
    byte[] frame = encode(first);
    return sessions.race(
        session -> {
          Znode.createIfAbsent(session, path, frame, acl);
          return readIn(session, path).orElseThrow().record();
        });
  }

  /** Empty if the record is neither the expected one nor its successor {@code next}. */
  public Optional<Versioned> compareAndSet(Versioned expected, ClusterRecord next)
      throws IOException {
    String path = pathOf(next.clusterId(), next.group());
    byte[] frame = encode(next);
    var written = new Versioned(next, expected.version() + 1);
    return sessions.race(
        session -> {
          // Versions repeat after an ensemble is rolled back, so the content must agree as well.
          Optional<Versioned> found = readIn(session, path);
          if (found.equals(Optional.of(expected))) {
            try {
              session.setData(path, frame, expected.version());
              return Optional.of(written);
            } catch (KeeperException.BadVersionException e) {
              // Most likely this same write, through another server, came first.
              found = readIn(session, path);
            }
          }
          return found.filter(written::equals);
        });
  }

  static Optional<Versioned> readIn(ZooKeeper session, String path)
      throws KeeperException, InterruptedException {
    catchUp(session);
    return glance(session, path);
  }

  /** What the session's server has, which may be behind the others. */
  static Optional<Versioned> glance(ZooKeeper session, String path)
      throws KeeperException, InterruptedException {
    try {
      var stat = new Stat();
      byte[] frame = session.getData(path, false, stat);
      return Optional.of(new Versioned(decode(frame), stat.getVersion()));
    } catch (KeeperException.NoNodeException e) {
      return Optional.empty();
    }
  }

  /**
   * Brings the session's server up to date, by a transaction that changes nothing. A quorum must
   * log it, even if it fails. ZooKeeper's own {@code sync} asks only the leader, which may have
   * been deposed without knowing it.
   */
  private static void catchUp(ZooKeeper session) throws KeeperException, InterruptedException {
    try {
      session.multi(List.of(Op.check(PATH, ANY_VERSION)));
    } catch (KeeperException.NoNodeException e) {
      // The cluster has not been created.
    }
  }

  private static byte[] encode(ClusterRecord record) {
    byte[] frame = CODEC.encode(record);
    byte[] mark =
        record.source() != null
            ? FOLLOWER
            : record.group().isPartitioned() ? PARTITIONED : new byte[0];
    return ByteBuffer.allocate(mark.length + frame.length).put(mark).put(frame).array();
  }

  private static ClusterRecord decode(byte[] data) {
    int start =
        Stream.of(PARTITIONED, FOLLOWER)
            .filter(mark -> Arrays.mismatch(data, mark) == mark.length)
            .mapToInt(mark -> mark.length)
            .sum();
    return CODEC.decode(Arrays.copyOfRange(data, start, data.length));
  }
}
