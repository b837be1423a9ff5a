package tessera.server.http;

import static tessera.index.Refusal.Code.OVERLOADED;
import static tessera.index.Refusal.Code.TOO_LARGE;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tessera.index.Refusal;

/**
 * One request's body, whose memory is counted against a budget that all connections share. It takes
 * memory as its bytes arrive, since a length costs nothing to declare.
 */
final class BodyBuffer {
  /**
   * Bodies this small are bounded by the number of connections instead, so that a flood of writes
   * cannot crowd out searches.
   */
  private static final int UNCOUNTED_BYTES = 8 << 10;

  private static final int GROWTH = 4;
  private static final byte[] EMPTY = {};

  private final Budgets budgets;
  private final BudgetReservation reservation;
  private @Nullable BudgetReservation whileSlow;
  private int maxBytes;
  private byte[] bytes = EMPTY;
  private int length;

  BodyBuffer(int maxBytes, Budgets budgets) {
    this.maxBytes = maxBytes;
    this.budgets = budgets;
    this.reservation = new BudgetReservation(budgets.bodyBytes());
  }

  /** Throws {@code too_large} or {@code overloaded} if there is no point in sending this many. */
  void expect(long declaredBytes) {
    requireWithinLimit(declaredBytes);
    if (declaredBytes > UNCOUNTED_BYTES && declaredBytes > budgets.bodyBytes().availableBytes()) {
      throw tooMany();
    }
    maxBytes = (int) declaredBytes;
  }

  /** Throws {@code too_large} or {@code overloaded}. */
  void append(ByteBuf piece) {
    int count = piece.readableBytes();
    long neededBytes = (long) length + count;
    if (neededBytes > bytes.length) {
      requireWithinLimit(neededBytes);
      int capacity = Math.clamp((long) GROWTH * bytes.length, (int) neededBytes, maxBytes);
      reserve(capacity);
      bytes = Arrays.copyOf(bytes, capacity);
    }
    piece.readBytes(bytes, length, count);
    length += count;
  }

  /**
   * Counts it, until it is whole, against the part of the budget that slow uploads may hold. Throws
   * {@code overloaded} if they have it all.
   */
  void markSlow() {
    if (whileSlow == null) {
      whileSlow = new BudgetReservation(budgets.slowBodyBytes());
      reserve(bytes.length);
    }
  }

  /** Call it once the body is whole. */
  void complete() {
    releaseSlowShare();
    if (bytes.length != length) {
      bytes = Arrays.copyOf(bytes, length);
    }
  }

  byte[] bytes() {
    return bytes;
  }

  /** Safe to repeat. */
  void release() {
    releaseSlowShare();
    reservation.release();
    bytes = EMPTY;
    length = 0;
  }

  private void releaseSlowShare() {
    if (whileSlow != null) {
      whileSlow.release();
    }
  }

  private void requireWithinLimit(long neededBytes) {
    if (neededBytes > maxBytes) {
      throw TOO_LARGE.because("this request's body may have at most " + maxBytes + " bytes");
    }
  }

  private void reserve(int capacity) {
    if (capacity <= UNCOUNTED_BYTES) {
      return;
    }
    if (whileSlow != null && !whileSlow.resize(capacity)) {
      throw OVERLOADED.because("this node is holding too many slow uploads");
    }
    if (!reservation.resize(capacity)) {
      throw tooMany();
    }
  }

  private static Refusal tooMany() {
    return OVERLOADED.because("this node is holding too many large requests");
  }
}
