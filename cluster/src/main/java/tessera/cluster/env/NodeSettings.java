package tessera.cluster.env;

import tessera.store.config.Formats;
import tessera.store.config.Tuning;

/**
 * A node's name, the addresses that it advertises as HOST:PORT, and its zone, which may be empty.
 */
public record NodeSettings(
    String name, String peer, String http, String zone, Tuning tuning, Formats.Range reads) {
  /** A node of this release. */
  public NodeSettings(String name, String peer, String http, String zone, Tuning tuning) {
    this(name, peer, http, zone, tuning, Formats.Range.THIS_RELEASE);
  }
}
