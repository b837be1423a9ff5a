package tessera.cluster.gather;

import java.nio.ByteBuffer;
import org.apache.lucene.util.BytesRef;
import org.apache.lucene.util.BytesRefBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A partition's reply to an export's ask: its next entries, in order. It has at least one unless it
 * is the last. The partition keeps nothing between asks, so any of its nodes can give the next.
 *
 * <pre>
 *   ask    length:i32 request  length:i32 decisions  length:i32 place
 *   reply  (counts:i8  length:i32 place  length:i32 lines)*  last:i8
 * </pre>
 */
public final class ExportShare {
  /**
   * The entries of a request that come after a place, or from the start.
   *
   * @param decisions what the whole catalogue has made of its words
   */
  public record Wanted(byte[] request, byte[] decisions, byte @Nullable [] after) {
    public static Wanted decode(byte[] ask) {
      ByteBuffer in = ByteBuffer.wrap(ask);
      byte[] request = BytesRef.deepCopyOf(readBytes(in)).bytes;
      byte[] decisions = BytesRef.deepCopyOf(readBytes(in)).bytes;
      byte[] after = BytesRef.deepCopyOf(readBytes(in)).bytes;
      return new Wanted(request, decisions, after.length == 0 ? null : after);
    }

    byte[] encode() {
      var out = new BytesRefBuilder();
      append(new BytesRef(request), out);
      append(new BytesRef(decisions), out);
      append(after == null ? new BytesRef() : new BytesRef(after), out);
      return out.toBytesRef().bytes;
    }
  }

  /**
   * What an export sends at one place.
   *
   * @param counts whether it is a listing or a delete, and not only a mark of progress
   */
  public record Entry(boolean counts, byte[] place, BytesRef lines) {
    static Entry read(ByteBuffer in) {
      return new Entry(in.get() != 0, BytesRef.deepCopyOf(readBytes(in)).bytes, readBytes(in));
    }
  }

  private final BytesRefBuilder out = new BytesRefBuilder();

  public void add(Entry entry) {
    out.append((byte) (entry.counts ? 1 : 0));
    append(new BytesRef(entry.place), out);
    append(entry.lines, out);
  }

  public int sizeBytes() {
    return out.length();
  }

  /** Gives the reply. Nothing may be added afterwards. */
  public BytesRef end(boolean isLast) {
    out.append((byte) (isLast ? 1 : 0));
    return out.get();
  }

  static ByteBuffer entriesOf(byte[] reply) {
    return ByteBuffer.wrap(reply, 0, reply.length - 1);
  }

  static boolean isLast(byte[] reply) {
    return reply[reply.length - 1] != 0;
  }

  private static void append(BytesRef bytes, BytesRefBuilder out) {
    for (int shift = Integer.SIZE - Byte.SIZE; shift >= 0; shift -= Byte.SIZE) {
      out.append((byte) (bytes.length >> shift));
    }
    out.append(bytes);
  }

  private static BytesRef readBytes(ByteBuffer in) {
    int length = in.getInt();
    in.position(in.position() + length);
    return new BytesRef(in.array(), in.arrayOffset() + in.position() - length, length);
  }
}
