package tessera.verify.oracle;

import java.util.Set;

/**
 * What an oracle with only a sample of the listings is to suppose of the rest. Typos depend on the
 * whole catalogue.
 *
 * @param exactMatches how many of them have every word of the request
 * @param words those of the request, as typed, that any of them has, and those of its synonyms that
 *     so many have that they get no typos
 */
public record Unheld(int exactMatches, Set<String> words) {
  public static final Unheld NONE = new Unheld(0, Set.of());

  /** Enough to show that every word is known, but not to rule out typos. */
  public static final Unheld ONE_MATCH = new Unheld(1, Set.of());

  public static final Unheld PLENTY = new Unheld(Wording.PLENTY, Set.of());
}
