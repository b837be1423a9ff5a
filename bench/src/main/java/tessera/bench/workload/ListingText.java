package tessera.bench.workload;

import java.util.List;
import java.util.SplittableRandom;

/** Where the words of a market's listings come from. All are escaped as in a JSON string. */
interface ListingText {
  /** The category of a product, given the one that was drawn for it. */
  int category(long product, int drawn);

  /** The caller may change the list. */
  List<String> title(Product product, SplittableRandom random);

  /** One that an edit may bring into the title. */
  String titleWord(Product product, SplittableRandom random);

  /** It has so many words at most. */
  String description(Product product, int words, SplittableRandom random);
}
