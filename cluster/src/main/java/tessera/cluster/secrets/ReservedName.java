package tessera.cluster.secrets;

import java.security.SecureRandom;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;

/**
 * The server name for which a node's HTTP port shows a certificate of the secrets' authority,
 * whichever it shows its clients. So those who hold the secrets need no other trust.
 */
public final class ReservedName {
  public static final String NAME = "node.tessera.invalid";

  private ReservedName() {}

  /**
   * The same context, whose default parameters ask for that name. The JDK's HTTP client keeps it
   * only in a request to an IP address.
   */
  public static SSLContext askedBy(SSLContext client) {
    return new SSLContext(new Asking(client), client.getProvider(), client.getProtocol()) {};
  }

  private static final class Asking extends SSLContextSpi {
    private final SSLContext client;

    Asking(SSLContext client) {
      this.client = client;
    }

    @Override
    protected SSLParameters engineGetDefaultSSLParameters() {
      SSLParameters parameters = client.getDefaultSSLParameters();
      parameters.setServerNames(List.of(new SNIHostName(NAME)));
      return parameters;
    }

    @Override
    protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {
      throw new UnsupportedOperationException("it has been initialised");
    }

    @Override
    protected SSLSocketFactory engineGetSocketFactory() {
      return client.getSocketFactory();
    }

    @Override
    protected SSLServerSocketFactory engineGetServerSocketFactory() {
      return client.getServerSocketFactory();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine() {
      return client.createSSLEngine();
    }

    @Override
    protected SSLEngine engineCreateSSLEngine(String host, int port) {
      return client.createSSLEngine(host, port);
    }

    @Override
    protected SSLSessionContext engineGetServerSessionContext() {
      return client.getServerSessionContext();
    }

    @Override
    protected SSLSessionContext engineGetClientSessionContext() {
      return client.getClientSessionContext();
    }
  }
}
