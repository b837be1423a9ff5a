package tessera.cluster.zookeeper;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.apache.zookeeper.ZooDefs.Ids;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.util.PemReader;
import org.jspecify.annotations.Nullable;
import tessera.cluster.net.Address;
import tessera.cluster.secrets.Certificates;
import tessera.cluster.secrets.SecretsFile;
import tessera.cluster.secrets.SecretsFormat;

/**
 * Mutual TLS to and among the coordinators, in ZooKeeper's own settings. No key is put in a
 * property.
 */
public final class CoordinatorTls {
  public static final CoordinatorTls NONE = new CoordinatorTls(Map.of(), Ids.OPEN_ACL_UNSAFE);

  private static final String CONTEXT = "context.supplier.class";

  /** Each is a setting of {@code zookeeper.ssl.} and of {@code zookeeper.ssl.quorum.}. */
  private final Map<String, String> settings;

  private final List<ACL> acl;

  /** Empty for the cluster that has no name. */
  private final String chroot;

  private CoordinatorTls(Map<String, String> settings, List<ACL> acl) {
    this(settings, acl, "");
  }

  private CoordinatorTls(Map<String, String> settings, List<ACL> acl, String chroot) {
    this.settings = settings;
    this.acl = acl;
    this.chroot = chroot;
  }

  /** The same identity, whose sessions see only the cluster of this name. */
  public CoordinatorTls forCluster(String name) {
    if (!name.matches("[a-z0-9][a-z0-9_-]{0,62}")) {
      throw new IllegalArgumentException(
          "a cluster's name has 1 to 63 small letters, digits, hyphens and underscores");
    }
    return new CoordinatorTls(settings, acl, ClusterRecordStore.ROOT + "-" + name);
  }

  CoordinatorTls forClusterOf(CoordinatorTls other) {
    return new CoordinatorTls(settings, acl, other.chroot);
  }

  String connectString(List<Address> servers) {
    return servers.stream().map(Address::toString).collect(joining(",", "", chroot));
  }

  /** For Tessera's own coordinators, which let in only those who hold the same secrets, if any. */
  public static CoordinatorTls own(@Nullable Path secrets) throws IOException {
    if (secrets == null) {
      return NONE;
    }
    SSLContext context = SecretsFile.read(secrets).authority().peerContext();
    MemberContext.set(() -> context);
    // A server reads these once, as it starts, to name its clients.
    var settings = stores(secrets, secrets);
    settings.put(CONTEXT, MemberContext.class.getName());
    settings.put("hostnameVerification", "false");
    settings.put("protocol", "TLSv1.3");
    settings.put("enabledProtocols", "TLSv1.3");
    return new CoordinatorTls(settings, Ids.OPEN_ACL_UNSAFE);
  }

  /**
   * For an ensemble that has other clients too. Its servers' names are checked, and what the
   * cluster keeps there is closed to every other identity.
   *
   * @param identity a certificate that the ensemble trusts, and its key
   * @param authorities who signed the servers' certificates
   */
  public static CoordinatorTls existing(Path identity, Path authorities) throws IOException {
    return renewedBy(() -> contextOf(identity, authorities));
  }

  /**
   * The same, with the secrets' authority as the identity. The ensemble lets in only the one that
   * the process started with, so the next one's file is not taken up.
   */
  public static CoordinatorTls existingWithSecrets(Path secrets, Path authorities)
      throws IOException {
    X509Certificate first = SecretsFile.read(secrets).authority().certificate();
    return renewedBy(
        () -> {
          SSLContext context = contextOf(secrets, authorities);
          if (!SecretsFile.read(secrets).authority().certificate().equals(first)) {
            throw new IOException(secrets + " has another authority");
          }
          return context;
        });
  }

  private static CoordinatorTls renewedBy(ReloadingTlsContext.Loader loader) throws IOException {
    MemberContext.set(new ReloadingTlsContext(loader));
    return new CoordinatorTls(Map.of(CONTEXT, MemberContext.class.getName()), Ids.CREATOR_ALL_ACL);
  }

  /** For such an ensemble, beside this process's usual identity. */
  static CoordinatorTls asFormer(Certificates.Issued identity, Path authorities)
      throws IOException {
    // ZooKeeper takes a key only from a file. Only its owner can read a temporary one.
    Path file = Files.createTempFile("tessera-identity", ".pem");
    try {
      Files.writeString(file, SecretsFormat.pem(identity.certificate(), identity.key()));
      MemberContext.Former.set(contextOf(file, authorities));
    } finally {
      Files.delete(file);
    }
    return new CoordinatorTls(
        Map.of(CONTEXT, MemberContext.Former.class.getName()), Ids.CREATOR_ALL_ACL);
  }

  private static SSLContext contextOf(Path identity, Path authorities) throws IOException {
    try {
      PemReader.loadKeyStore(identity.toFile(), identity.toFile(), Optional.empty());
    } catch (GeneralSecurityException e) {
      throw new IOException(identity + " does not hold a PEM certificate and its PKCS #8 key");
    }
    try {
      if (PemReader.readCertificateChain(authorities.toFile()).isEmpty()) {
        throw new CertificateException();
      }
    } catch (GeneralSecurityException e) {
      throw new IOException(authorities + " is not a file of PEM certificates");
    }
    var config = new ZKClientConfig();
    stores(identity, authorities)
        .forEach((name, value) -> config.setProperty("zookeeper.ssl." + name, value));
    try (var contexts = new ClientX509Util()) {
      return contexts.createSSLContext(config);
    } catch (X509Exception e) {
      throw new IOException("cannot use " + identity + " with " + authorities, e);
    }
  }

  private static Map<String, String> stores(Path identity, Path authorities) {
    return new HashMap<>(
        Map.of(
            "keyStore.type",
            "PEM",
            "keyStore.location",
            identity.toAbsolutePath().toString(),
            "trustStore.type",
            "PEM",
            "trustStore.location",
            authorities.toAbsolutePath().toString()));
  }

  boolean isOn() {
    return !settings.isEmpty();
  }

  /** Who may use the entries that a client creates. */
  List<ACL> acl() {
    return acl;
  }

  ZKClientConfig clientConfig() {
    var config = new ZKClientConfig();
    // Trying SASL costs a reverse look-up of the server's name on every connection.
    config.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    if (isOn()) {
      config.setProperty(ZKClientConfig.SECURE_CLIENT, "true");
      config.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET,
          "org.apache.zookeeper.ClientCnxnSocketNetty");
      settings.forEach((name, value) -> config.setProperty("zookeeper.ssl." + name, value));
    }
    return config;
  }

  /** What a member adds to its configuration, to take clients at this address by TLS alone. */
  Map<String, String> serverSettings(Address self) {
    Map<String, String> all = new HashMap<>();
    if (isOn()) {
      all.put("secureClientPortAddress", self.host());
      all.put("secureClientPort", Integer.toString(self.port()));
      all.put("serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
      all.put("sslQuorum", "true");
      // Closing TLS writes to the peer, and a frozen one must not hold up an election.
      all.put("leader.closeSocketAsync", "true");
      all.put("learner.closeSocketAsync", "true");
      for (String prefix : List.of("ssl.", "ssl.quorum.")) {
        all.put(prefix + "clientAuth", "need");
        settings.forEach((name, value) -> all.put(prefix + name, value));
      }
    }
    return all;
  }
}
