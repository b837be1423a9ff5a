package tessera.cluster.api;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import tessera.index.search.gather.Gather;
import tessera.store.id.Token;
import tessera.store.read.Snapshot;

/**
 * Both sides of a read across partitions. Any thread may call it, and a future may complete on any.
 *
 * <p>With partitions, {@link Service#read} pins this node's own store at a seq that all of them
 * have. That gives the read its token, its configuration and its lease in every partition.
 */
public interface Partitions {
  int NO_TEXT = 0;

  /** 1 if this node holds the whole catalogue. It is settled once the node has a snapshot. */
  int count();

  /**
   * Sends each partition its body, unless that is null, and gives their replies in the same places.
   * Fails with a refusal unless all have answered. Cancelling the result withdraws the asks.
   *
   * @param snapshot which must stay pinned meanwhile
   * @param isNamedByClient if not, its expiry in a partition is told as {@code lagging}
   * @param textHash asks that have the same go mostly to the same nodes, unless it is {@link
   *     #NO_TEXT}
   */
  CompletableFuture<byte[][]> ask(
      Ask.Kind kind, Token snapshot, boolean isNamedByClient, int textHash, byte[][] bodies);

  /** The same, of this node's own row. */
  default CompletableFuture<byte[][]> ask(
      Ask.Kind kind, Token snapshot, boolean isNamedByClient, byte[][] bodies) {
    return ask(kind, snapshot, isNamedByClient, NO_TEXT, bodies);
  }

  /** Says who answers the searches and exports that this node's partition is asked for. */
  void answerWith(Ask.Answerer answerer);

  /** Pins the snapshot of such an ask, as {@link Service#read} does. */
  CompletableFuture<Snapshot> pin(Ask ask);

  /** The most that any node has of those that this one asks, as last heard. */
  default Load rowLoad() {
    return Load.NONE;
  }

  /** As last heard. There are some only during an upgrade. */
  default StandIns previousNodes() {
    return StandIns.NONE;
  }

  /** How many asks this node has sent again because their node was slow or overloaded. */
  long secondAsks();

  /** A gather's asks, as {@link #ask} takes them. */
  static byte[][] bodiesOf(List<Gather.Ask> asks, int partitions) {
    byte[][] bodies = new byte[partitions][];
    asks.forEach(ask -> bodies[ask.partition()] = ask.bytes());
    return bodies;
  }
}
