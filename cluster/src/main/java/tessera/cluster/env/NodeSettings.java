package tessera.cluster.env;

import java.util.OptionalInt;
import tessera.store.config.Formats;
import tessera.store.config.Tuning;

/**
 * A node's name, the addresses that it advertises as HOST:PORT, and its zone, which may be empty.
 *
 * @param partition the one that the operator has chosen for it, or {@link
 *     tessera.store.id.GroupId#NO_PARTITION} for the primary's group
 */
public record NodeSettings(
    String name,
    String peer,
    String http,
    String zone,
    Tuning tuning,
    Formats.Range reads,
    OptionalInt partition) {

  /** A node that takes whichever place the cluster gives it. */
  public NodeSettings(
      String name, String peer, String http, String zone, Tuning tuning, Formats.Range reads) {
    this(name, peer, http, zone, tuning, reads, OptionalInt.empty());
  }

  /** A node of this release. */
  public NodeSettings(String name, String peer, String http, String zone, Tuning tuning) {
    this(name, peer, http, zone, tuning, Formats.Range.THIS_RELEASE);
  }
}
