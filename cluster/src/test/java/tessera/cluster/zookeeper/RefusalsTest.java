package tessera.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.zookeeper.CreateMode.PERSISTENT;
import static org.apache.zookeeper.ZooDefs.Ids.ANYONE_ID_UNSAFE;
import static org.apache.zookeeper.ZooDefs.Ids.CREATOR_ALL_ACL;
import static org.apache.zookeeper.ZooDefs.Ids.OPEN_ACL_UNSAFE;
import static org.apache.zookeeper.ZooDefs.Ids.READ_ACL_UNSAFE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchException;
import static tessera.cluster.net.Loopback.eventually;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tessera.cluster.group.ClusterRecord;
import tessera.cluster.group.Coordinator.Versioned;
import tessera.cluster.group.Member;
import tessera.cluster.group.Roster;
import tessera.store.config.Config;
import tessera.store.config.Limits;

/** An ensemble whose owner has made parts of it read-only. */
@Timeout(120)
class RefusalsTest {
  private static final Member MEMBER = new Member("a", 1, 1, "h:1", "h:80", "");
  private static final ClusterRecord RECORD =
      new ClusterRecord(1, new Config("", Limits.DEFAULT), Roster.INITIAL);

  private Ensemble ensemble;
  private ZooKeeper owner;
  private ClusterRecordStore keeper;

  @BeforeEach
  void start(@TempDir Path directory) throws Exception {
    ensemble = new Ensemble(directory);
    String server = ensemble.addresses.getFirst().toString();
    owner = new ZooKeeper(server, 30_000, _ -> {}, CoordinatorTls.NONE.clientConfig());
    keeper = new ClusterRecordStore(ensemble.addresses, CoordinatorTls.NONE);
  }

  @AfterEach
  void stop() throws InterruptedException {
    owner.close();
    ensemble.close();
  }

  @Test
  void aClusterThatMayNotBeCreatedSaysWhy() throws Exception {
    owner.setACL("/", READ_ACL_UNSAFE, -1);

    assertRefused(() -> keeper.createIfAbsent(RECORD), "/tessera (NOAUTH)");
  }

  @Test
  void aZnodeOfItsOwnIsAllThatAClusterNeeds() throws Exception {
    owner.create("/tessera", new byte[0], OPEN_ACL_UNSAFE, PERSISTENT);
    owner.setACL("/", READ_ACL_UNSAFE, -1);

    eventually("the record is created", () -> keeper.createIfAbsent(RECORD).equals(RECORD));
  }

  @Test
  void aRecordThatMayNotBeChangedSaysWhyThoughAServerIsDown() throws Exception {
    eventually("the record is created", () -> keeper.createIfAbsent(RECORD).equals(RECORD));
    owner.setACL("/tessera/record", READ_ACL_UNSAFE, -1);
    ensemble.stop(3);
    ClusterRecord claimed = RECORD.with(Roster.INITIAL.claimedBy(MEMBER));

    assertRefused(
        () -> keeper.compareAndSet(new Versioned(RECORD, 0), claimed), "/tessera/record (NOAUTH)");
  }

  @Test
  void aNodeThatMayNotRegisterSaysWhy() throws Exception {
    owner.create("/tessera", new byte[0], READ_ACL_UNSAFE, PERSISTENT);
    try (var registry =
        new NodeRegistry(ensemble.addresses, CoordinatorTls.NONE, Duration.ofSeconds(30))) {
      registry.register(MEMBER);

      assertRefused(registry::refresh, "/tessera/nodes (NOAUTH)");
    }
  }

  @Test
  void aZnodeWhoseAclMayNotBeSetIsUsedAsItIs() throws Exception {
    var noAdmin = Arrays.asList(new ACL(Perms.ALL & ~Perms.ADMIN, ANYONE_ID_UNSAFE));
    owner.create("/tessera", new byte[0], noAdmin, PERSISTENT);
    owner.addAuthInfo("digest", "node:key".getBytes(UTF_8));

    AclMigration.ensure(owner, CREATOR_ALL_ACL);

    assertThat(owner.getACL("/tessera", null)).isEqualTo(noAdmin);
  }

  /** It tries again while the servers vote. */
  private static void assertRefused(Callable<?> call, String cause) throws Exception {
    eventually(
        "a refusal of " + cause,
        () ->
            CoordinatorRefusal.of(catchException(call::call))
                .filter(refusal -> refusal.getMessage().contains(cause + ": its ACL must"))
                .isPresent());
  }
}
