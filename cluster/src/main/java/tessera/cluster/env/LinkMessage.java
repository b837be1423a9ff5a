package tessera.cluster.env;

import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Member;

/** Trying a link that may have failed, and going round it. */
public sealed interface LinkMessage extends Message {
  /** Its receiver sends the envelope on as it is, straight to the node that it is for. */
  record Via(Network.Envelope passed) implements LinkMessage {}

  /** Tries a link, or the detour {@code via} another node. */
  record Ping(long id, @Nullable Member via, byte[] padding) implements LinkMessage {
    boolean isLarge() {
      return padding.length > 0;
    }
  }

  record Pong(long id, @Nullable Member via, boolean large) implements LinkMessage {}
}
