package tessera.cluster.env;

import org.jspecify.annotations.Nullable;
import tessera.index.listing.WriteMode;
import tessera.store.config.ConfigChange;
import tessera.store.id.SourceOffsets;
import tessera.store.write.WriteOutcome;

/** A client's write on its way to the primary, and what becomes of it. */
public sealed interface WriteMessage extends Message {
  /** A reading of one run's elapsed clock. Only that run can tell its age. */
  record ClockReading(long incarnation, long nanos) {
    /** For a sender that has none yet. */
    public static final ClockReading NONE = new ClockReading(0, 0);
  }

  /**
   * A client's batch, on its way to the primary.
   *
   * @param wantedAt the client was seen waiting after this.
   * @param onInvalid has the name under which 0.5.0 sends it
   */
  record Forward(
      long id, byte[] body, @Nullable String key, ClockReading wantedAt, WriteMode onInvalid)
      implements WriteMessage {
    public Forward(long id, byte[] body, @Nullable String key, ClockReading wantedAt) {
      this(id, body, key, wantedAt, WriteMode.REFUSE);
    }
  }

  /**
   * An operator's change, on its way to the primary, which answers as it does a {@link Forward}.
   */
  record Reconfigure(long id, ConfigChange change, @Nullable String key, ClockReading wantedAt)
      implements WriteMessage {}

  /** Asks for a key's final answer, which comes as a {@link Forward}'s does. */
  record Settle(long id, String key) implements WriteMessage {}

  /** Raises the offsets of a feed's logs. It is answered likewise, from log format 6. */
  record RaiseOffsets(long id, SourceOffsets reached) implements WriteMessage {}

  /**
   * One of those four, from a node that cannot reach the primary. Its receiver passes it on, and
   * answers as the primary would.
   */
  record Relay(Message request) implements WriteMessage {}

  /**
   * Asks whether the client of a {@link Forward} still waits. Until it is told so, it does nothing.
   */
  record AskWanted(long id, ClockReading asked) implements WriteMessage {}

  record Wanted(long id, ClockReading asked, boolean yes) implements WriteMessage {}

  /** The primary's answer to a {@link Forward}, with a stamp for the sender's next ones. */
  record Forwarded(long id, WriteOutcome outcome, ClockReading sentAt) implements WriteMessage {}

  /** The receiver of a {@link Forward} takes no writes just now, and did nothing with it. */
  record Bounced(long id) implements WriteMessage {}

  /** The receiver of a {@link Forward} is still at work on it. */
  record Working(long id) implements WriteMessage {}
}
