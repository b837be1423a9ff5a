package tessera.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tessera.cluster.secrets.ReservedName;
import tessera.cluster.secrets.Secrets;
import tessera.cluster.secrets.SecretsFile;
import tessera.server.http.Https;

/**
 * Keeps a node's API keys and its certificate as their files have them. While a file cannot be
 * used, what was last read from it holds.
 */
public final class SecretsReloader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SecretsReloader.class);
  private static final long INTERVAL_MILLIS = 1000;

  private interface Refresh {
    void run() throws IOException;
  }

  private final Path file;
  private final ServerCertificate certificate;
  private final ServerCertificate forNodes;
  private final ApiKeyPolicy keys;
  private final Https https;
  private final SSLContext toOtherNodes;
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("rotation").daemon().factory());

  /** The last of each kind, so that a lasting trouble is logged once. */
  private final Map<String, String> complaints = new HashMap<>();

  private Secrets secrets;
  private Object certificateVersion;
  private Object forNodesVersion;
  private volatile Instant expiry;

  /** Fails unless both can be used now. */
  public SecretsReloader(Path file, ServerCertificate certificate) throws IOException {
    this.file = file;
    this.certificate = certificate;
    secrets = SecretsFile.read(file);
    keys = new ApiKeyPolicy(secrets.keys());
    certificateVersion = certificate.version();
    ServerCertificate.Loaded loaded = certificate.load();
    forNodes = new ServerCertificate.Own(secrets.authority(), Set.of(ReservedName.NAME));
    forNodesVersion = forNodes.version();
    https = new Https(loaded.context(), forNodes.load().context());
    toOtherNodes =
        ReservedName.askedBy(trusting(secrets.authority().certificate(), loaded.chain()));
    expiry = loaded.expiry();
    var _ =
        thread.scheduleWithFixedDelay(
            () -> {
              attempt("keys", this::refreshKeys);
              attempt("certificate", this::refreshCertificate);
              attempt("certificate for nodes", this::refreshForNodes);
            },
            INTERVAL_MILLIS,
            INTERVAL_MILLIS,
            MILLISECONDS);
  }

  public ListenerSettings listenerSettings(InetSocketAddress address) {
    return new ListenerSettings(
        address, https, keys, () -> Optional.of(expiry), Optional.of(toOtherNodes));
  }

  /**
   * A node of 0.6.0 knows no {@link ReservedName}. Its certificate is the cluster's own, or from
   * this one's issuer, or a public one.
   */
  private static SSLContext trusting(X509Certificate authority, List<X509Certificate> ownChain)
      throws IOException {
    List<X509Certificate> anchors = new ArrayList<>(ownChain);
    anchors.add(authority);
    try {
      var usual = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      usual.init((KeyStore) null);
      anchors.addAll(
          List.of(((X509TrustManager) usual.getTrustManagers()[0]).getAcceptedIssuers()));
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot read the JVM's trusted certificates", e);
    }
    SslContext client =
        SslContextBuilder.forClient().sslProvider(SslProvider.JDK).trustManager(anchors).build();
    return ((JdkSslContext) client).context();
  }

  private void refreshKeys() throws IOException {
    Secrets read = SecretsFile.read(file);
    if (!read.authority().certificate().equals(secrets.authority().certificate())) {
      throw new IOException(file + " has another authority, which takes a restart of the cluster");
    }
    if (!read.keys().equals(secrets.keys())) {
      secrets = read;
      keys.replace(read.keys());
      LOG.info("The API keys are now {}", read.keys());
    }
  }

  private void refreshCertificate() throws IOException {
    Object version = certificate.version();
    if (!version.equals(certificateVersion)) {
      ServerCertificate.Loaded loaded = certificate.load();
      https.replace(loaded.context());
      expiry = loaded.expiry();
      certificateVersion = version;
      LOG.info("Showing clients a renewed certificate");
    }
  }

  private void refreshForNodes() throws IOException {
    Object version = forNodes.version();
    if (!version.equals(forNodesVersion)) {
      https.replaceForNodes(forNodes.load().context());
      forNodesVersion = version;
    }
  }

  private void attempt(String what, Refresh refresh) {
    try {
      refresh.run();
      complaints.remove(what);
    } catch (IOException | RuntimeException e) {
      String complaint = e.toString();
      if (!complaint.equals(complaints.put(what, complaint))) {
        LOG.warn("Keeping the old {}: {}", what, complaint);
      }
    }
  }

  @Override
  public void close() {
    thread.shutdown();
  }
}
