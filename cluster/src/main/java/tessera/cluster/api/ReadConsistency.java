package tessera.cluster.api;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tessera.store.id.Token;

/**
 * Which snapshot a read will take. A cursor is a token and an {@code at}.
 *
 * @param tokens the snapshot must hold all that these name
 * @param at exactly this snapshot, or else the newest
 * @param fresh the node must first have every write acknowledged before now
 * @param patience how long to wait for those before {@code too_stale}
 * @param wholeLog with {@code fresh}: also what was committed without a seq, such as new limits
 */
public record ReadConsistency(
    List<Token> tokens, OptionalLong at, boolean fresh, Duration patience, boolean wholeLog) {
  public static final ReadConsistency NEWEST =
      new ReadConsistency(List.of(), OptionalLong.empty(), false, Duration.ZERO);

  public ReadConsistency(List<Token> tokens, OptionalLong at, boolean fresh, Duration patience) {
    this(tokens, at, fresh, patience, /* wholeLog= */ false);
  }

  /**
   * The terms for a reader of the configuration. A token cannot name a change that takes no seq, so
   * a read that waits for anything waits for all that has been committed.
   */
  public ReadConsistency withChanges() {
    return at.isEmpty() && (fresh || !tokens.isEmpty())
        ? new ReadConsistency(tokens, at, /* fresh= */ true, patience, /* wholeLog= */ true)
        : this;
  }

  /** Whether {@code at} comes without its token, and so does not say whose seq it is. */
  public boolean hasBareSeq() {
    return at.isPresent() && tokens.stream().noneMatch(token -> token.seq() == at.getAsLong());
  }

  /** The same terms, once a token is known that names every write before the read. */
  public ReadConsistency freshAsOf(Token latest) {
    return new ReadConsistency(
        Stream.concat(tokens.stream(), Stream.of(latest)).toList(), at, false, patience);
  }
}
