package tessera.cluster.zookeeper;

import static org.apache.zookeeper.CreateMode.PERSISTENT;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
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

/**
 * The cluster's record. Any thread may call it. A call blocks for a second at most, or for up to
 * eight after slow or failed ones, and throws an {@link IOException} if no quorum answered, when a
 * write may yet land, or a {@link CoordinatorRefusal}.
 */
public final class ClusterRecordStore {
  static final String ROOT = "/tessera";

  private static final String PATH = ROOT + "/record";
  private static final int ANY_VERSION = -1;
  private static final FrameCodec<ClusterRecord> CODEC = new FrameCodec<>(ClusterRecord.class);

  private final FreshSessions sessions;
  private final List<ACL> acl;

  public ClusterRecordStore(List<Address> coordinators, CoordinatorTls tls) {
    sessions = new FreshSessions(coordinators, tls);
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

  /** Empty before {@link #createIfAbsent}. */
  public Optional<Versioned> read() throws IOException {
    return sessions.race(ClusterRecordStore::readIn);
  }

  /** Returns the record that then stands, which is an earlier one if there was any. */
  public ClusterRecord createIfAbsent(ClusterRecord first) throws IOException {
    byte[] frame = CODEC.encode(first);
    return sessions.race(
        session -> {
          create(session, ROOT, new byte[0]);
          create(session, PATH, frame);
          return readIn(session).orElseThrow().record();
        });
  }

  /** Empty if the record is neither the expected one nor its successor {@code next}. */
  public Optional<Versioned> compareAndSet(Versioned expected, ClusterRecord next)
      throws IOException {
    byte[] frame = CODEC.encode(next);
    var written = new Versioned(next, expected.version() + 1);
    return sessions.race(
        session -> {
          // Versions repeat after an ensemble is rolled back, so the content must agree as well.
          Optional<Versioned> found = readIn(session);
          if (found.equals(Optional.of(expected))) {
            try {
              session.setData(PATH, frame, expected.version());
              return Optional.of(written);
            } catch (KeeperException.BadVersionException e) {
              // Most likely this same write, through another server, came first.
              found = readIn(session);
            }
          }
          return found.filter(written::equals);
        });
  }

  static Optional<Versioned> readIn(ZooKeeper session)
      throws KeeperException, InterruptedException {
    catchUp(session);
    return glance(session);
  }

  /** What the session's server has, which may be behind the others. */
  static Optional<Versioned> glance(ZooKeeper session)
      throws KeeperException, InterruptedException {
    try {
      var stat = new Stat();
      byte[] frame = session.getData(PATH, false, stat);
      return Optional.of(new Versioned(CODEC.decode(frame), stat.getVersion()));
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

  private void create(ZooKeeper session, String path, byte[] data)
      throws KeeperException, InterruptedException {
    try {
      // A parent that this client may not add to refuses even the creation of what exists.
      if (session.exists(path, false) == null) {
        session.create(path, data, acl, PERSISTENT);
      }
    } catch (KeeperException.NodeExistsException e) {
      // The first creation stands.
    }
  }
}
