package tessera.bench.workload;

import static tessera.bench.workload.Chance.happens;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Titles and descriptions of made-up words, each drawn by itself. */
record InventedText(Traits traits, Vocabulary vocabulary, boolean tiny, boolean brief)
    implements ListingText {
  private static final double WATCHED_WORDS_SHARE = 0.2;

  @Override
  public int category(long product, int drawn) {
    return drawn;
  }

  @Override
  public List<String> title(Product product, SplittableRandom r) {
    int length = tiny ? 2 + r.nextInt(4) / 3 : brief ? 4 + r.nextInt(4) : 6 + r.nextInt(10);
    List<String> words = new ArrayList<>(length + 2);
    while (words.size() < length) {
      words.add(titleWord(product, r));
    }
    return words;
  }

  @Override
  public String titleWord(Product product, SplittableRandom r) {
    return word(r, product, traits.topicalWords);
  }

  @Override
  public String description(Product product, int length, SplittableRandom r) {
    // All are drawn before any is read, so that their cache misses overlap.
    String[] words = new String[length];
    for (int i = 0; i < words.length; i++) {
      words[i] = word(r, product, i == 0 ? 0 : traits.topicalWords / 2);
    }
    return String.join(" ", words);
  }

  private String word(SplittableRandom r, Product product, double topicalShare) {
    if (product.watched() && happens(r, WATCHED_WORDS_SHARE)) {
      return vocabulary.anyWatched(r);
    }
    return happens(r, topicalShare)
        ? vocabulary.topical(r, product.category())
        : vocabulary.anyShared(r);
  }
}
