package tessera.cluster;

import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import tessera.store.Token;

/**
 * Which snapshot a read will take. A cursor is a token and an {@code at}.
 *
 * @param tokens the snapshot must hold all that these name
 * @param at exactly this snapshot, or else the newest
 * @param fresh the node must first have every write acknowledged before now
 * @param patience how long to wait for those before {@code too_stale}
 */
public record ReadTerms(List<Token> tokens, OptionalLong at, boolean fresh, Duration patience) {
  public static final ReadTerms NEWEST =
      new ReadTerms(List.of(), OptionalLong.empty(), false, Duration.ZERO);

  /** The same terms, once a token is known that names every write before the read. */
  ReadTerms freshAsOf(Token latest) {
    return new ReadTerms(
        Stream.concat(tokens.stream(), Stream.of(latest)).toList(), at, false, patience);
  }
}
