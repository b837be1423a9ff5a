package tessera.bench.workload;

import static java.util.stream.Collectors.groupingBy;
import static tessera.bench.workload.Chance.oneOf;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import tessera.bench.workload.Corpus.Row;

/**
 * Titles and descriptions from a {@link Corpus}. Products take its rows in turn. Once all have been
 * taken, a title is the start of its row's and the end of another's in the same category, so that
 * few are equal.
 */
final class CorpusText implements ListingText {
  private record Category(int number, List<Row> rows) {}

  private final List<Row> rows;
  private final Map<String, Category> categories = new HashMap<>();

  CorpusText(List<Row> rows) {
    this.rows = rows;
    rows.stream()
        .collect(groupingBy(Row::category))
        .forEach((name, own) -> categories.put(name, new Category(categories.size(), own)));
  }

  @Override
  public int category(long product, int drawn) {
    Row row = row(product);
    return row.category().isEmpty() ? drawn : categoryOf(row).number % MarketListings.CATEGORIES;
  }

  @Override
  public List<String> title(Product product, SplittableRandom r) {
    List<String> own = row(product.number()).title();
    if (product.number() < rows.size()) {
      return new ArrayList<>(own);
    }
    List<String> other = similarTitle(product, r);
    List<String> words = new ArrayList<>(own.subList(0, 1 + r.nextInt(own.size())));
    words.addAll(other.subList(r.nextInt(other.size()), other.size()));
    return words;
  }

  @Override
  public String titleWord(Product product, SplittableRandom r) {
    return oneOf(r, similarTitle(product, r));
  }

  @Override
  public String description(Product product, int words, SplittableRandom r) {
    List<String> all = row(product.number()).description();
    int length = Math.min(words, all.size());
    int start = r.nextInt(all.size() - length + 1);
    return String.join(" ", all.subList(start, start + length));
  }

  private List<String> similarTitle(Product product, SplittableRandom r) {
    return oneOf(r, categoryOf(row(product.number())).rows).title();
  }

  private Category categoryOf(Row row) {
    return Objects.requireNonNull(categories.get(row.category()));
  }

  private Row row(long product) {
    return rows.get((int) Chance.scatter(product % rows.size(), rows.size()));
  }
}
