package tessera.cluster.secrets;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;

/**
 * A cluster's own certificate authority. Whoever can sign with its key is a member: nodes and
 * coordinators show each other this very certificate, so membership depends on no host's name.
 */
public record Authority(PrivateKey key, X509Certificate certificate) {
  /** For a client that shows this certificate, and trusts just it and what it has signed. */
  public SSLContext memberContext() throws SSLException {
    var built =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .keyManager(key, certificate)
            .trustManager(certificate)
            .build();
    return ((JdkSslContext) built).context();
  }

  @Override
  public String toString() {
    return certificate.getSubjectX500Principal().getName();
  }
}
