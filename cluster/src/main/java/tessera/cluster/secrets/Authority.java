package tessera.cluster.secrets;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/**
 * A cluster's own certificate authority. Whoever can sign with its key is a member: nodes and
 * coordinators show each other this very certificate, so membership depends on no host's name.
 */
public record Authority(PrivateKey key, X509Certificate certificate) {
  /** For a client that shows this certificate, and trusts it and what it has signed. */
  public SSLContext memberContext() throws SSLException {
    return jdkContext(SslContextBuilder.forClient().trustManager(certificate));
  }

  /** For either end of a connection between members. */
  public SSLContext peerContext() throws SSLException {
    return jdkContext(SslContextBuilder.forClient().trustManager(trustInMembers()));
  }

  public TrustManager trustInMembers() {
    return new MemberTrust(certificate);
  }

  private SSLContext jdkContext(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext)
            builder.sslProvider(SslProvider.JDK).keyManager(key, certificate).build())
        .context();
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
