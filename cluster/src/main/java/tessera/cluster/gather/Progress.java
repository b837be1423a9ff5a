package tessera.cluster.gather;

import java.nio.ByteBuffer;

/**
 * The reply to a watch: {@code seq:i64 ready:i8}.
 *
 * @param seq the node's newest
 * @param isReady false if shoppers should go elsewhere, as when it is cold or stopping
 */
record Progress(long seq, boolean isReady) {
  static final Progress UNKNOWN = new Progress(-1, false);

  static Progress decode(byte[] reply) {
    ByteBuffer in = ByteBuffer.wrap(reply);
    return new Progress(in.getLong(), in.get() != 0);
  }

  byte[] encode() {
    return ByteBuffer.allocate(Long.BYTES + 1).putLong(seq).put((byte) (isReady ? 1 : 0)).array();
  }
}
