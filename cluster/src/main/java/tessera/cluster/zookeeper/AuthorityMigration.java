package tessera.cluster.zookeeper;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import javax.security.auth.x500.X500Principal;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.ZooDefs.Perms;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.Authority;
import tessera.cluster.secrets.Certificates;

/**
 * Passes the cluster's entries on an existing ensemble to a new authority. An ensemble knows a
 * client by its certificate's subject, whichever of the authorities that it trusts has signed that.
 * So a node notes the subject under which it got in, and after a change goes by it one last time.
 */
public final class AuthorityMigration {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorityMigration.class);
  private static final String FILE = "coordinator-subject";
  private static final Duration PAUSE = Duration.ofSeconds(1);

  private final List<Address> coordinators;
  private final CoordinatorTls tls;
  private final Authority authority;
  private final Path signers;
  private final Path note;

  private AuthorityMigration(
      List<Address> coordinators,
      CoordinatorTls tls,
      Authority authority,
      Path signers,
      Path data) {
    this.coordinators = coordinators;
    this.tls = tls;
    this.authority = authority;
    this.signers = signers;
    this.note = data.resolve(FILE);
  }

  /**
   * Works on a thread of its own until the authority is let in.
   *
   * @param signers who signed the ensemble's certificates
   */
  public static void secure(
      List<Address> coordinators,
      CoordinatorTls tls,
      Authority authority,
      Path signers,
      Path data) {
    var authorityMigration = new AuthorityMigration(coordinators, tls, authority, signers, data);
    Thread.ofVirtual().name("ownership").start(authorityMigration::secure);
  }

  private void secure() {
    String own = authority.certificate().getSubjectX500Principal().getName();
    try {
      String former = Files.exists(note) ? new String(Files.readAllBytes(note), UTF_8) : "";
      if (former.equals(own)) {
        return;
      }
      if (!former.isEmpty()) {
        LOG.info(
            "Passing {} from {} to {}, once no node of the former runs",
            ClusterRecordStore.ROOT,
            former,
            own);
        var asFormer = Certificates.issueToClient(authority, new X500Principal(former));
        List<ACL> acl = Collections.singletonList(new ACL(Perms.ALL, new Id("x509", own)));
        repeat(
            CoordinatorTls.asFormer(asFormer, signers).forClusterOf(tls),
            session -> passOn(session, acl));
      }
      repeat(
          tls, session -> ClusterRecordStore.glance(session, ClusterRecordStore.PATH).isPresent());
      Path draft = note.resolveSibling(FILE + ".new");
      Files.move(Files.writeString(draft, own, CREATE, TRUNCATE_EXISTING, SYNC), note, ATOMIC_MOVE);
    } catch (IOException | InterruptedException | RuntimeException e) {
      LOG.error("Could not use {}, without which the authority cannot be replaced", note, e);
    }
  }

  private void repeat(CoordinatorTls identity, FreshSessions.Call<Boolean> untilTrue)
      throws InterruptedException {
    var sessions = new FreshSessions(coordinators, identity);
    while (true) {
      try {
        if (sessions.race(untilTrue)) {
          return;
        }
      } catch (IOException e) {
        LOG.debug("The ensemble is silent or refuses, as the node will say", e);
      }
      Thread.sleep(PAUSE);
    }
  }

  /** One node with other secrets must not lock out a cluster that is running. */
  private static boolean passOn(ZooKeeper session, List<ACL> acl)
      throws KeeperException, InterruptedException {
    try {
      if (!session.getChildren(NodeRegistry.PATH, false).isEmpty()) {
        return false;
      }
    } catch (KeeperException.NoAuthException | KeeperException.NoNodeException none) {
      // The passing has begun, or no node has registered yet.
    }
    AclMigration.close(session, ClusterRecordStore.ROOT, acl);
    return true;
  }
}
