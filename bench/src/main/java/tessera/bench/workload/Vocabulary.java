package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;
import static tessera.bench.workload.Chance.zipf;

import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * The market's made-up words. They have English's lengths and letter frequencies, so a word has few
 * neighbours within a typo, and none ends like a plural, so every engine leaves them as they are.
 */
final class Vocabulary {
  /** Only the words of {@linkplain Watchlist watched} listings have these. */
  static final String WATCHED_LETTERS = "qz";

  static final String WATCHED_START = "qaz";

  private static final String CONSONANTS = "bbcccdddffgghhjkllllmmmnnnnppprrrrrsssstttttvwxy";
  private static final String VOWELS = "aaaeeeeiiiooou";
  private static final String LAST_CONSONANTS = "ddgklllmprrttt";
  private static final String LAST_VOWELS = "aao";
  private static final int WATCHED_WORDS = 3_000;
  private static final int BRANDS = 60_000;
  private static final int WORDS_PER_TOPIC = 300;
  private static final int WORDS_IN_TOPICS = 30_000;
  private static final int COMMONEST_TOPICAL_RANK = 30;

  /** The commonest word is about as common as "for" is in titles, where "the" would be in prose. */
  private static final int FLATTENED_RANKS = 3;

  private static final PowerLaw TOPICAL_RANKS = new PowerLaw(WORDS_PER_TOPIC, 1.3);

  private final PowerLaw sharedRanks;
  private final String[] shared;
  private final String[] watched;
  private final String[] brands;

  Vocabulary(Chance chance, Traits traits) {
    sharedRanks = new PowerLaw(traits.words / FLATTENED_RANKS, traits.wordSkew);
    shared = spellAll(chance, 1, traits.words, "");
    watched = spellAll(chance, 2, WATCHED_WORDS, WATCHED_START);
    brands = spellAll(chance, 3, BRANDS, "");
  }

  /** Rank 0 is the commonest. */
  String shared(int rank) {
    return shared[rank];
  }

  String anyShared(SplittableRandom random) {
    return shared[
        (int) sharedRanks.draw(random) * FLATTENED_RANKS + random.nextInt(FLATTENED_RANKS)];
  }

  /** Every category uses every word, but each favours a few hundred. */
  String topical(SplittableRandom random, int category) {
    long place = (long) category * WORDS_PER_TOPIC + TOPICAL_RANKS.draw(random);
    return shared[
        COMMONEST_TOPICAL_RANK + (int) Chance.scatter(place * 7 + category, WORDS_IN_TOPICS)];
  }

  String anyWatched(SplittableRandom random) {
    return watched[(int) zipf(random, watched.length, 1.0)];
  }

  /** Fifty categories in a row have the same brands. */
  String brand(SplittableRandom random, int category) {
    return brands[(int) ((category / 50 * 1_499L + zipf(random, 3_000, 1.0)) % brands.length)];
  }

  private static String[] spellAll(Chance chance, int stream, int count, String start) {
    return IntStream.range(0, count)
        .mapToObj(rank -> start + spell(chance.of(stream, rank, 0), rank))
        .toArray(String[]::new);
  }

  /** Rarer words are longer. */
  private static String spell(SplittableRandom random, int rank) {
    int length =
        3
            + (int) (0.55 * Math.log10(rank + 1.0))
            + (int) Math.min(7, 1.5 * random.nextExponential());
    StringBuilder word = new StringBuilder();
    boolean vowel = happens(random, 0.2);
    while (word.length() < length - 1) {
      word.append(letter(random, vowel ? VOWELS : CONSONANTS));
      vowel = !vowel && happens(random, 0.8);
    }
    return word.append(letter(random, vowel ? LAST_VOWELS : LAST_CONSONANTS)).toString();
  }

  private static char letter(SplittableRandom random, String letters) {
    return letters.charAt(random.nextInt(letters.length()));
  }
}
