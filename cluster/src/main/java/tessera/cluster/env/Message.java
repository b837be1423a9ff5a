package tessera.cluster.env;

import org.jspecify.annotations.Nullable;
import tessera.store.write.WriteOutcome;

/** All that nodes say to each other. */
public sealed interface Message {
  /** Each has its own connection, so that small urgent messages never wait behind large ones. */
  enum Channel {
    CONTROL,
    LOG,
    WRITES,
    BULK
  }

  default Channel channel() {
    return Channel.CONTROL;
  }

  /** Asks a node what it knows, and changes nothing. */
  record Ask(long round) implements Message {}

  /** A client's batch, on its way to the primary. */
  record Forward(long id, byte[] body, @Nullable String key) implements Message {
    @Override
    public Channel channel() {
      return Channel.WRITES;
    }
  }

  /** The primary's answer to a {@link Forward}. */
  record Forwarded(long id, WriteOutcome outcome) implements Message {}
}
