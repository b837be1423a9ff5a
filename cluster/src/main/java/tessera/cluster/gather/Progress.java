package tessera.cluster.gather;

import java.nio.ByteBuffer;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;

/**
 * The reply to a watch: {@code seq:i64 ready:i8 light:f32 heavy:f32 asks_per_second:f32 standing:i8
 * wire:i8}.
 *
 * @param seq the node's newest
 * @param isReady false if shoppers should go elsewhere, as when it is cold or stopping
 * @param wire see {@link Ask#wire}
 */
record Progress(long seq, boolean isReady, Load load, int wire) {
  static final Progress UNKNOWN = new Progress(-1, false, Load.NONE, Integer.MAX_VALUE);

  private static final int BYTES = Long.BYTES + 3 + 3 * Float.BYTES;

  /** A release that is too old to run beside this one gives a shorter reply. */
  static Progress decode(byte[] reply) {
    if (reply.length < BYTES) {
      return UNKNOWN;
    }
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Progress(
        in.getLong(),
        in.get() != 0,
        new Load(in.getFloat(), in.getFloat(), in.getFloat(), in.get() != 0),
        in.get());
  }

  byte[] encode() {
    return ByteBuffer.allocate(BYTES)
        .putLong(seq)
        .put((byte) (isReady ? 1 : 0))
        .putFloat(load.light())
        .putFloat(load.heavy())
        .putFloat(load.asksPerSecond())
        .put((byte) (load.isQueueStanding() ? 1 : 0))
        .put((byte) wire)
        .array();
  }
}
