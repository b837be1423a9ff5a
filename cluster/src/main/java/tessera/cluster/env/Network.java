package tessera.cluster.env;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tessera.cluster.group.Leader;
import tessera.cluster.group.Member;
import tessera.store.config.Formats;
import tessera.store.id.Epoch;

/**
 * Messages between nodes. Each arrives at most once. One may be lost or be late by any time, though
 * those on one {@linkplain Message#channel() channel} to one peer usually keep their order.
 */
public interface Network {
  /** How many connections unordered messages take turns on. One carries about 37 MB/s at 70 ms. */
  int STRIPES = 4;

  /**
   * Sends without blocking, or drops the message if too much already waits for that peer and
   * channel.
   */
  void send(String peerAddress, Envelope envelope);

  /**
   * As {@link #send}, for messages whose order does not matter. They may be spread over several
   * connections, since over a long distance the kernel's buffers limit what one can carry.
   */
  void sendUnordered(String peerAddress, Envelope envelope);

  /**
   * For about how long, in all, this node's messages on the channel of writes have been in the
   * middle of arriving at a peer. It grows as fast as the clock while a slow link is kept full.
   */
  long crossingNanos();

  /** What a peer's machine does with a new connection. */
  enum Door {
    /** A process listens there, though it may stand still. */
    OPEN,
    SHUT,
    /** The machine is off or cut off, or the process has stood still for long. */
    UNKNOWN
  }

  /** Tries a connection and sends nothing. {@code done} runs on the loop, within seconds. */
  void knock(String peerAddress, Consumer<Door> done);

  /**
   * A message with its sender, and the epoch that the sender had promised in its own group.
   *
   * @param wire the newest wire format that the sender reads; absent up to release 0.3.0
   * @param leader for the receiver's {@link GroupDirectory}
   * @param to absent up to release 0.4.0. Both may be, so that the {@link PeerGate} can name such a
   *     node.
   */
  record Envelope(
      long clusterId,
      Member from,
      Epoch epoch,
      Message message,
      @Nullable Integer wire,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Leader leader,
      @Nullable Addressee to) {

    public Envelope(
        long clusterId, Member from, Epoch epoch, Message message, @Nullable Integer wire) {
      this(clusterId, from, epoch, message, wire, null, null);
    }

    public Envelope(long clusterId, Member from, Epoch epoch, Message message) {
      this(clusterId, from, epoch, message, Formats.WIRE);
    }
  }

  /** What the network tells a node, on its loop. */
  interface Listener {
    /**
     * Returns false if it was meant for another node. Its connection then ends, and the sender
     * looks the address up again.
     */
    boolean received(Envelope envelope);

    /**
     * The peer's machine refused or closed a connection, so its process has probably ended. Only a
     * hint.
     */
    void disconnected(String peerAddress);

    /**
     * A connection to the peer could not be made, or what was sent on it has not arrived for a
     * second. It is said again when the connection is given up. That says nothing of the peer's
     * process, nor of the way back.
     */
    default void stalled(String peerAddress) {}
  }
}
