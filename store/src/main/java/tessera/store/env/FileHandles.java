package tessera.store.env;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Shares out the files that the process may have open. A node that cannot open its own files stops,
 * so what strangers can take must leave room for those.
 */
public final class FileHandles {
  private FileHandles() {}

  /** The most sockets on the HTTP port. */
  public static long forClients() {
    return limit() / 2;
  }

  /** The most sockets on the peer port that have not yet shown themselves to be a node's. */
  public static long forUnknownPeers() {
    return limit() / 16;
  }

  /** The most files of the store, each of which takes two. */
  static long forStore() {
    return limit() / 8;
  }

  private static long limit() {
    long limit =
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
            ? unix.getMaxFileDescriptorCount()
            : 0;
    return limit > 0 ? limit : Long.MAX_VALUE;
  }
}
