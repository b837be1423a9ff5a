package tessera.bench.recall;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.zip.CRC32;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "recall",
    description =
        "Searches one shop's products by another's titles, and counts how often the same product"
            + " is among the first ten, beside Lucene's BM25.")
public final class RecallCommand implements Callable<Integer> {
  private static final int LIMIT = 10;

  @Parameters(
      paramLabel = "DIR",
      description =
          "The Amazon-GoogleProducts benchmark as UTF-8: amazon.csv and google.csv (id, title,"
              + " manufacturer, description) and matches.csv (idAmazon, idGoogleBase).")
  Path directory;

  @Option(
      names = "--held-out",
      description = "Only the half of the products that the default weights were not chosen on.")
  boolean heldOut;

  @Override
  public Integer call() throws IOException {
    List<Product> amazon = products("amazon.csv");
    List<Product> google = products("google.csv");
    System.out.println("Amazon's titles among Google's listings");
    measure(amazon, google, matches("idAmazon", "idGoogleBase"));
    System.out.println("Google's titles among Amazon's listings");
    measure(google, amazon, matches("idGoogleBase", "idAmazon"));
    return 0;
  }

  private static void measure(
      List<Product> sought, List<Product> listed, Map<String, Set<String>> matches)
      throws IOException {
    Shelf shelf = new Shelf(listed);
    Bm25 lucene = new Bm25(listed);
    Map<String, Function<String, List<String>>> rankings = new LinkedHashMap<>();
    String relevance = "'match':'most','sort':'relevance'";
    rankings.put("Tessera, every word", q -> shelf.search(q, LIMIT, ""));
    rankings.put("Tessera, most words", q -> shelf.search(q, LIMIT, "'match':'most'"));
    rankings.put("Tessera, relevance", q -> shelf.search(q, LIMIT, relevance));
    rankings.put(
        "Tessera, relevance, typos", q -> shelf.search(q, LIMIT, relevance + ",'typos':true"));
    rankings.put(
        "Tessera, relevance, window 100", q -> shelf.search(q, LIMIT, relevance + ",'window':100"));
    rankings.put("BM25, all text as one field", q -> lucene.search(q, LIMIT, "all"));
    rankings.put("BM25, that plus the headline", q -> lucene.search(q, LIMIT, "all", "head"));

    List<Product> known = sought.stream().filter(one -> matches.containsKey(one.id())).toList();
    System.out.printf("  %,d searches %26s %8s%n", known.size(), "in first 10", "first");
    rankings.forEach(
        (name, ranking) -> {
          int inTen = 0;
          int first = 0;
          for (Product product : known) {
            Set<String> right = matches.getOrDefault(product.id(), Set.of());
            List<String> hits = ranking.apply(product.title());
            inTen += hits.stream().anyMatch(right::contains) ? 1 : 0;
            first += hits.stream().limit(1).anyMatch(right::contains) ? 1 : 0;
          }
          System.out.printf(
              "  %-32s %7.1f%% %7.1f%%%n",
              name, 100.0 * inTen / known.size(), 100.0 * first / known.size());
        });
  }

  private List<Product> products(String file) throws IOException {
    return rows(file).stream()
        .map(
            row ->
                new Product(
                    row.getField("id"),
                    row.getField("title"),
                    row.getField("manufacturer"),
                    row.getField("description")))
        .toList();
  }

  private Map<String, Set<String>> matches(String from, String to) throws IOException {
    return rows("matches.csv").stream()
        .filter(row -> !heldOut || isHeldOut(row.getField("idAmazon")))
        .collect(groupingBy(row -> row.getField(from), mapping(row -> row.getField(to), toSet())));
  }

  private static boolean isHeldOut(String amazonId) {
    CRC32 hash = new CRC32();
    hash.update(amazonId.getBytes(UTF_8));
    return hash.getValue() % 2 == 1;
  }

  private List<NamedCsvRecord> rows(String file) throws IOException {
    try (var reader = CsvReader.builder().ofNamedCsvRecord(directory.resolve(file))) {
      return reader.stream().toList();
    }
  }
}
