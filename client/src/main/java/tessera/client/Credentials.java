package tessera.client;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.Collection;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** A client's API key, and whose certificates it trusts. A key is only ever sent over TLS. */
public final class Credentials {
  /** Plain HTTP, for a cluster that runs without secrets. */
  public static final Credentials NONE = new Credentials(null, null);

  private static final Pattern KEY = Pattern.compile("[!-~]+");

  private final @Nullable String authorization;
  private final @Nullable SSLContext tls;

  private Credentials(@Nullable String key, @Nullable SSLContext tls) {
    // The JDK would refuse it too, but quote it in the message.
    if (key != null && !KEY.matcher(key).matches()) {
      throw new IllegalArgumentException("an API key is one word of printable ASCII");
    }
    this.authorization = key == null ? null : "Bearer " + key;
    this.tls = tls;
  }

  /** For nodes whose certificates the JVM already trusts. */
  public static Credentials of(String key) {
    return new Credentials(key, null);
  }

  public static Credentials of(String key, SSLContext tls) {
    return new Credentials(key, tls);
  }

  /** Trusts just the authorities in a PEM file, such as {@code tessera secrets ca} prints. */
  public static Credentials of(String key, Path authorities) throws IOException {
    try (InputStream in = Files.newInputStream(authorities)) {
      return trusting(key, CertificateFactory.getInstance("X.509").generateCertificates(in));
    } catch (GeneralSecurityException e) {
      throw new IOException(authorities + " is not a file of PEM certificates");
    }
  }

  /** Trusts just these authorities. */
  public static Credentials trusting(String key, Collection<? extends Certificate> authorities)
      throws IOException, GeneralSecurityException {
    if (authorities.isEmpty()) {
      throw new GeneralSecurityException("there is no certificate to trust");
    }
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    for (Certificate authority : authorities) {
      store.setCertificateEntry("authority-" + store.size(), authority);
    }
    var trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trust.init(store);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return of(key, tls);
  }

  /** The value of the {@code Authorization} header. */
  public Optional<String> authorization() {
    return Optional.ofNullable(authorization);
  }

  /** The trust that was given, if any was. */
  public Optional<SSLContext> tls() {
    return Optional.ofNullable(tls);
  }

  /** The URL of a path and query on the node at HOST:PORT. */
  public String url(String address, String target) {
    return (authorization == null ? "http://" : "https://") + address + target;
  }

  public HttpClient.Builder configure(HttpClient.Builder client) {
    return tls == null ? client : client.sslContext(tls);
  }

  public HttpRequest.Builder request(String address, String target) {
    var request = HttpRequest.newBuilder(URI.create(url(address, target)));
    return authorization == null ? request : request.header("Authorization", authorization);
  }
}
