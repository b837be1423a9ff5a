package tessera.cluster.zookeeper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Coordinator.Sighting;
import tessera.cluster.group.Member;
import tessera.cluster.net.FrameCodec;

/**
 * Every node that has joined and has not been removed. Unlike an entry of the {@link NodeRegistry},
 * one here outlives its node. One thread uses it, and its calls block.
 *
 * <p>A running node rewrites its entry every few seconds, so the entry's time says when it was last
 * heard. All times are the ensemble's, because the nodes' clocks need not agree.
 */
final class KnownNodes {
  private static final String PATH = ClusterRecordStore.ROOT + "/known";
  private static final FrameCodec<Member> CODEC = new FrameCodec<>(Member.class);
  private static final Duration SHORTEST_INTERVAL = Duration.ofSeconds(5);

  /** All the nodes together write no more than ten times a second. */
  private static final Duration INTERVAL_PER_NODE = Duration.ofMillis(100);

  private final Callable<ZooKeeper> sessions;
  private final List<ACL> acl;
  private @Nullable Member written;

  // A reading of the ensemble's clock, and when it was taken. This machine's serves until then.
  private long writtenMillis = System.currentTimeMillis();
  private long writtenNanos = System.nanoTime();

  KnownNodes(Callable<ZooKeeper> sessions, List<ACL> acl) {
    this.sessions = sessions;
    this.acl = acl;
  }

  /** Writes this node's entry if that is due, in a cluster of so many nodes. */
  void renew(Member self, int nodes) throws Exception {
    long intervalNanos = Math.max(SHORTEST_INTERVAL.toNanos(), INTERVAL_PER_NODE.toNanos() * nodes);
    if (self.equals(written) && System.nanoTime() - writtenNanos < intervalNanos) {
      return;
    }

    ZooKeeper session = sessions.call();
    String path = pathOf(self.name());
    byte[] frame = CODEC.encode(self);
    Znode.createIfAbsent(session, path, frame, acl);
    Stat stat = session.setData(path, frame, Znode.ANY_VERSION);
    written = self;
    writtenMillis = stat.getMtime();
    writtenNanos = System.nanoTime();
  }

  List<Sighting> sightings(Set<String> except) throws Exception {
    ZooKeeper session = sessions.call();
    if (session.exists(PATH, false) == null) {
      return List.of();
    }
    List<String> names =
        session.getChildren(PATH, false).stream().filter(name -> !except.contains(name)).toList();
    long nowMillis = writtenMillis + NANOSECONDS.toMillis(System.nanoTime() - writtenNanos);
    return Znode.readAll(session, PATH, names).stream()
        .map(
            entry ->
                new Sighting(
                    CODEC.decode(entry.data()),
                    Duration.ofMillis(Math.max(0, nowMillis - entry.stat().getMtime()))))
        .toList();
  }

  void forget(String name) throws Exception {
    Znode.deleteIfPresent(sessions.call(), pathOf(name));
  }

  private static String pathOf(String name) {
    return PATH + "/" + name;
  }
}
