package tessera.cluster.zookeeper;

import java.io.IOException;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads an operator's certificates for each connection, and keeps the last that were sound. */
final class ReloadingTlsContext implements Supplier<SSLContext> {
  private static final Logger LOG = LoggerFactory.getLogger(ReloadingTlsContext.class);

  interface Loader {
    SSLContext load() throws IOException;
  }

  private final Loader loader;
  private SSLContext last;
  private boolean damaged;

  ReloadingTlsContext(Loader loader) throws IOException {
    this.loader = loader;
    this.last = loader.load();
  }

  @Override
  public synchronized SSLContext get() {
    try {
      last = loader.load();
      damaged = false;
    } catch (IOException e) {
      if (!damaged) {
        LOG.warn("Keeping the certificates for the coordinators as they were: {}", e.getMessage());
      }
      damaged = true;
    }
    return last;
  }
}
