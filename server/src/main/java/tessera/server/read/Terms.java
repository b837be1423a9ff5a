package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.ReadTerms;
import tessera.server.http.Arguments;
import tessera.store.Token;

/** Reads the members that choose a snapshot, and refuses those that contradict each other. */
final class Terms {
  private static final long DEFAULT_WAIT_MILLIS = 250;
  private static final long MAX_WAIT_MILLIS = 60_000;

  private Terms() {}

  static @Nullable Cursor takeCursor(Arguments arguments) {
    String after = arguments.takeText("after");
    return after == null ? null : Cursor.parse(after);
  }

  /** The terms of a read that goes on from the cursor, in its snapshot or else in the newest. */
  static ReadTerms take(Arguments arguments, @Nullable Cursor cursor, boolean newest) {
    String token = arguments.takeText("token");
    OptionalLong at = arguments.takeNumber("at", Long.MAX_VALUE);
    boolean fresh = arguments.takeFlag("fresh");
    long waitMillis = arguments.takeNumber("wait_ms", MAX_WAIT_MILLIS).orElse(DEFAULT_WAIT_MILLIS);

    if (at.isPresent() && newest) {
      throw INVALID_REQUEST.because("at: cannot go with newest");
    }
    if (at.isPresent() && fresh && cursor == null) {
      throw INVALID_REQUEST.because("at: cannot go with fresh");
    }
    List<Token> tokens = new ArrayList<>(2);
    if (token != null) {
      tokens.add(Token.parse(token));
    }
    if (cursor != null) {
      tokens.add(cursor.snapshot());
      if (!newest) {
        at = agreed(at, cursor);
        // A request is repeated whole with its cursor. Its freshness chose the cursor's snapshot.
        fresh = false;
      }
    }
    requireWithin(tokens, at);
    return new ReadTerms(tokens, at, fresh, Duration.ofMillis(waitMillis));
  }

  private static OptionalLong agreed(OptionalLong at, Cursor cursor) {
    long seq = cursor.snapshot().seq();
    if (at.orElse(seq) != seq) {
      throw INVALID_REQUEST.because("at: the cursor is in snapshot " + seq);
    }
    return OptionalLong.of(seq);
  }

  private static void requireWithin(List<Token> tokens, OptionalLong at) {
    for (Token token : tokens) {
      if (at.isPresent() && token.seq() > at.getAsLong()) {
        throw INVALID_REQUEST.because(
            "token: names seq " + token.seq() + ", which is after snapshot " + at.getAsLong());
      }
    }
  }
}
