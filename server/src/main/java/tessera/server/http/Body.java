package tessera.server.http;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_LARGE;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.concurrent.Semaphore;

/** One request's body, whose memory is counted against a budget that all connections share. */
final class Body {
  /**
   * Bodies this small are bounded by the number of connections instead, so that a flood of writes
   * cannot crowd out searches.
   */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private static final byte[] EMPTY = {};

  private final int maxBytes;
  private final Allowance allowance;
  private byte[] bytes = EMPTY;
  private int length;

  Body(int maxBytes, Semaphore budgetBytes) {
    this.maxBytes = maxBytes;
    this.allowance = new Allowance(budgetBytes);
  }

  /** Makes room for this many bytes in all, or throws {@code too_large} or {@code overloaded}. */
  void reserve(long neededBytes) {
    if (neededBytes <= bytes.length) {
      return;
    }
    if (neededBytes > maxBytes) {
      throw TOO_LARGE.because("this request's body may have at most " + maxBytes + " bytes");
    }
    int capacity = Math.clamp(2L * bytes.length, (int) neededBytes, maxBytes);
    if (capacity > UNCOUNTED_BYTES && !allowance.resize(capacity)) {
      throw OVERLOADED.because("this node is holding too many large requests");
    }
    bytes = Arrays.copyOf(bytes, capacity);
  }

  void append(ByteBuf piece) {
    int count = piece.readableBytes();
    reserve((long) length + count);
    piece.readBytes(bytes, length, count);
    length += count;
  }

  byte[] bytes() {
    if (bytes.length != length) {
      bytes = Arrays.copyOf(bytes, length);
    }
    return bytes;
  }

  /** Safe to repeat. */
  void release() {
    allowance.release();
    bytes = EMPTY;
    length = 0;
  }
}
