package tessera.verify.oracle;

import static java.util.stream.Collectors.toSet;

import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What an oracle with only a sample of the listings is to suppose of the rest. Typos depend on the
 * whole catalogue.
 *
 * @param exactMatches how many of them have every word of the request
 * @param words those of the request, as typed, that any of them has, and those of its synonyms that
 *     so many have that they get no typos
 * @param commonWords those of the request, as typed, that so many have that they are spelt right
 */
public record Unheld(int exactMatches, Set<String> words, Set<String> commonWords) {
  public static final Unheld NONE = new Unheld(0, Set.of());

  /** Enough to show that every word is known, but not to rule out typos. */
  public static final Unheld ONE_MATCH = new Unheld(1, Set.of());

  public static final Unheld PLENTY = new Unheld(Wording.PLENTY, Set.of());

  public Unheld(int exactMatches, Set<String> words) {
    this(exactMatches, words, Set.of());
  }

  /** This, and the same with each choice of further words that they have. */
  public Stream<Unheld> withAnyOf(List<String> further) {
    return subsets(further).map(some -> new Unheld(exactMatches, union(words, some), commonWords));
  }

  /** This, and the same with each choice of further words that are common. */
  public Stream<Unheld> withAnyCommon(List<String> further) {
    return subsets(further).map(some -> new Unheld(exactMatches, words, union(commonWords, some)));
  }

  /** What both suppose. */
  public Unheld and(Unheld other) {
    return new Unheld(
        exactMatches + other.exactMatches,
        union(words, other.words),
        union(commonWords, other.commonWords));
  }

  private static Stream<Set<String>> subsets(List<String> all) {
    return IntStream.range(0, 1 << all.size())
        .mapToObj(
            chosen ->
                IntStream.range(0, all.size())
                    .filter(n -> (chosen >> n & 1) == 1)
                    .mapToObj(all::get)
                    .collect(toSet()));
  }

  private static Set<String> union(Set<String> some, Set<String> others) {
    return Stream.concat(some.stream(), others.stream()).collect(toSet());
  }
}
