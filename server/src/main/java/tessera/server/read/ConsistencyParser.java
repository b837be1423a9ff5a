package tessera.server.read;

import static tessera.index.Refusal.Code.INVALID_REQUEST;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import tessera.cluster.api.ReadConsistency;
import tessera.index.Refusal;
import tessera.server.http.Arguments;
import tessera.store.id.Token;

/** Reads the members that choose a snapshot, and refuses those that contradict each other. */
final class ConsistencyParser {
  static final long DEFAULT_WAIT_MILLIS = 250;
  private static final long MAX_WAIT_MILLIS = 60_000;

  private final List<Token> tokens = new ArrayList<>(0);
  private final OptionalLong askedAt;
  private final boolean fresh;
  private final long waitMillis;
  private OptionalLong cursorsAt = OptionalLong.empty();
  private boolean newest;

  ConsistencyParser(Arguments arguments) {
    String token = arguments.takeText("token");
    askedAt = takeAt(arguments);
    // The read then sees every acknowledged write. Off, since it waits for a round trip to the
    // primary, and fails while there is none: turn it on for checkout. Its cost was not measured by
    // itself. See journal/one-loop.md.
    fresh = arguments.takeFlag("fresh");
    waitMillis = arguments.takeNumber("wait_ms", MAX_WAIT_MILLIS).orElse(DEFAULT_WAIT_MILLIS);
    if (token != null) {
      tokens.add(ExportToken.parse(token).snapshot());
    }
  }

  /** Takes a snapshot's token, or its number. */
  private OptionalLong takeAt(Arguments arguments) {
    if (!arguments.hasText("at")) {
      return arguments.takeNumber("at", Long.MAX_VALUE);
    }
    try {
      tokens.add(ExportToken.parse(Objects.requireNonNull(arguments.takeText("at"))).snapshot());
    } catch (Refusal malformed) {
      throw INVALID_REQUEST.because("at: must be an integer, or the token that a read returned");
    }
    return OptionalLong.of(tokens.getLast().seq());
  }

  static @Nullable Cursor takeCursor(Arguments arguments) {
    String after = arguments.takeText("after");
    return after == null ? null : Cursor.parse(after);
  }

  /** The terms of a read with at most one cursor. */
  static ReadConsistency take(Arguments arguments, @Nullable Cursor cursor, boolean newest) {
    var consistencyParser = new ConsistencyParser(arguments);
    consistencyParser.follow(cursor, newest);
    return consistencyParser.agreed();
  }

  /** The terms of a read of any kind, whose other members it leaves unchecked. */
  static ReadConsistency ofAnyRead(Arguments arguments) {
    var parser = new ConsistencyParser(arguments);
    List<Arguments> searches =
        arguments.has("searches") ? arguments.takeObjects("searches") : List.of(arguments);
    searches.forEach(each -> parser.follow(takeCursor(each), each.takeFlag("newest")));
    return parser.agreed();
  }

  /** Takes the token after which changes are wanted, if there is one. The snapshot must hold it. */
  @Nullable ExportToken takeSince(Arguments arguments) {
    String since = arguments.takeText("since");
    if (since == null) {
      return null;
    }
    try {
      ExportToken parsed = ExportToken.parse(since);
      tokens.add(parsed.snapshot());
      return parsed;
    } catch (Refusal malformed) {
      throw INVALID_REQUEST.because("since: must be the token that an export returned");
    }
  }

  /** Has the read go on from the cursor, in its snapshot or else in the newest. */
  void follow(@Nullable Cursor cursor, boolean inNewest) {
    newest |= inNewest;
    if (cursor == null) {
      return;
    }
    tokens.add(cursor.snapshot());
    if (!inNewest) {
      long seq = cursor.snapshot().seq();
      if (askedAt.orElse(seq) != seq) {
        throw INVALID_REQUEST.because("at: the cursor is in snapshot " + seq);
      }
      if (cursorsAt.orElse(seq) != seq) {
        throw INVALID_REQUEST.because("after: an earlier search's cursor is in another snapshot");
      }
      cursorsAt = OptionalLong.of(seq);
    }
  }

  ReadConsistency agreed() {
    if (newest && askedAt.isPresent()) {
      throw INVALID_REQUEST.because("at: cannot go with newest");
    }
    if (newest && cursorsAt.isPresent()) {
      throw INVALID_REQUEST.because("newest: cannot go with a cursor that keeps its snapshot");
    }
    // A request is repeated whole with its cursor. Its freshness chose the cursor's snapshot.
    boolean mustBeFresh = fresh && cursorsAt.isEmpty();
    if (mustBeFresh && askedAt.isPresent()) {
      throw INVALID_REQUEST.because("at: cannot go with fresh");
    }
    OptionalLong at = cursorsAt.isPresent() ? cursorsAt : askedAt;
    for (Token token : tokens) {
      if (at.isPresent() && token.seq() > at.getAsLong()) {
        throw INVALID_REQUEST.because(
            "token: names seq " + token.seq() + ", which is after snapshot " + at.getAsLong());
      }
    }
    return new ReadConsistency(tokens, at, mustBeFresh, Duration.ofMillis(waitMillis));
  }
}
