package tessera.cluster.gather;

import java.nio.ByteBuffer;
import tessera.cluster.api.Load;

/**
 * The reply to a watch: {@code seq:i64 ready:i8 light:f32 heavy:f32 asks_per_second:f32
 * standing:i8}.
 *
 * @param seq the node's newest
 * @param isReady false if shoppers should go elsewhere, as when it is cold or stopping
 */
record Progress(long seq, boolean isReady, Load load) {
  static final Progress UNKNOWN = new Progress(-1, false, Load.NONE);

  static Progress decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Progress(
        in.getLong(),
        in.get() != 0,
        new Load(in.getFloat(), in.getFloat(), in.getFloat(), in.get() != 0));
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + 2 + 3 * Float.BYTES)
        .putLong(seq)
        .put((byte) (isReady ? 1 : 0))
        .putFloat(load.light())
        .putFloat(load.heavy())
        .putFloat(load.asksPerSecond())
        .put((byte) (load.isQueueStanding() ? 1 : 0))
        .array();
  }
}
