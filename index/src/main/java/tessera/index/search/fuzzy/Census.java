package tessera.index.search.fuzzy;

import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tessera.index.search.plan.Matches;

/**
 * Says whether the whole catalogue has so many listings of some kind. These answers are all that
 * one listing's match may take from the others, so they are all that partitions must agree on.
 *
 * <p>Which questions a search asks may depend only on its request and on earlier answers.
 */
public interface Census {
  Census OF_ONE_INDEX = (question, own) -> own.count(question.atLeast()) >= question.atLeast();

  /** What is counted. No question depends on an answer of a later kind. */
  enum Kind {
    /** Listings that have every word exactly. */
    EXACT_MATCHES,
    /** Listings that show one word of the query to be spelt right, by its place. */
    WITNESSES_OF_WORD,
    /** Listings that have one word of the query, by its place. */
    HOLDERS_OF_WORD,
    /** Listings that have one word of a synonym. */
    HOLDERS_OF_SYNONYM,
    /** Listings that lack at most so many words, with whatever typos the other answers allow. */
    NEAR_MATCHES
  }

  /**
   * Are there so many?
   *
   * @param subject tells one search's questions of a kind apart
   */
  record Question(Kind kind, String subject, int atLeast) {}

  /** Counts the listings of the index at hand. */
  interface Counter {
    /** Their number, or any from {@code enough} up to that. */
    long count(int enough);
  }

  /**
   * One whose listings can also be read, so that a {@link GroupCensus} can count their groups.
   *
   * @param parts disjoint
   */
  record Listed(Counter listings, Supplier<Stream<Matches>> parts) implements Counter {
    @Override
    public long count(int enough) {
      return listings.count(enough);
    }
  }

  boolean hasAtLeast(Question question, Counter own);

  /**
   * The same, with a hint for a partition that has to assume the answer.
   *
   * @param byChance how many the index at hand would have if words were independent
   */
  default boolean hasAtLeast(Question question, Counter own, DoubleSupplier byChance) {
    return hasAtLeast(question, own);
  }
}
