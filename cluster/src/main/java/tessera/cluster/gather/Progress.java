package tessera.cluster.gather;

import java.nio.ByteBuffer;
import tessera.cluster.api.Ask;
import tessera.cluster.api.Load;
import tessera.store.config.Formats;

/**
 * The reply to a watch: {@code seq:i64 ready:i8 light:f32 heavy:f32 asks_per_second:f32 standing:i8
 * wire:i8}.
 *
 * @param seq the node's newest
 * @param isReady false if shoppers should go elsewhere, as when it is cold or stopping
 * @param wire see {@link Ask#wire}. 0.5.0 leaves it out.
 */
record Progress(long seq, boolean isReady, Load load, int wire) {
  static final Progress UNKNOWN = new Progress(-1, false, Load.NONE, Integer.MAX_VALUE);

  static Progress decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Progress(
        in.getLong(),
        in.get() != 0,
        new Load(in.getFloat(), in.getFloat(), in.getFloat(), in.get() != 0),
        in.hasRemaining() ? in.get() : Formats.PREVIOUS.wire());
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + 3 + 3 * Float.BYTES)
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
